package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
)

// Nodes fill up to where they evict optional copies, and to where standbys stop their backfills.
func TestRandomFaultsOnFullNodes(t *testing.T) {
	t.Parallel()
	var requiredPaths []string
	// The test runs seedCount/10 seeds. At the threshold, the probability that all of them
	// miss the path is below 1e-6. Scenarios reach that state in every run.
	if *seedCount >= 30_000 { // 0.5% of the seeds reach the path.
		requiredPaths = append(requiredPaths, "optional copy evicted")
	}
	fillers := fillerSettings{percents: []uint64{90, 97, 97}, maxDuration: 30 * time.Second}
	runSeedsWithFillers(t, 1, fillers, requiredPaths...)
}

// A standby unpins its ranges only if trims make its catch-up fit. Random volumes are too small for
// that, so these faults start once a large group's standby has unpinned.
func TestRandomFaultsOnUnpinnedStandby(t *testing.T) {
	t.Parallel()
	runSeedSubset(t, func(s *simulation) error {
		s.nodesPerRegion, s.capacityBytes, s.maxDiskLatency = 1, smallCapacityBytes, 10*time.Millisecond
		return s.runScript(s.runUnpinnedStandbyScript)
	}, "ranges unpinned")
}

func (s *simulation) runUnpinnedStandbyScript(task *eventloop.Task) {
	c := &scenario{simulation: s, task: task, owner: s.nodes[east], standby: s.nodes[north]}
	s.waitUntil(task, recoveryTimeout, func() error { return c.createVolume("first") })
	c.waitUntilRepaired()
	s.cluster.Timeouts.RebuildDelay = untilEnd // The witness would replace the full standby.
	c.unpinStandby()
	s.cluster.Timeouts.RebuildDelay = s.timeouts.RebuildDelay
	// The catch-up would otherwise end before most faults.
	catchUpTime := s.now + s.chooseDuration(0, 12*time.Second)
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && s.now < catchUpTime })
	s.startWorkload(task, len(s.groups))
	s.faults.allowsFullDisk = true
	s.runFaults(task, chooseItem(s, 12*time.Second, 24*time.Second))
	s.checkLiveness(task)
}
