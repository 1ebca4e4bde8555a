package transfer

import (
	"bytes"
	"crypto/sha3"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// limitedReplica has space until its store has claimed limitBytes.
type limitedReplica struct {
	*testNode
	limitBytes int64
}

func (r limitedReplica) GetCatchUpFreeBytes() int64 {
	return r.limitBytes - int64(r.store.GetClaimedBytes())
}

func (r limitedReplica) GetMaxPieceBytes() int {
	return int(min(max(r.GetCatchUpFreeBytes(), 0), BackfillCommitBytes))
}

// runRelay fetches the first write: as versions if sourceHorizon includes it, and otherwise as a record.
func (n *testNode) runRelay(sourceHorizon uint64) {
	n.other.RaiseHorizon(store.Sequence(sourceHorizon))
	fetch := createRecordFetch(1)
	fetch.Sources[0].Horizon = sourceHorizon
	n.runTask(func(*eventloop.Task) { n.group.StartRelay(n.source, fetch, func() bool { return true }) })
}

func TestCatchUpStopsAtItsLimitWithinALargeWrite(t *testing.T) {
	for name, runTransfer := range map[string]func(*testNode){
		"backfill": func(n *testNode) {
			n.other.RaiseHorizon(1)
			n.runBackfill()
		},
		"relay of versions": func(n *testNode) { n.runRelay(1) },
		"relay of a record": func(n *testNode) { n.runRelay(0) },
	} {
		t.Run(name+"/resumed whole", func(t *testing.T) { checkPausedLargeWrite(t, runTransfer, false) })
		t.Run(name+"/resumed in pieces", func(t *testing.T) { checkPausedLargeWrite(t, runTransfer, true) })
	}
}

func checkPausedLargeWrite(t *testing.T, runTransfer func(*testNode), resumesInPieces bool) {
	const blockCount, limitBytes = 301, 100 << 10
	owner, standby := startNodePair(t, 0)
	record := createWrite(1, 0)
	record.Data = sha3.SumSHAKE128(nil, blockCount*store.BlockSizeBytes)
	record.Length, record.Checksums = blockCount*store.BlockSizeBytes, store.ComputeBlockChecksums(record.Data)
	owner.AppendRecord(record)
	owner.AwaitDurable(nil)
	standby.BeginRange(1)

	standby.group.replica = limitedReplica{standby, limitBytes}
	runTransfer(standby)
	if actual := standby.manager.metrics.BackfilledBytes; actual == 0 || actual > limitBytes+store.BlockSizeBytes {
		t.Errorf("the transfer inserted %d bytes, expected about limitBytes=%d", actual, limitBytes)
	}
	if actual := standby.group.getCompleteEnd(); actual != 0 {
		t.Errorf("completeEnd=%d without space for the whole write, expected 0", actual)
	}

	standby.group.replica = limitedReplica{standby, 1 << 30}
	if resumesInPieces {
		standby.group.replica = standby // It reports no space for a catch-up, and never pauses.
	}
	runTransfer(standby)
	standby.expectCopy(1)
	actual, err := standby.store.ReadBlocks(testGroupID, testVolumeID, 1, blockCount, 1)
	if err != nil || !bytes.Equal(actual, record.Data) {
		t.Errorf("the standby differs from the write: error=%v", err)
	}
}
