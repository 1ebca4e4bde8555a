package index

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
)

func TestLookupReadsLeafUnlessBuffersHaveItsResult(t *testing.T) {
	h := newHarness(t, DefaultLeafVersionCount, 1<<20)
	h.pins = []log.Sequence{1, 4}
	h.writeBlocks(Range{0, DefaultLeafVersionCount}, 3)
	h.mergeAllUpdates()
	h.writeBlocks(Range{10, 12}, 5)
	h.writeBlocks(Range{20, 21}, 1) // A backfill.
	for _, stored := range h.blocks {
		if stored.Block == 30 {
			h.relocateBlock(stored)
			break
		}
	}
	for name, test := range map[string]struct {
		blocks                  Range
		limit, expectedSequence log.Sequence
		expectedReadCount       uint64
	}{
		"newer write":           {Range{10, 12}, MaxSequence, 5, 0},
		"write of some blocks":  {Range{10, 13}, MaxSequence, 3, 1},
		"write above the limit": {Range{10, 12}, 4, 3, 1},
		"older write":           {Range{20, 21}, MaxSequence, 3, 1},
		"relocation":            {Range{30, 31}, MaxSequence, 3, 1},
	} {
		h.leafCache.shrinkCache(0)
		h.readCount = 0
		var actual log.Sequence
		walk := Walk{Blocks: test.blocks, MaxLeafCount: 1, NewestThrough: test.limit}
		walk.VisitLeaf = func(versions []Version, bounds Range) uint64 {
			for _, version := range versions {
				if version.Block == bounds.End-1 && version.Sequence <= test.limit {
					actual = max(actual, version.Sequence)
				}
			}
			return bounds.End
		}
		h.requireNoError(h.WalkTree(h.tree, &walk))
		if actual != test.expectedSequence || h.readCount != test.expectedReadCount {
			t.Errorf("%s: sequence=%d readCount=%d, expected %d and %d", name, actual, h.readCount, test.expectedSequence, test.expectedReadCount)
		}
	}
}
