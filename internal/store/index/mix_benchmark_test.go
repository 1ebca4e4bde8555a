package index

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
)

// BenchmarkPageWrites overwrites skewed pages of 2 or 4 blocks in one volume of 4 GiB, with 0.78 bytes
// of memory for each block. An operation is one page.
func BenchmarkPageWrites(b *testing.B) {
	const pageCount, pageBlockCount = 1 << 18, 4
	h, random := newHarness(b, DefaultLeafVersionCount, pageCount*pageBlockCount*78/100), rand.New(rand.NewPCG(1, 1))
	h.blocks = nil
	for page := range uint64(pageCount) {
		h.writeBlocks(Range{page * pageBlockCount, (page + 1) * pageBlockCount}, log.Sequence(1+random.Uint64N(pageCount)))
		h.finishDueWork()
	}
	for sequence := log.Sequence(pageCount + 1); b.Loop(); sequence++ {
		block := uint64(math.Pow(random.Float64(), 2)*pageCount) * 2654435761 % pageCount * pageBlockCount
		h.writeBlocks(Range{block, block + 2<<random.IntN(2)}, sequence)
		h.finishDueWork()
	}
}
