package coordinator

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// blockLoop runs one callback that takes duration, and that ends with finish.
func (m *fleetModel) blockLoop(duration time.Duration, finish func()) {
	m.PostCallback(func() {
		m.now += duration
		finish()
	})
	m.runFor(0)
}

// slowDownSlices makes each step of a long job take two passes through the queue, of passTime each.
func (m *fleetModel) slowDownSlices(passTime time.Duration) {
	m.coordinator.Options.ChecksIdleGroups, m.coordinator.Slicer.YieldsAlways = false, true
	var runPass func()
	runPass = func() {
		m.now += passTime
		m.PostCallback(runPass)
	}
	m.PostCallback(runPass)
}

func TestLateLoopBlamesNoNode(t *testing.T) {
	t.Parallel()
	m := newLoadedFleetModel(t, 3, 5)
	c, versions := m.coordinator, map[*clusterstate.Group]uint64{}
	for _, g := range c.Groups {
		versions[g] = g.Record.Version
	}
	for _, duration := range []time.Duration{time.Second, 4 * time.Second, 40 * time.Second, time.Hour} {
		m.blockLoop(duration, func() {
			for _, n := range c.NodeList {
				if !n.IsUp(m.now) || c.GetDowntime(n, m.now) > time.Second {
					t.Errorf("after a callback of %s, node %s has been down for %s", duration, n.Record.Name, c.GetDowntime(n, m.now))
				}
			}
		})
		m.runFor(2 * time.Second)
	}
	for g, expected := range versions {
		if g.Record.Version != expected {
			t.Errorf("the record of %s has version %d, expected %d", g.Record.Volumes[0].Name, g.Record.Version, expected)
		}
	}
}

func TestLateLoopOnlyPostponesTheTimeoutOfANode(t *testing.T) {
	t.Parallel()
	const lateTime, timelyTime = time.Second, 2 * time.Second
	m := newLoadedFleetModel(t, 3, 5)
	c, name, downTime := m.coordinator, formatModelNode("east", 0), m.now
	m.nodes[name].downTime = downTime
	timeout := c.Options.Cluster.Timeouts.NodeTimeout
	for !c.IsTimedOut(c.Nodes[name], m.now) && m.now-downTime < 10*timeout {
		m.blockLoop(lateTime, func() {})
		m.runFor(timelyTime)
	}
	maxTime := timeout*3/2 + lateTime + timelyTime // A third of the time is lateness.
	if actual := m.now - downTime; actual < timeout || actual > maxTime {
		t.Errorf("the node timed out after %s, expected %s to %s", actual, timeout, maxTime)
	}
}

func TestReplyHasTheTimeOfItsArrival(t *testing.T) {
	t.Parallel()
	m := newFleetModel(t, 1)
	n := m.coordinator.NodeList[0]
	var arrivalTime time.Duration
	m.coordinator.Options.CallNode = func(
		record *wire.NodeRecord, request *wire.NodeRequest, timeout time.Duration, done func(*wire.NodeResponse, error),
	) {
		m.callNode(record, request, timeout, func(response *wire.NodeResponse, err error) {
			if done(response, err); record.Name == n.Record.Name && arrivalTime == 0 {
				arrivalTime = m.now
				m.now += time.Second // The loop is busy with another callback.
			}
		})
	}
	for arrivalTime == 0 || n.ReplyTime < arrivalTime {
		m.runFor(time.Millisecond)
	}
	if n.ReplyTime != arrivalTime {
		t.Errorf("ReplyTime=%s, expected %s", n.ReplyTime, arrivalTime)
	}
}

// The node still counts as up after the callback, and its last report says that the volume is served.
func TestAnswerAfterALateLoopRestsOnNoOldReport(t *testing.T) {
	t.Parallel()
	m := newLoadedFleetModel(t, 1, 1)
	c := m.coordinator
	owner := c.ListGroups()[0].Record.Owner.Node
	m.nodes[owner].downTime = m.now
	m.runFor(modelRoundTrip)
	m.blockLoop(5*time.Second, func() {})
	m.runTask(func(task *eventloop.Task) {
		listing, err := c.ListVolumes(task, &epochvolv1.ListVolumesRequest{})
		isServedByOwner := func(volume *epochvolv1.Volume) bool { return volume.Node == owner && volume.IsServing }
		if err != nil || slices.ContainsFunc(listing.Volumes, isServedByOwner) {
			t.Errorf("listing=%v err=%v, expected no volume that node %s serves", listing, err, owner)
		}
	})
}

