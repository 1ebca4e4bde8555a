package slot

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// BenchmarkRewriteTable encodes and reads the table of a segment of 16 MiB, in which 3 of 4 slots are live.
func BenchmarkRewriteTable(b *testing.B) {
	const slotCount = 4096
	filesystem, target := createTarget(b, slotCount)
	random := rand.New(rand.NewPCG(1, 1))
	var keptBlocks []log.StoredBlock
	var freeSlots []uint32
	var identity log.BlockIdentity
	for slot := uint32(1); slot < slotCount; slot++ {
		if identity.Block++; random.IntN(2) == 0 {
			identity = log.BlockIdentity{
				Group: log.GroupID(random.IntN(4000)), Volume: 1, Block: random.Uint64N(50e6), Sequence: log.Sequence(random.IntN(1e5)),
			}
		}
		if random.IntN(4) == 0 {
			freeSlots = append(freeSlots, slot)
		} else {
			keptBlocks = append(keptBlocks, log.StoredBlock{BlockIdentity: identity, Location: GetLocation(target, slot)})
		}
	}
	encodeTable := func() *Writer {
		writer := NewWriter(target, keptBlocks, freeSlots)
		writer.AddBlock(identity, makeData(1))
		return writer
	}
	requests, table := encodeTable().EncodeWrites()
	requireNoError(b, target.WriteBatch(requests, segment.BackgroundRequestBytes))
	target.Table = table
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeTable()
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			_, err := ReadTable(filesystem, target)
			requireNoError(b, err)
		}
	})
}
