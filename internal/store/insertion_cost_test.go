package store

import (
	"math/rand/v2"
	"testing"
)

func countRetainedBlocks(t *testing.T, s *Store) (count int64) {
	extents, _, isDone, err := s.ScanExtents(1, Range{End: s.GetReplica(1).Horizon}, Cursor{}, 1<<20)
	if err != nil || !isDone {
		t.Fatalf("ScanExtents returned isDone=%t and %v", isDone, err)
	}
	for _, extent := range extents {
		if extent.HasData {
			count += int64(extent.Blocks.End - extent.Blocks.Start)
		}
	}
	return count
}

// openRandomReplica has the first recordCount writes and trims that seed selects.
func openRandomReplica(t *testing.T, seed uint64, recordCount int, pins []Sequence) *Store {
	s, random := openStore(t, makeTestOptions(newSizedFilesystem(1<<30))), rand.New(rand.NewPCG(seed, 0))
	s.SetPins(1, pins)
	for range recordCount {
		kind := []RecordKind{KindWrite, KindWrite, KindZero}[random.IntN(3)]
		foldRecord(s, kind, random.Uint64N(64), 1+random.Uint64N(8))
	}
	settleStore(t, s)
	return s
}

func TestInsertionEstimateEqualsTheGrowth(t *testing.T) {
	for seed := range uint64(8) {
		for _, pins := range [][]Sequence{nil, {20}, {10, 30}} {
			older, newer := openRandomReplica(t, seed, 20, pins), openRandomReplica(t, seed, 40, pins)
			extents, _, _, err := newer.ScanExtents(1, Range{20, 40}, Cursor{}, 1<<20)
			requireNoError(t, err)
			growthBytes, err := older.EstimateInsertionBytes(1, extents, pins)
			requireNoError(t, err)
			expected := countRetainedBlocks(t, newer) - countRetainedBlocks(t, older)
			if actual := growthBytes / (BlockSizeBytes + indexVersionBytes); actual != expected {
				t.Errorf("seed=%d pins=%v: the estimate is %d blocks, expected %d", seed, pins, actual, expected)
			}
		}
	}
}

func TestPinEstimateEqualsWhatItRetains(t *testing.T) {
	for seed := range uint64(8) {
		pinned, unpinned := openRandomReplica(t, seed, 40, []Sequence{10, 20}), openRandomReplica(t, seed, 40, []Sequence{10})
		pinnedBytes, err := pinned.EstimatePinnedBytes(1, 1, 20, []Sequence{10})
		requireNoError(t, err)
		if expected := countRetainedBlocks(t, pinned) - countRetainedBlocks(t, unpinned); int64(pinnedBytes) != expected*BlockSizeBytes {
			t.Errorf("seed=%d: pinnedBytes=%d, expected %d blocks", seed, pinnedBytes, expected)
		}
	}
}
