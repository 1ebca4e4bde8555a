package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// runDelayed reports a sample each second. delayed may be nil.
func (m *fleetModel) runDelayed(delayed *modelNode, duration time.Duration) {
	for range duration / time.Second {
		m.reportRoundTrips(delayed)
		m.runFor(time.Second)
	}
}

// As under CPU steal, the node is an outlier only while it owns volumes.
func TestNodeThatIsSlowOnlyUnderLoadGetsItsGroupsBackAfterProbation(t *testing.T) {
	t.Parallel()
	const rebuildDelay = 3 * time.Minute
	m := createEvenFleet(t)
	m.coordinator.options.Cluster.Timeouts.RebuildDelay = rebuildDelay
	slow := m.listNodes("east")[3]
	m.runDelayed(slow, 10*time.Second)
	for second := range int(rebuildDelay / time.Second) {
		if count := len(m.listOwnedVolumes(slow)); count > 0 {
			t.Fatalf("the node owns %d volumes %d s after it was slow, expected 0", count, second)
		}
		m.runDelayed(nil, time.Second)
	}
	m.runDelayed(nil, 45*time.Second)
	if count := len(m.listOwnedVolumes(slow)); count != 20 {
		t.Errorf("the node owns %d volumes after its probation, expected 20", count)
	}
}

func TestFailbackReturnsGroupsToTheNodeThatTheyHadLeft(t *testing.T) {
	t.Parallel()
	m := createEvenFleet(t)
	slow := m.listNodes("east")[3]
	m.runDelayed(slow, 10*time.Second)
	if count := len(m.listOwnedVolumes(slow)); count > 0 {
		t.Fatalf("the slow node owns %d volumes, expected 0", count)
	}
	m.loseRegion("east")
	m.replaceCoordinator()
	m.runFor(10 * time.Second)
	m.restoreRegion("east", 0)
	m.runDelayed(nil, 30*time.Second)
	formerOwners := map[uint64]string{}
	for id, g := range m.coordinator.groups {
		formerOwners[id] = g.record.Owner.Node
	}

	m.failBackRegion("east")
	m.waitForRecords("the handovers end", func(record *wire.GroupRecord) bool { return record.PreferredOwner == "" })
	for _, n := range m.listNodes("east") {
		if count := len(m.listOwnedVolumes(n)); count != 20 {
			t.Errorf("node %s owns %d volumes, expected 20", n.name, count)
		}
	}
	for id, g := range m.coordinator.groups {
		standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member.Node
		if standby != formerOwners[id] {
			t.Errorf("the standby is %s, expected %s, which has a copy", standby, formerOwners[id])
		}
	}
}

// With reads, the node first hands over its excess, which postpones the verdict.
func TestIncidentOfSlowNodeBeginsWithItsFirstOutlier(t *testing.T) {
	t.Parallel()
	for _, readBytesPerSecond := range []uint64{0, 2 << 20} {
		t.Run(fmt.Sprint("readBytesPerSecond=", readBytesPerSecond), func(t *testing.T) {
			m, nodes := createBusyFleet(t)
			volumes := m.listOwnedVolumes(nodes[0])
			m.runDelayed(nodes[0], 2*time.Second) // This ends without a verdict.
			m.runDelayed(nil, 5*time.Second)
			expected := m.GetWallTime().Add(-time.Second) // A sample describes the past second.
			for range 13 {
				m.reportRoundTrips(nodes[0])
				m.runReads(volumes, readBytesPerSecond, time.Second)
			}
			actual := m.listIncidents(1)[0].StartTime.AsTime()
			if actual.Sub(expected).Abs() > modelRoundTrip {
				t.Errorf("the incident began %s after the delay, expected 0", actual.Sub(expected))
			}
		})
	}
}

func TestNodeWithSaturatedCPUsShedsOnlyItsExcess(t *testing.T) {
	t.Parallel()
	for readBytesPerSecond, expectedRange := range map[uint64][2]int{0: {36, 36}, 2 << 20: {18, 27}} {
		m, nodes := createBusyFleet(t)
		volumes := m.listOwnedVolumes(nodes[0])
		for range 25 {
			m.reportRoundTrips(nil)
			sample := nodes[0].healthSample
			sample.CommitNanoseconds = int64(20 * time.Millisecond)
			sample.ProbeNanoseconds = int64(12 * time.Millisecond)
			sample.RoundTripNanoseconds["east"] = int64(12 * time.Millisecond)
			m.runReads(volumes, readBytesPerSecond, time.Second)
		}
		if count := len(m.listOwnedVolumes(nodes[0])); count < expectedRange[0] || count > expectedRange[1] {
			t.Errorf("readBytesPerSecond=%d: the node owns %d volumes, expected the range %v",
				readBytesPerSecond, count, expectedRange)
		}
	}
}
