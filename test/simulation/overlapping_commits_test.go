package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
)

// runDenseWrites writes about three times in each commit of every group's owner, so that most commits overlap.
func (s *simulation) runDenseWrites(task *eventloop.Task, duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; task.SleepFor(s.chooseDuration(0, s.maxDiskLatency/3)) {
		c := chooseItem(s, s.clients.connections...)
		if c != nil && c.isUsable() && c.session == nil && c.pendingCount < maxPendingCount {
			s.submitRandomRequest(c)
		}
	}
}

// Besides its random faults, each seed loses power while two commits are in flight.
func TestPowerLossesBesideOverlappingCommits(t *testing.T) {
	t.Parallel()
	const faultDuration = 8 * time.Second
	count := uint64(12)
	if *seedCount != fixedSeedCount {
		count = *seedCount
	}
	pathCounts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		s := newSimulation(seed, getTraceWriter())
		s.hasOverlappingDisks, s.maxDiskLatency, s.preemptionPercent = true, 80*time.Millisecond, 0
		s.maxWriteBlockCount, s.faultTriggerPercent = min(s.maxWriteBlockCount, 2), 10
		err := s.runScript(func(task *eventloop.Task) {
			s.startWorkload(task, 2)
			s.tasks.SpawnTask(func(task *eventloop.Task) { s.runDenseWrites(task, faultDuration) })
			s.runFaults(task, faultDuration)
			s.checkLiveness(task)
		})
		if err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
		for path, count := range s.pathCounts {
			pathCounts[path] += count
		}
	}
	for _, path := range []string{"two commits in flight", "power loss with only the later commit durable"} {
		t.Logf("%d times: %s", pathCounts[path], path)
		if pathCounts[path] == 0 {
			t.Errorf("no seed reached the path %q", path)
		}
	}
}
