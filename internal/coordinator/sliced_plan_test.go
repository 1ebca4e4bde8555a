package coordinator

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// startSlowDrain returns during a plan of 1 s that moves followers to the node with
// emptyName. No record names that node yet.
func startSlowDrain(t *testing.T) (m *fleetModel, emptyName string) {
	m, emptyName = newFleetModel(t, 3), formatModelNode("north", 2)
	runModelCommand(m, (*Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: emptyName})
	m.createVolumes("west", make([]placement.Load, 200))
	m.runFor(5 * time.Second)
	m.slowDownSlices(5 * time.Millisecond)
	m.queueBackgroundJobs(100) // No plan begins between the two commands.
	for _, request := range []*epochvolv1.DrainNodeRequest{
		{Name: emptyName, IsCancelled: true}, {Name: formatModelNode("north", 0)},
	} {
		runModelCommand(m, (*Coordinator).DrainNode, request)
	}
	m.runFor(400 * time.Millisecond)
	if groupCount := len(m.coordinator.Nodes[emptyName].Groups); groupCount > 0 {
		t.Fatalf("node %s has %d groups before the end of the plan, expected 0", emptyName, groupCount)
	}
	return m, emptyName
}

func TestPlanAddsNoFollowerOnANodeThatWasDrainedMeanwhile(t *testing.T) {
	t.Parallel()
	m, name := startSlowDrain(t)
	runModelCommand(m, (*Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: name})
	drained := m.coordinator.Nodes[formatModelNode("north", 0)]
	m.waitUntil("the first drain ends", func() bool {
		if groupCount := len(m.coordinator.Nodes[name].Groups); groupCount > 0 {
			t.Fatalf("the draining node %s got %d groups, expected 0", name, groupCount)
		}
		return len(drained.Groups) == 0
	})
}

func TestPlanAddsNoFollowerOnANodeThatWasRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	m, name := startSlowDrain(t)
	c := m.coordinator
	m.queueBackgroundJobs(300) // The next slice of the plan follows both commands.
	runModelCommand(m, (*Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: name})
	runModelCommand(m, (*Coordinator).RemoveNode, &epochvolv1.RemoveNodeRequest{Name: name})
	for range 50 {
		m.runFor(100 * time.Millisecond)
		for _, g := range c.ListGroups() {
			if slices.Contains(g.Record.ListNodes(), name) {
				t.Fatalf("the record of %s names the removed node %s", g.Record.Volumes[0].Name, name)
			}
		}
	}
}

func TestPlanCommitsNothingAfterAChangeOfARegion(t *testing.T) {
	t.Parallel()
	m, _ := startSlowDrain(t)
	expected := m.sumVersions()
	m.coordinator.planner.RestartPass() // The cache calls it for each record of a region.
	m.runFor(500 * time.Millisecond)
	if actual := m.sumVersions(); actual != expected {
		t.Errorf("the sum of the versions is %d, expected %d", actual, expected)
	}
}

// queueBackgroundJobs starts jobCount jobs that take one slice each, as listings do.
func (m *fleetModel) queueBackgroundJobs(jobCount int) {
	for range jobCount {
		m.coordinator.SpawnTask(func(task *eventloop.Task) {
			m.coordinator.Slicer.AwaitTurn(task, clusterstate.PriorityBackground)
		})
	}
}
