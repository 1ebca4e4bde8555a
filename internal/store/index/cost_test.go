package index

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
)

// updateCosts are the means for one update.
type updateCosts struct{ mergeBytes, checkpointBytes, leafReadCount float64 }

// measureScatteredUpdates overwrites uniformly random blocks of one full volume, with 0.78 bytes of
// memory for each block: the store's bitmaps take the rest of 1 byte. A store of 50 TiB has 256 volumes
// of 200 GiB, so each gets 512 writes and about as many relocations between two checkpoints.
func measureScatteredUpdates(t testing.TB, blockCount uint64) updateCosts {
	const intervalCount = 1024
	h, random := newHarness(t, DefaultLeafVersionCount, blockCount*78/100), rand.New(rand.NewPCG(1, 1))
	h.blocks = nil
	for block := range blockCount { // Random sequences and locations give the leaves of an old volume.
		h.writeBlocks(Range{block, block + 1}, log.Sequence(1+random.Uint64N(blockCount)))
		h.finishDueWork()
	}
	updateCount, checkpointBytes := blockCount/16, uint64(0)
	for index := range 2 * updateCount {
		if index == updateCount {
			h.readCount, h.writtenBytes, checkpointBytes = 0, 0, 0
		}
		block := random.Uint64N(blockCount)
		h.requireNoError(h.LoadRoots(h.tree))
		h.writeBlocks(Range{block, block + 1}, log.Sequence(blockCount+index+1))
		h.finishDueWork()
		if index%intervalCount == 0 {
			previousBytes := h.writtenBytes
			h.requireNoError(h.WriteDirtyNodes())
			checkpointBytes += h.writtenBytes - previousBytes
			h.EvictNodes()
		}
	}
	count := float64(updateCount)
	return updateCosts{float64(h.writtenBytes-checkpointBytes) / count, float64(checkpointBytes) / count, float64(h.readCount) / count}
}

func TestScatteredUpdatesShareTheirPages(t *testing.T) {
	if costs := measureScatteredUpdates(t, 1<<19); costs.mergeBytes+costs.checkpointBytes > 800 || costs.leafReadCount > 1.0/7 {
		t.Fatalf("an update costs %+v, expected at most 800 bytes, and one leaf read for seven", costs)
	}
}

// BenchmarkScatteredUpdates counts the pages of one volume of 200 GiB in a store of 50 TiB.
func BenchmarkScatteredUpdates(b *testing.B) {
	for b.Loop() {
		costs := measureScatteredUpdates(b, 200<<30/codec.BlockSizeBytes)
		b.ReportMetric(costs.mergeBytes, "merge-B/update")
		b.ReportMetric(costs.checkpointBytes, "checkpoint-B/update")
		b.ReportMetric(costs.leafReadCount, "leaves/update")
	}
}
