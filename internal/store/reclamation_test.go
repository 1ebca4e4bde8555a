package store

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

func requireIndexedBlockCount(t *testing.T, s *Store, expected uint64) {
	t.Helper()
	settleStore(t, s)
	if actual := countMergedBlocks(t, s); actual != expected {
		t.Fatalf("the index has %d blocks, expected %d", actual, expected)
	}
}

func requireRanges(t *testing.T, s *Store, expected ...Range) {
	t.Helper()
	if actual := s.GetReplica(1).Ranges; !slices.Equal(actual, expected) {
		t.Fatalf("ranges=%v, expected %v", actual, expected)
	}
}

// openUnpinnedStore returns the ranges (0, 1] and (5, 6], with 8 blocks of which 4 were overwritten.
func openUnpinnedStore(t *testing.T) *Store {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	foldRecord(s, KindWrite, 0, 8)
	s.AddRange(1, Range{5, 5})
	foldRecord(s, KindWrite, 0, 4)
	requireIndexedBlockCount(t, s, 12)
	s.UnpinRanges(1)
	requireIndexedBlockCount(t, s, 8)
	return reopenStore(t, reopenStore(t, s))
}

func TestUnpinnedRangesEndWithTheLastHole(t *testing.T) {
	s := openUnpinnedStore(t)
	foldRecord(s, KindZero, 4, 2)
	requireIndexedBlockCount(t, s, 6)
	s.AddRange(1, Range{1, 3})
	if !s.HasUnpinnedRanges(1) {
		t.Fatal("the ranges are pinned while a hole remains")
	}
	s.AddRange(1, Range{3, 5})
	if s.HasUnpinnedRanges(1) {
		t.Fatal("a complete replica has unpinned ranges")
	}
}

func TestHoleAfterUnpinningKeepsVersionsForItsSnapshots(t *testing.T) {
	s := openUnpinnedStore(t)
	s.AddRange(1, Range{10, 10})
	foldRecord(s, KindZero, 0, 8)
	requireIndexedBlockCount(t, s, 8)
	s.UnpinRanges(1)
	requireIndexedBlockCount(t, s, 0)
}

func TestCutNeverEndsAtAnUnpinnedRange(t *testing.T) {
	s := openUnpinnedStore(t)
	s.SetPins(1, []Sequence{3})
	s.AddRange(1, Range{1, 3})
	s.CutReplica(1, 4, 0)
	requireRanges(t, s, Range{})
	requireIndexedBlockCount(t, s, 0)
}

func TestDroppedPrefixIsFreedAcrossRestarts(t *testing.T) {
	const blockCount = 8 * stepLeafCount * 4
	options := makeTestOptions(vfs.NewMemory())
	options.LeafVersionCount = 8
	s := openStore(t, options)
	for block := uint64(0); block < blockCount; block += 64 {
		foldRecord(s, KindWrite, block, 64)
		settleStore(t, s)
	}
	end := getEnd(s, 1)
	s.SetPins(1, []Sequence{end, end + 1})
	foldRecord(s, KindWrite, 10, 3)
	kept := foldRecord(s, KindWrite, 10, 5)
	s.DropPrefix(1, end)
	if isDone, err := s.FreeDroppedVersions(1); err != nil || isDone {
		t.Fatalf("isDone=%t err=%v, expected a bounded step", isDone, err)
	}
	s = reopenStore(t, reopenStore(t, s))
	requireRanges(t, s, Range{}, Range{end, end + 2})
	requireIndexedBlockCount(t, s, 8)
	if actual, err := s.InspectBlocks(1, 1, 10, 5, kept.Sequence); err != nil || !slices.Equal(actual, kept.Data) {
		t.Fatalf("the blocks after the dropped prefix differ: err=%v", err)
	}
	if isDone, err := s.FreeDroppedVersions(1); err != nil || !isDone {
		t.Fatalf("isDone=%t err=%v, expected no more work", isDone, err)
	}
}

func TestVersionsInsertedAfterADropAreKept(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	record := foldRecord(s, KindWrite, 0, 8)
	s.DropPrefix(1, 1)
	requireRanges(t, s, Range{}, Range{1, 1})
	s.InsertVersions(1, record.AppendVersions(nil))
	requireIndexedBlockCount(t, s, 8)
	s.AddRange(1, Range{0, 1})
	requireBlocks(t, s, 0, record.Data)
}

func TestCutAtAPinKeepsItsStateInAnUnpinnedRange(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	foldRecord(s, KindWrite, 0, 8)
	s.SetPins(1, []Sequence{1})
	foldRecord(s, KindWrite, 6, 4)
	s.AddRange(1, Range{5, 5})
	foldRecord(s, KindZero, 0, 10)
	s.UnpinRanges(1)
	s.CutReplica(1, 1, 0)
	s = reopenStore(t, s)
	requireRanges(t, s, Range{0, 1})
	requireIndexedBlockCount(t, s, 8)
}
