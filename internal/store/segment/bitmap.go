package segment

import (
	"slices"
	"unsafe"

	"github.com/epochvol/epochvol/internal/store/codec"
)

// BitmapGroupBlockCount is the number of consecutive blocks that share one sum in a Bitmap.
const BitmapGroupBlockCount = 128

// Bitmap is a subset of the live blocks of one segment, in 0.16 bytes for each block. It also has sums
// of their checksums, with which garbage collection verifies its copies without reading the index.
type Bitmap struct {
	groups    []bitmapGroup
	liveCount uint64
}

type bitmapGroup struct {
	words [BitmapGroupBlockCount / 32]uint32
	// sum adds HashChecksum of the blocks whose bits are set.
	sum uint32
}

func countBitmapGroups(segmentBytes uint64) uint64 {
	return codec.DivideRoundingUp(segmentBytes, BitmapGroupBlockCount*codec.BlockSizeBytes)
}

// NewBitmap returns an empty bitmap.
func NewBitmap(segmentBytes uint64) *Bitmap {
	return &Bitmap{groups: make([]bitmapGroup, countBitmapGroups(segmentBytes))}
}

// CloneBitmap returns an independent copy.
func (b *Bitmap) CloneBitmap() *Bitmap { return &Bitmap{slices.Clone(b.groups), b.liveCount} }

// ComputeBitmapBytes returns the memory of one bitmap.
func ComputeBitmapBytes(segmentBytes uint64) uint64 {
	return uint64(unsafe.Sizeof(Bitmap{})) + countBitmapGroups(segmentBytes)*uint64(unsafe.Sizeof(bitmapGroup{}))
}

// GetBitmapGroup returns the index of the block's group in its segment.
func (l Location) GetBitmapGroup() uint64 {
	return l.GetOffset() / (BitmapGroupBlockCount * codec.BlockSizeBytes)
}

// HashChecksum is the MurmurHash3 finalizer. It is a bijection for each address, so one wrong checksum
// always changes a sum. It is not linear, so equal errors in several blocks do not cancel.
func HashChecksum(address Location, checksum uint32) uint32 {
	hash := checksum + uint32(address.GetOffset())
	hash = (hash ^ hash>>16) * 0x85ebca6b
	hash = (hash ^ hash>>13) * 0xc2b2ae35
	return hash ^ hash>>16
}

func (b *Bitmap) findBit(address Location) (word *uint32, mask uint32) {
	index := address.GetOffset() / codec.BlockSizeBytes % BitmapGroupBlockCount
	return &b.groups[address.GetBitmapGroup()].words[index/32], 1 << (index % 32)
}

// IsLive reports whether the block at address is in the bitmap.
func (b *Bitmap) IsLive(address Location) bool {
	word, mask := b.findBit(address)
	return *word&mask != 0
}

// SetLive adds or removes a block. It is idempotent.
func (b *Bitmap) SetLive(address Location, checksum uint32, isLive bool) {
	if b.IsLive(address) == isLive {
		return
	}
	word, mask := b.findBit(address)
	*word ^= mask
	group := &b.groups[address.GetBitmapGroup()]
	if isLive {
		group.sum += HashChecksum(address, checksum)
		b.liveCount++
	} else {
		group.sum -= HashChecksum(address, checksum)
		b.liveCount--
	}
}

// GetSum returns the sum of HashChecksum over the bitmap's blocks in the group of address.
func (b *Bitmap) GetSum(address Location) uint32 { return b.groups[address.GetBitmapGroup()].sum }

// HasExactBitmap reports whether LiveBlocks has all live blocks, and each has exactly one reference.
// A restart leaves it incomplete for a time, and a repair can give a block two references.
func (g *Segment) HasExactBitmap() bool {
	return g.LiveBlocks != nil && g.LiveBlocks.liveCount*codec.BlockSizeBytes == g.LiveBytes
}

// PrefetchBlockCount is the most locations that PrefetchBitmaps takes.
const PrefetchBlockCount = 256

// PrefetchBitmaps loads the bits of locations into the processor's cache. Each loop follows one pointer
// for all locations, so their cache misses overlap. The result only keeps the reads from being removed.
func (p *Pool) PrefetchBitmaps(locations []Location) (sum uint64) {
	var segments [PrefetchBlockCount]*Segment
	var bitmaps [PrefetchBlockCount]*Bitmap
	var groups [PrefetchBlockCount]*bitmapGroup
	for index, location := range locations {
		if number := int(location.GetSegmentNumber()); number < len(p.segments) {
			segments[index] = p.segments[number].Load()
		}
	}
	for index, found := range segments[:len(locations)] {
		if found != nil {
			bitmaps[index] = found.LiveBlocks
		}
	}
	for index, location := range locations {
		if bitmap := bitmaps[index]; bitmap != nil {
			groups[index] = &bitmap.groups[location.GetBitmapGroup()]
		}
	}
	for _, group := range groups[:len(locations)] {
		if group != nil {
			sum += uint64(group.words[0] + group.sum)
		}
	}
	return sum
}