func TestRecoveriesDoNotWaitForThePass(t *testing.T) {
	t.Parallel()
	const volumeCount, passTime = 600, 5 * time.Millisecond // A pass over all groups takes 18 s.
	m := newFleetModel(t, 2)
	for _, region := range m.coordinator.Options.Cluster.Regions {
		m.createVolumes(region, make([]placement.Load, volumeCount))
	}
	m.runFor(5 * time.Second)
	m.slowDownSlices(passTime)
	failureTime := m.now
	m.loseRegion("east")
	expected := m.coordinator.Options.Cluster.Timeouts.RegionTimeout + 2*time.Second
	if actual := m.now - failureTime; actual > expected {
		t.Errorf("the failover took %s, expected at most %s", actual, expected)
	}
}

// The drain changes most groups, and its first plan takes 2 s.
func TestPlanCommitsNoChangeOfAGroupThatWasTakenMeanwhile(t *testing.T) {
	t.Parallel()
	m := newFleetModel(t, 2)
	m.createVolumes("west", make([]placement.Load, 200))
	m.runFor(5 * time.Second)
	m.slowDownSlices(5 * time.Millisecond)
	c := m.coordinator
	groups := c.ListGroups()
	c.Nodes[formatModelNode("north", 0)].Record.IsDraining = true
	m.runFor(time.Second)
	if slices.ContainsFunc(groups, func(g *clusterstate.Group) bool { return g.IsBusy }) {
		t.Fatal("the first plan has ended already")
	}
	clusterstate.SetBusy(groups, true)
	m.runFor(5 * time.Second)
	if index := slices.IndexFunc(groups, func(g *clusterstate.Group) bool { return !g.IsBusy }); index >= 0 {
		t.Errorf("a plan has committed and released %s, which another task holds", groups[index].Record.Volumes[0].Name)
	}
}

func TestSlowVisitDelaysAStatusOnlyAfterACommand(t *testing.T) {
	t.Parallel()
	const volumeCount = 8000
	m := newFleetModel(t, 2)
	m.coordinator.Options.ChecksIdleGroups = false
	m.createVolumes("east", make([]placement.Load, volumeCount))
	m.runFor(5 * time.Second)
	m.getStatus()
	m.runFor(4 * time.Second)
	m.slowDownSlices(10 * time.Millisecond) // A visit takes 1.2 s.
	startTime := m.now
	status := m.getStatus()
	if !slices.Contains(status.Warnings, "the counts of volumes are 4s old, since the controller is busy") {
		t.Errorf("the warnings are %q, expected the age of the counts", status.Warnings)
	}
	if m.now-startTime > 500*time.Millisecond || status.VolumeCount != volumeCount {
		t.Errorf("the status took %s and has %d volumes, expected 0.5 s and %d", m.now-startTime, status.VolumeCount, volumeCount)
	}
	m.coordinator.Slicer.YieldsAlways = false
	m.runFor(50 * time.Millisecond)
	m.getStatus()
	m.coordinator.Slicer.YieldsAlways = true
	m.createVolumes("east", make([]placement.Load, 1))
	if actual := m.getStatus().VolumeCount; actual != volumeCount+1 {
		t.Errorf("the status after a command has %d volumes, expected %d", actual, volumeCount+1)
	}
}

func TestSilentNodeGetsNoAssignment(t *testing.T) {
	t.Parallel()
	m := newLoadedFleetModel(t, 2, 5)
	m.loseRegion("east")
	assignmentCount := 0
	m.delayCalls("east", func(request *wire.NodeRequest) time.Duration {
		if request.GetSynchronize().GetAssignment() != nil {
			assignmentCount++
		}
		return 0
	}, getNoDelay)
	if m.runFor(10 * time.Second); assignmentCount > 0 {
		t.Errorf("the lost region got %d assignments, expected none", assignmentCount)
	}
	if m.restoreRegion("east", 0); assignmentCount == 0 {
		t.Error("the region got no assignment after its return")
	}
}
