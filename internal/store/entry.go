package store

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// entry is a record in the log. The current and the applied state share it.
// Their tails have one reference together, and logState.cachedEntries has another.
type entry struct {
	pool.Counter
	sequence        Sequence
	epoch           Epoch
	offset, length  uint64
	unixNanoseconds int64
	origin          receipt.Origin
	volume          VolumeID
	kind            RecordKind
	// record holds the data until it is committed, and then as a cache.
	record atomic.Pointer[cachedRecord]
	// blocks has one element for each block of data. A reader may use it once record is nil.
	blocks []log.BlockReference
	// inlineBlocks is the array of blocks for a small record, which saves an allocation and a cache miss.
	inlineBlocks [2]log.BlockReference
}

// maxIdleEntryBlockCount bounds the array of blocks that a free entry keeps.
const maxIdleEntryBlockCount = 8

// maxIdleEntryCount covers the entries that a few steps of the index free at once.
const maxIdleEntryCount = 4 * maxStepMutationCount

var entryPool = pool.Pool[entry, *entry]{MaxIdleCount: maxIdleEntryCount}

func newEntry(record *Record) *entry {
	e := entryPool.AllocateObject()
	e.sequence, e.epoch, e.offset, e.length = record.Sequence, record.Epoch, record.Offset, record.Length
	e.unixNanoseconds, e.volume, e.kind, e.origin = record.UnixNanoseconds, record.Volume, record.Kind, record.Origin
	e.record.Store(newCachedRecord(record))
	return e
}

// ResetObject implements pool.Object.
func (e *entry) ResetObject() { *e = entry{blocks: pool.ResetSlice(e.blocks, maxIdleEntryBlockCount)} }

// getHeader returns the record without Data and Checksums.
func (e *entry) getHeader() Record {
	return Record{
		Sequence: e.sequence, Epoch: e.epoch, Kind: e.kind, Volume: e.volume,
		Offset: e.offset, Length: e.length, UnixNanoseconds: e.unixNanoseconds, Origin: e.origin,
	}
}

func (e *entry) allocateBlocks(blockCount uint64) {
	switch {
	case blockCount <= uint64(cap(e.blocks)):
		e.blocks = e.blocks[:blockCount]
	case blockCount <= uint64(len(e.inlineBlocks)):
		e.blocks = e.inlineBlocks[:blockCount]
	default:
		e.blocks = make([]log.BlockReference, blockCount)
	}
}

// entryLayout says that an entry changes the blocks [start, end). It zeroes [zeroStart, zeroEnd)
// of them, and has data for the others.
type entryLayout struct{ start, zeroStart, zeroEnd, end uint64 }

func (e *entry) getLayout() entryLayout { return computeLayout(e.kind, e.offset, e.length) }

func computeLayout(kind RecordKind, offset, length uint64) entryLayout {
	if kind == KindMarker || kind == KindZeroRedundant || length == 0 {
		return entryLayout{}
	}
	start, end := offset/BlockSizeBytes, codec.DivideRoundingUp(offset+length, BlockSizeBytes)
	zeroStart, zeroEnd := codec.DivideRoundingUp(offset, BlockSizeBytes), (offset+length)/BlockSizeBytes
	switch zeroingEdges[kind].head {
	case EdgeZeroed:
		zeroStart = start
	case EdgeUnchanged:
		start = min(zeroStart, zeroEnd) // Only invalid input has both ends in one block.
	}
	switch zeroingEdges[kind].tail {
	case EdgeZeroed:
		zeroEnd = end
	case EdgeUnchanged:
		end = zeroEnd
	}
	if kind == KindWrite || zeroStart >= zeroEnd {
		return entryLayout{start, end, end, end}
	}
	return entryLayout{start, zeroStart, zeroEnd, end}
}

func (l entryLayout) countDataBlocks() uint64 { return l.zeroStart - l.start + l.end - l.zeroEnd }

// getBlock returns the number of the block at dataIndex of the entry's data.
func (l entryLayout) getBlock(dataIndex int) uint64 {
	block := l.start + uint64(dataIndex)
	if block >= l.zeroStart {
		block += l.zeroEnd - l.zeroStart
	}
	return block
}

