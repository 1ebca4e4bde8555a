package slot

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTarget(t testing.TB, slotCount uint64) (*vfs.Memory, *segment.Segment) {
	filesystem, pool := vfs.NewMemory(), &segment.Pool{}
	_, err := filesystem.LockDirectory("/store")
	requireNoError(t, err)
	pool.InitializePool(segment.Options{
		Filesystem: filesystem, Directory: "/store", SegmentBytes: slotCount * codec.BlockSizeBytes, MaxFileCount: 1,
	}, nil)
	target, err := pool.AllocateSegment(false, 0)
	requireNoError(t, err)
	target.LengthBytes = slotCount * codec.BlockSizeBytes
	return filesystem, target
}

// generateBlocks returns a block for each slot from 1 on, in short runs with the longest encoding.
func generateBlocks(target *segment.Segment, random *rand.Rand) (blocks []log.StoredBlock) {
	identity := log.BlockIdentity{Group: math.MaxUint64, Volume: math.MaxUint32, Block: 1 << 35}
	for slot := uint32(1); uint64(slot) < target.LengthBytes/codec.BlockSizeBytes; slot++ {
		identity.Block++
		if random.IntN(4) > 0 {
			identity.Sequence = log.Sequence(random.Uint64())
		}
		blocks = append(blocks, log.StoredBlock{BlockIdentity: identity, Location: GetLocation(target, slot)})
	}
	return blocks
}

func makeData(slot uint32) []byte {
	data := bytes.Repeat(codec.ByteOrder.AppendUint32(nil, slot), codec.BlockSizeBytes/4)
	return append(vfs.AllocateBuffer(codec.BlockSizeBytes)[:0], data...)
}

func TestTableListsKeptAndAddedBlocks(t *testing.T) {
	filesystem, target := createTarget(t, 16384)
	random := rand.New(rand.NewPCG(1, 1))
	blocks := generateBlocks(target, random)
	var expected []log.StoredBlock
	var freeSlots []uint32
	expectedData := map[segment.Location]uint32{}
	for _, block := range blocks {
		if random.IntN(4) == 0 {
			freeSlots = append(freeSlots, GetSlot(block.Location))
		} else {
			expected = append(expected, block)
		}
	}
	writer := NewWriter(target, expected, freeSlots)
	for index := uint32(1); !writer.IsFull(); index++ {
		added := blocks[index]
		added.Location = writer.AddBlock(added.BlockIdentity, makeData(index))
		expected, expectedData[added.Location] = append(expected, added), index
		if writer.IsFull() || random.IntN(200) == 0 {
			requests, table := writer.EncodeWrites()
			requireNoError(t, target.WriteBatch(requests, segment.BackgroundRequestBytes))
			target.Table = table
		}
	}

	table, err := ReadTable(filesystem, target)
	requireNoError(t, err)
	slices.SortFunc(expected, func(a, b log.StoredBlock) int { return int(a.Location - b.Location) })
	ownCount := len(slices.DeleteFunc(table.OwnSlots, func(isOwn bool) bool { return !isOwn }))
	if !slices.Equal(table.Blocks, expected) || ownCount <= 2*maxReferenceCount {
		t.Fatalf("the table has blockCount=%d in slotCount=%d, expected %d other blocks in more than %d",
			len(table.Blocks), ownCount, len(expected), 2*maxReferenceCount)
	}
	data := vfs.AllocateBuffer(codec.BlockSizeBytes)
	for _, block := range expected {
		requireNoError(t, target.ReadRange(data, int64(block.Location.GetOffset())))
		if !bytes.Equal(data, makeData(expectedData[block.Location])) {
			t.Fatalf("location=%#x starts with %x", block.Location, data[:4])
		}
	}

	requireNoError(t, filesystem.FlipBit(target.GetPath(), int64(freeSlots[0])*codec.BlockSizeBytes+9, 0))
	if _, err := ReadTable(filesystem, target); !errors.Is(err, segment.ErrCorrupt) {
		t.Fatalf("reading a table with a corrupt first block returned %v, expected ErrCorrupt", err)
	}
}

func TestWriterNeedsSlotsForItsTable(t *testing.T) {
	_, target := createTarget(t, 1024)
	blocks := generateBlocks(target, rand.New(rand.NewPCG(1, 1)))
	if NewWriter(target, blocks[4:], []uint32{1, 2, 3, 4}) != nil {
		t.Fatal("NewWriter accepted 4 free slots for a table of 1,019 blocks")
	}
}
