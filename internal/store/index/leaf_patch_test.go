package index

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
)

func (h *harness) mergeAllUpdates() {
	for h.finishDueWork(); h.total.PendingBlockCount > 0; {
		h.requireNoError(h.MergePendingBlocks())
	}
}

func TestOverwriteDecodesOnlyItsSection(t *testing.T) {
	h := newHarness(t, DefaultLeafVersionCount, 1<<20)
	h.writeBlocks(Range{0, DefaultLeafVersionCount}, 1)
	h.mergeAllUpdates()
	h.scratch = mergeScratch{}
	h.writeBlocks(Range{100, 101}, 2)
	h.mergeAllUpdates()
	h.checkNodes()
	patchedCount, repackedCount := len(h.scratch.patcher.versions), len(h.scratch.run)
	if patchedCount != h.limits.sectionVersionCount || repackedCount != 0 || len(h.blocks) != DefaultLeafVersionCount {
		t.Errorf("patchedCount=%d repackedCount=%d blockCount=%d, expected %d, 0 and %d",
			patchedCount, repackedCount, len(h.blocks), h.limits.sectionVersionCount, DefaultLeafVersionCount)
	}
}

// Each leaf takes memory, so patches must not leave the half-empty leaves of an ordinary B-tree.
func TestLeavesStayDenseWhileAVolumeFillsAtRandom(t *testing.T) {
	const blockCount, minFillPercent = 1 << 16, 88
	h := newHarness(t, DefaultLeafVersionCount, blockCount)
	for index, block := range rand.New(rand.NewPCG(1, 1)).Perm(blockCount) {
		h.requireNoError(h.LoadRoots(h.tree))
		h.writeBlocks(Range{uint64(block), uint64(block) + 1}, log.Sequence(index+1))
		h.finishDueWork()
	}
	h.mergeAllUpdates()
	h.checkNodes()
	if percent := 100 * blockCount / DefaultLeafVersionCount / h.total.LeafCount; percent < minFillPercent {
		t.Errorf("the leaves are %d%% full, expected at least %d%%", percent, minFillPercent)
	}
}
