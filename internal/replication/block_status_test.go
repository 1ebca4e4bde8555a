package replication

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestBasesAreTheEarlierSnapshotsOfTheVolume(t *testing.T) {
	sizes := map[uint32]uint64{1: 4096}
	metadata := &wire.ReplicaMetadata{
		Record: &wire.GroupRecord{Snapshots: []*wire.SnapshotRecord{
			{Id: 1, Name: "without-volume"},
			{Id: 2, Name: "earlier", SizeBytesByVolume: sizes},
			{Id: 3, Name: "without-marker", SizeBytesByVolume: sizes},
			{Id: 6, Name: "with-replaced-id", SizeBytesByVolume: sizes, OriginalId: 7},
			{Id: 5, Name: "later", SizeBytesByVolume: sizes},
		}},
		Pins: []*wire.SnapshotPin{
			{SnapshotId: 1, Sequence: 10}, {SnapshotId: 2, Sequence: 20}, {SnapshotId: 5, Sequence: 50},
			{SnapshotId: 6, Sequence: 30},
		},
	}
	h := &Handle{group: &group{metadata: metadata}, volume: 1, snapshotID: 4, pinnedSequence: 40}
	expected := []blockio.Base{{Name: "earlier", Sequence: 20, SizeBytes: 4096}}
	if actual := h.ListBases(); !slices.Equal(actual, expected) {
		t.Errorf("the bases are %v, expected %v", actual, expected)
	}
}

func TestBytesBeyondTheBaseAreDirty(t *testing.T) {
	const offset, baseSizeBytes, endOffset = 100, 4096 + 512, 10 * 4096
	for _, changed := range [][]store.BlockRange{nil, {{Start: 5, End: 10}}} {
		expected := []blockio.Extent{
			{LengthBytes: baseSizeBytes - offset}, {LengthBytes: endOffset - baseSizeBytes, IsDirty: true},
		}
		if actual := convertChanges(changed, offset, endOffset, baseSizeBytes); !slices.Equal(actual, expected) {
			t.Errorf("changed=%v: the extents are %v, expected %v", changed, actual, expected)
		}
	}
}

func TestCostOfOneExtentFollowsItsLength(t *testing.T) {
	const skippedBytes, blockCount = 512, 1 << 19
	for _, runBlockCount := range []uint64{1, firstWindowBlockCount - 1, firstWindowBlockCount, 5000, blockCount} {
		request := &blockio.Request{NeedsOneExtent: true, Offset: skippedBytes}
		request.Length = blockCount*store.BlockSizeBytes - skippedBytes
		queriedCount := uint64(0)
		extents, err := queryExtents(request, blockCount, func(count uint64) ([]blockio.Extent, error) {
			queriedCount += count
			runs := []store.AllocationRun{{BlockCount: min(count, runBlockCount), HasData: true}}
			if count > runBlockCount {
				runs = append(runs, store.AllocationRun{BlockCount: count - runBlockCount})
			}
			return convertAllocation(runs, skippedBytes, uint64(request.Length)), nil
		})
		expected := blockio.Extent{LengthBytes: runBlockCount*store.BlockSizeBytes - skippedBytes}
		if err != nil || extents[0] != expected {
			t.Errorf("runBlockCount=%d: extents=%v err=%v, expected %v first", runBlockCount, extents, err, expected)
		}
		if maxCount := firstWindowBlockCount + 10*runBlockCount; queriedCount > maxCount {
			t.Errorf("runBlockCount=%d: queriedCount=%d, expected at most %d", runBlockCount, queriedCount, maxCount)
		}
	}
}
