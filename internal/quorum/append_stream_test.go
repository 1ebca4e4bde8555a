package quorum

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

func TestStreamIsResetOnceForEachPositionOfAFollowerThatLacksEntries(t *testing.T) {
	var streams appendStreams
	now := time.Now()
	for index, step := range []struct {
		follower      tracker.Progress
		expectedCount int
	}{
		{tracker.Progress{State: tracker.StateReplicate, Match: 100}, 0},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 50}, 1},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 50}, 0},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 11}, 1},
		{tracker.Progress{State: tracker.StateReplicate, Match: 60, Next: 70}, 1},
		{tracker.Progress{State: tracker.StateReplicate, Match: 60, Next: 80}, 0},
		{tracker.Progress{State: tracker.StateSnapshot, Match: 60}, 0},
	} {
		status := raft.Status{BasicStatus: raft.BasicStatus{ID: 1}, Progress: map[uint64]tracker.Progress{1: {Match: 100}, 2: step.follower}}
		earlyCount := len(streams.listStalledFollowers(status, now))
		now = now.Add(appendStallTimeout)
		if count := len(streams.listStalledFollowers(status, now)); earlyCount != 0 || count != step.expectedCount {
			t.Errorf("step %d: %d resets before appendStallTimeout and %d after it, expected 0 and %d", index, earlyCount, count, step.expectedCount)
		}
	}
}
