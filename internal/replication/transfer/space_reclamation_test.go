package transfer

import (
	"crypto/sha3"
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const largeWriteBlockCount = 1024

func createLargeOverwrite(sequence store.Sequence) *store.Record {
	record := createWrite(1, 0)
	record.Sequence, record.Length = sequence, largeWriteBlockCount*store.BlockSizeBytes
	record.Data = sha3.SumSHAKE128([]byte{byte(sequence)}, largeWriteBlockCount*store.BlockSizeBytes)
	record.Checksums = store.ComputeBlockChecksums(record.Data)
	return record
}

// setFreeBytes applies the store's mutations, and sets the replica's limit freeBytes above the result.
func (n *testNode) setFreeBytes(freeBytes int64) {
	n.AwaitDurable(nil)
	if err := n.store.ApplyCommittedMutations(); err != nil {
		n.t.Fatal(err)
	}
	n.group.replica = limitedReplica{n, int64(n.store.GetClaimedBytes()) + freeBytes}
}

func TestResumedRelayNeedsSpaceOnlyForTheRestOfAWrite(t *testing.T) {
	for sourceHorizon := range uint64(2) {
		owner, standby := startNodePair(t, 0)
		owner.AppendRecord(createLargeOverwrite(1))
		owner.AwaitDurable(nil)
		standby.BeginRange(1)
		standby.setFreeBytes(3 << 20)
		standby.runRelay(sourceHorizon)
		if actual := standby.group.getCompleteEnd(); actual != 0 {
			t.Fatalf("completeEnd=%d without space for the whole write, expected 0", actual)
		}
		standby.setFreeBytes(2 << 20)
		standby.runRelay(sourceHorizon)
		standby.expectCopy(1)
	}
}

// startOutdatedStandby returns a standby with unpinned ranges that lacks the overwrite of its only write.
func startOutdatedStandby(t *testing.T, freeBytes int64) *testNode {
	owner, standby := startNodePair(t, 0)
	owner.AppendRecord(createLargeOverwrite(1))
	owner.AppendRecord(createLargeOverwrite(2))
	owner.RaiseHorizon(2)
	owner.AwaitDurable(nil)
	standby.AppendRecord(createLargeOverwrite(1))
	standby.RaiseHorizon(1)
	standby.setFreeBytes(0)
	if _, err := standby.store.FreeOverwrittenBlocks(); err != nil { // It moves the write to the index's leaves.
		t.Fatal(err)
	}
	standby.BeginRange(2)
	standby.store.UnpinRanges(testGroupID)
	standby.setFreeBytes(freeBytes)
	return standby
}

func TestCatchUpInPlaceFreesOverwrittenBlocks(t *testing.T) {
	standby := startOutdatedStandby(t, 1<<20)
	standby.runBackfill()
	standby.expectCopy(2)
}

func TestFullStoreRefusesVersionsWithoutACommit(t *testing.T) {
	standby := startOutdatedStandby(t, 0)
	standby.AppendRecord(createWrite(3, 3))
	expected := standby.store.GetUsage().CommitCount
	var err error
	standby.runTask(func(task *eventloop.Task) {
		err = standby.group.insertVersions(task, createLargeOverwrite(2).AppendVersions(nil))
	})
	if actual := standby.store.GetUsage().CommitCount; !errors.Is(err, errStoreFull) || actual != expected {
		t.Errorf("error=%v commitCount=%d, expected errStoreFull and %d", err, actual, expected)
	}
}

func TestSealEndsTheReclamationOfSpace(t *testing.T) {
	standby := startOutdatedStandby(t, 1<<20)
	var err error
	standby.runTask(func(task *eventloop.Task) {
		standby.loop.PostCallback(func() {
			standby.state.IsSealed = true
			standby.state.ChangeCount++
		})
		err = standby.group.insertVersions(task, createLargeOverwrite(2).AppendVersions(nil))
	})
	if actual := standby.group.replica.GetMaxPieceBytes(); !errors.Is(err, ErrReplicaChanged) || actual != 0 {
		t.Errorf("error=%v maxPieceBytes=%d, expected ErrReplicaChanged before any merge", err, actual)
	}
}
