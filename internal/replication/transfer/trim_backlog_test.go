package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// The recovery estimate divides the backlog by the rate, so both must give trims the same weight.
func TestTrimsCountInTheBacklogAndInTheRate(t *testing.T) {
	const trimCount, expectedBytes = 100_000, 100_000 * store.ZeroRunTransferBytes
	owner, standby := startNodePair(t, 0)
	for index := range uint64(trimCount) {
		owner.AppendRecord(&store.Record{
			Sequence: store.Sequence(index + 1), Epoch: 1, Kind: store.KindZero, Volume: testVolumeID,
			Offset: 2 * index * store.BlockSizeBytes, Length: store.BlockSizeBytes,
		})
	}
	owner.RaiseHorizon(trimCount)
	owner.AwaitDurable(nil)
	fetch := createRecordFetch(trimCount)
	fetch.Sources[0].Horizon = trimCount
	standby.runTask(func(*eventloop.Task) { standby.group.StartRelay(standby.source, fetch, func() bool { return true }) })

	backlogBytes, err := owner.store.EstimateTransferBytes(testGroupID, store.Range{Start: 1, End: trimCount})
	if err != nil || backlogBytes < expectedBytes*0.9 || backlogBytes > expectedBytes*3 {
		t.Errorf("backlogBytes=%d error=%v, expected an upper bound near %d", backlogBytes, err, expectedBytes)
	}
	if actual := standby.source.rate.getUnsampledBytes(standby.source.manager.getTime()); actual != expectedBytes {
		t.Errorf("the rate has counted %d bytes, expected %d", actual, expectedBytes)
	}
}