// findDataIndex is the inverse of getBlock.
func (l entryLayout) findDataIndex(block uint64) (dataIndex int, hasData bool) {
	switch {
	case block >= l.start && block < l.zeroStart:
		return int(block - l.start), true
	case block >= l.zeroEnd && block < l.end:
		return int(block - l.start - (l.zeroEnd - l.zeroStart)), true
	}
	return 0, false
}

// isAddressable reports whether the entry's kind and byte range are within the store's limits.
func (e *entry) isAddressable() bool {
	const maxVolumeBytes = maxBlockCount * BlockSizeBytes
	if e.kind == KindMarker || e.kind < KindWrite || e.kind > MaxRecordKind {
		return e.kind == KindMarker
	}
	return e.offset <= maxVolumeBytes && e.length <= maxVolumeBytes-e.offset &&
		e.getLayout().countDataBlocks() <= maxRecordBytes/BlockSizeBytes
}

const (
	minEncodedEntryBytes = 7
	// flagHasOrigin is added to an encoded kind.
	flagHasOrigin = 1 << 6
)

// appendEntry encodes the integers kind, sequence, epoch, volume, offset, length and time. With
// flagHasOrigin, the integers session ID, number and number minus oldest unanswered follow. Then comes,
// for each block of data, its checksum(4) and, if hasLocations, the integer location.
func appendEntry(buffer []byte, e *entry, hasLocations bool) []byte {
	kind := uint64(e.kind)
	if e.origin.SessionID != 0 {
		kind |= flagHasOrigin
	}
	buffer = codec.AppendIntegers(buffer, kind, uint64(e.sequence), uint64(e.epoch), uint64(e.volume),
		e.offset, e.length, uint64(e.unixNanoseconds))
	if origin := e.origin; origin.SessionID != 0 {
		buffer = codec.AppendIntegers(buffer, origin.SessionID, origin.Number, origin.Number-origin.OldestUnanswered)
	}
	for _, block := range e.blocks {
		buffer = codec.ByteOrder.AppendUint32(buffer, block.Checksum)
		if hasLocations {
			buffer = binary.AppendUvarint(buffer, uint64(block.Location))
		}
	}
	return buffer
}

func readEntry(d *codec.Decoder, hasLocations bool) *entry {
	e := entryPool.AllocateObject()
	e.kind, e.sequence, e.epoch = RecordKind(d.ReadInteger()), Sequence(d.ReadInteger()), Epoch(d.ReadInteger())
	e.volume, e.offset, e.length = VolumeID(d.ReadInteger()), d.ReadInteger(), d.ReadInteger()
	e.unixNanoseconds = int64(d.ReadInteger())
	if e.kind&flagHasOrigin != 0 {
		e.kind &^= flagHasOrigin
		e.origin = receipt.Origin{SessionID: d.ReadInteger(), Number: d.ReadInteger()}
		e.origin.OldestUnanswered = e.origin.Number - d.ReadInteger()
	}
	blockCount := e.getLayout().countDataBlocks()
	if d.RequireCondition(e.isAddressable() && blockCount <= uint64(len(d.Data)/4), "record"); d.Err != nil {
		return e
	}
	e.allocateBlocks(blockCount)
	for index := range e.blocks {
		e.blocks[index].Checksum = d.ReadChecksum()
		if hasLocations {
			e.blocks[index].Location = segment.Location(d.ReadInteger())
		}
	}
	return e
}

func appendEntryList(buffer []byte, entries []*entry, hasLocations bool) []byte {
	buffer = codec.AppendIntegers(buffer, uint64(len(entries)))
	for _, e := range entries {
		buffer = appendEntry(buffer, e, hasLocations)
	}
	return buffer
}

func readEntryList(d *codec.Decoder, hasLocations bool) []*entry {
	var entries []*entry
	for count := d.ReadCount(minEncodedEntryBytes); count > 0 && d.Err == nil; count-- {
		entries = append(entries, readEntry(d, hasLocations))
	}
	return entries
}
