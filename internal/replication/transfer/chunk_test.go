package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const testRoundTrip = 80 * time.Millisecond

// startUnlimitedBackfill returns a standby with a hole of dataBytes, which ends at end.
func startUnlimitedBackfill(t *testing.T, dataBytes int) (standby *testNode, end store.Sequence) {
	end = store.Sequence(dataBytes / store.BlockSizeBytes)
	owner, standby := startNodePair(t, end)
	owner.RaiseHorizon(end)
	standby.manager.backfill.remoteLimit = rateLimit{}
	standby.BeginRange(end)
	return standby, end
}

func TestBackfillHasSeveralChunksInFlight(t *testing.T) {
	standby, end := startUnlimitedBackfill(t, 8<<20)
	maxCallCount := 0
	standby.deliverReply = func(result *Result) {
		maxCallCount = max(maxCallCount, len(standby.source.calls))
		standby.loop.PostAfter(testRoundTrip, func() { standby.source.ApplyReply(standby.loop.now, result) })
	}
	standby.runBackfill()
	standby.expectCopy(end)
	if bufferedBytes := standby.manager.backfill.bufferedBytes; maxCallCount < minWindowChunkCount || bufferedBytes != 0 {
		t.Errorf("maxCallCount=%d bufferedBytes=%d, expected at least %d and 0", maxCallCount, bufferedBytes, minWindowChunkCount)
	}
}

func TestBackfillRefusesAChunkAfterAGap(t *testing.T) {
	standby, end := startUnlimitedBackfill(t, 4<<20)
	standby.deliverReply = func(result *Result) {
		if result.RequestNumber == 3 { // A repeated read has ended before the planned cursor.
			result.DecodedVersions = result.DecodedVersions[:len(result.DecodedVersions)-1]
			result.CursorBlock--
		}
		standby.source.ApplyReply(standby.loop.now, result)
	}
	standby.runBackfill()
	standby.runBackfill()
	standby.expectCopy(end)
}

func TestBackfillChainsNoChunksAtAnEarlierRelease(t *testing.T) {
	standby, end := startUnlimitedBackfill(t, 4<<20)
	standby.deliverReply = func(result *Result) {
		if callCount := len(standby.source.calls); callCount != 1 {
			t.Errorf("callCount=%d, expected 1", callCount)
		}
		result.ChunkStart = nil
		standby.source.ApplyReply(standby.loop.now, result)
	}
	standby.runBackfill()
	standby.expectCopy(end)
}

func TestJobsAreOrderedByUrgency(t *testing.T) {
	expected := []jobPriority{
		{isAwaitedByFlushes: true, copyCount: 1, isRemote: true, isFirstCopy: true},
		{isFirstCopy: true, remainingBytes: 9},
		{isRemote: true, remainingBytes: 9},
		{isRemote: true, isFirstCopy: true, remainingBytes: 1},
		{isRemote: true, isFirstCopy: true, remainingBytes: 2},
		{copyCount: 1},
	}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	slices.SortFunc(actual, comparePriorities)
	if !slices.Equal(actual, expected) {
		t.Errorf("order is %+v, expected %+v", actual, expected)
	}
}

func TestRemoteCopyYieldsToTheMirrorOfAnOnlyCopy(t *testing.T) {
	for _, isOnlyCopy := range []bool{false, true} {
		owner, _ := startNodePair(t, 1)
		owner.isOnlyCopy = isOnlyCopy
		mirror, firstCopy := owner.manager.NewSource(&testNode{isLocal: true}), store.Range{End: 1}
		owner.runTask(func(task *eventloop.Task) {
			if owner.group.yieldToSecondCopies(task, mirror, firstCopy) {
				t.Error("the mirror's chunk has waited")
			}
			if hasWaited := owner.group.yieldToSecondCopies(task, owner.source, firstCopy); hasWaited != isOnlyCopy {
				t.Errorf("the remote chunk: hasWaited=%t, expected %t", hasWaited, isOnlyCopy)
			}
		})
	}
}
