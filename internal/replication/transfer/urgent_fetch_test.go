package transfer

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The values of an overloaded node of the fleet.
const (
	loadedCommitInterval = 55 * time.Millisecond
	loadedRoundTrip      = 300 * time.Millisecond
)

const missingBlockCount = 24 << 20 / store.BlockSizeBytes

// measureLoadedFetch returns the time in which a sealed standby on an overloaded node fetches missingBlockCount blocks.
func measureLoadedFetch(t *testing.T, roundTrip time.Duration, prepare func(standby *testNode, isDone *bool)) (duration time.Duration) {
	owner, standby := startNodePair(t, missingBlockCount)
	owner.RaiseHorizon(missingBlockCount)
	owner.AwaitDurable(nil)
	owner.state.IsSealed, standby.state.IsSealed = true, true
	standby.commitInterval = loadedCommitInterval
	standby.deliverReply = func(result *Result) {
		standby.loop.PostAfter(roundTrip, func() { standby.source.ApplyReply(standby.loop.now, result) })
	}
	fetch, isDone := createRecordFetch(missingBlockCount), false
	fetch.Sources[0].Horizon = missingBlockCount
	prepare(standby, &isDone)
	standby.runTask(func(task *eventloop.Task) {
		standby.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
			for ; !isDone; task.SleepFor(linkTickInterval) {
				standby.source.RunTick(standby.loop.now)
			}
		})
		for !isDone {
			result := standby.manager.FetchGroups(task, &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}}).Results[0]
			if isDone = !result.IsPending; isDone && result.Error != "" {
				t.Error(result.Error)
			}
		}
		duration = standby.loop.now
	})
	standby.expectCopy(missingBlockCount)
	t.Logf("duration=%s", duration)
	return duration
}

// A backfill is the first to use its part of every commit.
func TestRecoveryFetchDoesNotShareTheCommitWithBackfills(t *testing.T) {
	const maxDuration = time.Second
	duration := measureLoadedFetch(t, time.Millisecond, func(standby *testNode, isDone *bool) {
		other := standby.manager.NewGroup(testGroupID+1, standby)
		standby.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
			for ; !*isDone && standby.loop.now < 10*maxDuration; standby.AwaitCommitStart(task) {
				usedBytes, limitBytes := other.getCommitShare()
				*usedBytes += limitBytes
			}
		})
	})
	if duration > maxDuration {
		t.Errorf("the fetch took %s, expected at most %s", duration, maxDuration)
	}
}

func TestRecoveryFetchOpensItsWindowDespiteLongRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{loadedRoundTrip, fetchWindowTime} {
		if duration, limit := measureLoadedFetch(t, roundTrip, func(*testNode, *bool) {}), 10*roundTrip; duration > limit {
			t.Errorf("roundTrip=%s: the fetch took %s, expected at most %s", roundTrip, duration, limit)
		}
	}
}

func TestUrgentWindowFollowsASlowLink(t *testing.T) {
	const bytesPerSecond, roundTrip = 1 << 20, 80 * time.Millisecond
	var window urgentWindow
	var now time.Duration
	for range 20 {
		sizeBytes := window.getSizeBytes(now)
		latency := roundTrip + time.Duration(sizeBytes)*time.Second/bytesPerSecond
		if now += latency; latency > urgentWindowTime {
			t.Fatalf("a window of %d bytes takes %s, expected at most %s", sizeBytes, latency, urgentWindowTime)
		}
		window.recordReply(sizeBytes, sizeBytes, latency, now)
	}
	sizeBytes := window.getSizeBytes(now)
	if window.recordReply(sizeBytes/4, sizeBytes, roundTrip, now); window.getSizeBytes(now) != sizeBytes || sizeBytes < bytesPerSecond*3/4 {
		t.Errorf("the window has %d bytes, and %d after a short reply, expected about %d", sizeBytes, window.getSizeBytes(now), bytesPerSecond)
	}
}

func TestBackfillPausesWhileItsSourceSuppliesARecovery(t *testing.T) {
	_, standby := startNodePair(t, 1)
	standby.BeginRange(1)
	standby.metadata.Holes[0].RemainingBytes = store.BlockSizeBytes
	for _, runningCount := range []int{0, 1, 0} {
		standby.source.recoveryFetches.runningCount = runningCount
		standby.manager.scheduleJobs(0)
		if actual := standby.group.backfill.isDeferred; actual != (runningCount > 0) {
			t.Errorf("runningCount=%d: isDeferred=%t", runningCount, actual)
		}
	}
}

func TestBackfillKeepsItsShareOfLargeCommits(t *testing.T) {
	_, standby := startNodePair(t, 0)
	standby.commitInterval = loadedCommitInterval
	for logBytes, expected := range map[int]int{4096: BackfillCommitBytes, 8 << 20: 2 << 20} {
		standby.committedLogBytes = logBytes
		if _, actual := standby.group.getCommitShare(); actual != expected {
			t.Errorf("logBytes=%d: the limit is %d, expected %d", logBytes, actual, expected)
		}
	}
}
