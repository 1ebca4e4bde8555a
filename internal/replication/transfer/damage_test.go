package transfer

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A saved lost write and a write of the next epoch can have the same block and sequence.
func TestRepairRefusesAnotherWriteWithTheSameSequence(t *testing.T) {
	_, standby := startNodePair(t, 1)
	corruption := &store.CorruptionError{Volume: testVolumeID, Block: 1, Sequence: 1, Checksum: createWrite(1, 99).Checksums[0]}
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.RepairBlock(task, corruption); err != nil {
			t.Error(err)
		}
	})
	if actual, expected := standby.manager.GetMetrics(), (Metrics{CorruptBlockCount: 1, UnrepairedBlockCount: 1}); actual != expected {
		t.Errorf("metrics=%+v, expected %+v", actual, expected)
	}
}

func TestBoundedDamageListCoversEveryBlock(t *testing.T) {
	metadata := &wire.ReplicaMetadata{}
	var blocks []*store.CorruptionError
	for index := range uint64(4 * maxDamagedExtentCount) {
		block := &store.CorruptionError{Volume: store.VolumeID(index % 3), Block: index * 37 % 1000, Sequence: store.Sequence(1 + index*91%700)}
		blocks = append(blocks, block)
		addDamagedBlock(metadata, block)
	}
	if count := len(metadata.DamagedExtents); count != maxDamagedExtentCount {
		t.Errorf("extentCount=%d, expected %d", count, maxDamagedExtentCount)
	}
	for _, block := range blocks {
		coversBlock := func(extent *wire.DamagedExtent) bool {
			first, last := getExtentBounds(extent)
			return slices.IsSortedFunc([]store.Cursor{first, getAddress(block), last}, compareCursors) &&
				slices.IsSorted([]uint64{extent.After + 1, uint64(block.Sequence), extent.Through})
		}
		if !slices.ContainsFunc(metadata.DamagedExtents, coversBlock) {
			t.Errorf("no extent covers this: %v", block)
		}
	}
}
