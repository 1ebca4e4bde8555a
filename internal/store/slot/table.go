// Package slot writes blocks into the free slots of a sealed segment, and keeps the table that names
// the blocks of such a segment. A slot is the index of a block in its segment.
//
// The table replaces the segment's summary and frame headers. Its blocks are in free slots too. Each
// has these integers, and then zeros:
//
//	referenceCount {slot checksum}... entry...
//
// The references are to earlier blocks of the table, all of which the last block thus reaches. An
// entry is 2*slot, group, volume, block and sequence. It is only 2*slot+1 if it differs from the
// previous entry by a block number that is higher by one. Slot 0 is never used.
package slot

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// maxReferenceCount is also the number of table blocks that ReadTable reads in parallel.
	maxReferenceCount = 32
	maxHeaderBytes    = 1 + maxReferenceCount*(3+5)
	maxEntryBytes     = 3 + 10 + 5 + 10 + 10
)

// Table is the decoded table of one segment.
type Table struct {
	// Blocks is sorted by location. It includes all live blocks of the segment.
	Blocks []log.StoredBlock
	// OwnSlots has an element for each slot of the segment, which is true if the table takes the slot.
	OwnSlots []bool
}

// GetLocation returns the location of a slot of target.
func GetLocation(target *segment.Segment, slot uint32) segment.Location {
	return segment.MakeLocation(target.Number, uint64(slot)*codec.BlockSizeBytes)
}

// GetSlot returns the slot of the block at address.
func GetSlot(address segment.Location) uint32 {
	return uint32(address.GetOffset() / codec.BlockSizeBytes)
}

func makeRequest(target *segment.Segment, slot uint32, buffer []byte) vfs.Request {
	return vfs.Request{Source: target.File, Buffer: buffer, Offset: int64(slot) * codec.BlockSizeBytes}
}

// ReadTable reads the table that ends at source.Table.
func ReadTable(filesystem vfs.Filesystem, source *segment.Segment) (*Table, error) {
	slotCount := source.LengthBytes / codec.BlockSizeBytes
	if uint64(source.Table.Slot) >= slotCount {
		return nil, fmt.Errorf("%w: segment=%d has slotCount=%d and its table at slot=%d",
			codec.ErrInconsistent, source.Number, slotCount, source.Table.Slot)
	}
	// Until the unused slots are removed, Blocks is indexed by slot, which sorts it.
	table := &Table{Blocks: make([]log.StoredBlock, slotCount), OwnSlots: make([]bool, slotCount)}
	table.OwnSlots[source.Table.Slot] = true
	buffer := pool.AllocateDirtyBuffer(maxReferenceCount * codec.BlockSizeBytes)
	defer buffer.ReleaseBuffer()
	for queue := []segment.TableReference{source.Table}; len(queue) > 0; {
		requests := make([]vfs.Request, min(len(queue), maxReferenceCount))
		for index := range requests {
			data := buffer.Data[index*codec.BlockSizeBytes:][:codec.BlockSizeBytes]
			requests[index] = makeRequest(source, queue[index].Slot, data)
		}
		filesystem.ReadBatch(requests)
		for index, request := range requests {
			if err := verifyRead(source, request, queue[index].Checksum); err != nil {
				return nil, fmt.Errorf("read slot table: %w", err)
			}
			decoder := &codec.Decoder{Data: request.Buffer}
			queue = table.appendNewReferences(queue, decoder)
			table.readEntries(decoder, source)
			if decoder.Err != nil {
				return nil, fmt.Errorf("decode slot table: segment=%d: %w", source.Number, decoder.Err)
			}
		}
		queue = queue[len(requests):]
	}
	table.Blocks = slices.DeleteFunc(table.Blocks, func(b log.StoredBlock) bool { return b.Location == 0 })
	return table, nil
}

// verifyRead repeats a completed request unless its data has checksum.
func verifyRead(source *segment.Segment, request vfs.Request, checksum uint32) error {
	isValid := func(data []byte) bool { return codec.ComputeChecksum(data) == checksum }
	if request.Err == nil && isValid(request.Buffer) {
		return nil
	}
	return source.ReadValidRange(request.Buffer, uint64(request.Offset), isValid)
}

func (t *Table) appendNewReferences(queue []segment.TableReference, d *codec.Decoder) []segment.TableReference {
	for range d.ReadCount(2) {
		reference := segment.TableReference{Slot: uint32(d.ReadInteger()), Checksum: uint32(d.ReadInteger())}
		d.RequireCondition(int(reference.Slot) < len(t.OwnSlots), "slot of a table block")
		if d.Err == nil && !t.OwnSlots[reference.Slot] {
			t.OwnSlots[reference.Slot] = true
			queue = append(queue, reference)
		}
	}
	return queue
}

func (t *Table) readEntries(d *codec.Decoder, source *segment.Segment) {
	var identity log.BlockIdentity
	for first := d.ReadInteger(); first != 0 && d.Err == nil; first = d.ReadInteger() {
		identity.Block++
		if first%2 == 0 {
			identity = log.BlockIdentity{
				Group: log.GroupID(d.ReadInteger()), Volume: log.VolumeID(d.ReadInteger()),
				Block: d.ReadInteger(), Sequence: log.Sequence(d.ReadInteger()),
			}
		}
		slot := first / 2
		d.RequireCondition(slot < uint64(len(t.Blocks)), "slot")
		if d.Err == nil {
			t.Blocks[slot] = log.StoredBlock{BlockIdentity: identity, Location: GetLocation(source, uint32(slot))}
		}
	}
}
