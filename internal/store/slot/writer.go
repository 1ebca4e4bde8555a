package slot

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// minFreeCount slots take one block, a full table block before it, and the last table block.
	minFreeCount = 3
	// maxEntriesBytes leaves room for the zero that ends the entries of a table block.
	maxEntriesBytes = codec.BlockSizeBytes - maxHeaderBytes - 1
)

// Writer fills the free slots of one segment in ascending order, and writes a new table for it.
type Writer struct {
	Segment   *segment.Segment
	freeSlots []uint32
	// blocks has the data for the first freeSlots, which is not yet written. It is nil for a skipped slot.
	blocks [][]byte
	// references and entries are the contents of the next table block.
	references   []segment.TableReference
	entries      []byte
	lastIdentity log.BlockIdentity
}

// NewWriter starts a table with keptBlocks. It returns nil if freeSlots is too short for more blocks.
func NewWriter(target *segment.Segment, keptBlocks []log.StoredBlock, freeSlots []uint32) *Writer {
	w := &Writer{Segment: target, freeSlots: freeSlots}
	for index := 0; index < len(keptBlocks) && !w.IsFull(); index++ {
		w.addEntry(keptBlocks[index])
	}
	if w.IsFull() {
		return nil
	}
	return w
}

// IsFull reports whether AddBlock must not be called again.
func (w *Writer) IsFull() bool { return len(w.freeSlots)-len(w.blocks) < minFreeCount }

// AddBlock returns the location of the block. data must be aligned, and stay unchanged until it is written.
func (w *Writer) AddBlock(identity log.BlockIdentity, data []byte) segment.Location {
	address := GetLocation(w.Segment, w.takeSlot(data))
	w.addEntry(log.StoredBlock{BlockIdentity: identity, Location: address})
	return address
}

// CountAdjacentSlots returns the length of the run of free slots at which AddBlock continues, up to maxCount.
func (w *Writer) CountAdjacentSlots(maxCount int) int {
	slots, count := w.freeSlots[len(w.blocks):], 1
	for count < min(maxCount, len(slots)) && slots[count] == slots[0]+uint32(count) {
		count++
	}
	return count
}

// SkipSlot takes the place of an AddBlock, and leaves the slot free.
func (w *Writer) SkipSlot() { w.takeSlot(nil) }

func (w *Writer) takeSlot(data []byte) uint32 {
	w.blocks = append(w.blocks, data)
	return w.freeSlots[len(w.blocks)-1]
}

func (w *Writer) addEntry(block log.StoredBlock) {
	if len(w.entries)+maxEntryBytes > maxEntriesBytes {
		w.finishTableBlock()
	}
	first := 2 * uint64(GetSlot(block.Location))
	w.lastIdentity.Block++
	if len(w.entries) > 0 && block.BlockIdentity == w.lastIdentity {
		w.entries = codec.AppendIntegers(w.entries, first+1)
	} else {
		w.entries = codec.AppendIntegers(w.entries, first,
			uint64(block.Group), uint64(block.Volume), block.Block, uint64(block.Sequence))
	}
	w.lastIdentity = block.BlockIdentity
}

func (w *Writer) finishTableBlock() segment.TableReference {
	data := vfs.AllocateBuffer(codec.BlockSizeBytes)
	header := codec.AppendIntegers(data[:0], uint64(len(w.references)))
	for _, reference := range w.references {
		header = codec.AppendIntegers(header, uint64(reference.Slot), uint64(reference.Checksum))
	}
	copy(data[len(header):], w.entries)
	w.entries = w.entries[:0]
	if len(w.references) == maxReferenceCount {
		w.references = w.references[:0]
	}
	reference := segment.TableReference{Slot: w.takeSlot(data), Checksum: codec.ComputeChecksum(data)}
	w.references = append(w.references, reference)
	return reference
}

// EncodeWrites follows at least one AddBlock or SkipSlot. It returns the writes of those blocks and their entries,
// and the value for Segment.Table once these and all earlier writes are done.
func (w *Writer) EncodeWrites() ([]vfs.Request, segment.TableReference) {
	table := w.finishTableBlock()
	blocks := vfs.Vector(slices.Clone(w.blocks))
	var requests []vfs.Request
	startIndex := 0
	for index := range blocks {
		if blocks[index] == nil {
			startIndex = index + 1
		} else if index+1 == len(blocks) || blocks[index+1] == nil || w.freeSlots[index+1] != w.freeSlots[index]+1 {
			offset := int64(w.freeSlots[startIndex]) * codec.BlockSizeBytes
			requests = append(requests, vfs.Request{Source: w.Segment.File, Data: blocks[startIndex : index+1], Offset: offset})
			startIndex = index + 1
		}
	}
	w.freeSlots, w.blocks = w.freeSlots[len(w.blocks):], w.blocks[:0]
	return requests, table
}
