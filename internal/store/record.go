package store

import (
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/receipt"
)

type (
	// Epoch is one group's ownership number; each recovery increments it.
	Epoch uint64
	// Position counts the mutations of a store. It increases across restarts.
	Position uint64
)

// RecordKind is the operation that a Record logs.
type RecordKind uint8

const (
	// KindWrite stores Data in every block that [Offset, Offset+Length) touches.
	KindWrite RecordKind = iota + 1
	// KindZero zeroes every block that [Offset, Offset+Length) covers whole. Data holds
	// the new content of the at most two blocks that it covers in part, in block order.
	KindZero
	// KindMarker takes a sequence and changes no block. The store does not interpret Offset.
	KindMarker
	// KindZeroRedundant is a KindZero of a range that already reads as zeros. It changes no block.
	KindZeroRedundant
	// KindZeroHead is KindZero, but zeroes its first block whole, since the rest of that is zeros.
	// Data omits that block.
	KindZeroHead
	// KindZeroTail is the same for the last block.
	KindZeroTail
	// KindZeroEdges is the same for both, so it has no Data.
	KindZeroEdges
	// MaxRecordKind is the highest valid kind. The last five have an EdgeUnchanged, and come from GetZeroingKind.
	MaxRecordKind = KindZeroEdges + 5
)

// EdgeEffect is what a zeroing does to its first or last block, if it covers that in part.
type EdgeEffect uint8

const (
	// EdgeStored means that Data holds the block.
	EdgeStored EdgeEffect = iota
	// EdgeZeroed zeroes the whole block.
	EdgeZeroed
	// EdgeUnchanged creates no version of the block, whose covered bytes are already zeros.
	EdgeUnchanged
)

type edgeEffects struct{ head, tail EdgeEffect }

// zeroingEdges is indexed by kind, and is part of the store's and the peers' formats.
var zeroingEdges = [math.MaxUint8 + 1]edgeEffects{
	KindZeroHead:  {EdgeZeroed, EdgeStored},
	KindZeroTail:  {EdgeStored, EdgeZeroed},
	KindZeroEdges: {EdgeZeroed, EdgeZeroed},
	{EdgeUnchanged, EdgeStored},
	{EdgeUnchanged, EdgeZeroed},
	{EdgeUnchanged, EdgeUnchanged},
	{EdgeStored, EdgeUnchanged},
	{EdgeZeroed, EdgeUnchanged},
}

// GetZeroingKind requires that head equals tail if the record touches only one block.
func GetZeroingKind(head, tail EdgeEffect) RecordKind {
	return KindZero + RecordKind(slices.Index(zeroingEdges[KindZero:], edgeEffects{head, tail}))
}

// Record is one entry of a group's log. It is immutable once appended.
type Record struct {
	Sequence Sequence
	Epoch    Epoch
	Kind     RecordKind
	Volume   VolumeID
	// Offset and Length are the byte range of the client's request.
	Offset, Length uint64
	// UnixNanoseconds is the owner's wall-clock time. It is reported and decides nothing.
	UnixNanoseconds int64
	// Origin identifies the write if its client may resend it.
	Origin receipt.Origin
	// Data holds whole blocks, and Checksums the CRC-32C of each.
	Data      []byte
	Checksums []uint32
	// Buffer keeps Data and Checksums valid while it is referenced. If it is nil, they always are.
	Buffer *pool.Buffer
}

// RetainRecord returns a copy of r that shares its data, and has its own reference to Buffer.
func (r *Record) RetainRecord() Record {
	r.Buffer.RetainBuffer()
	return *r
}

// DetachRecord returns a copy of r whose data stays valid, because the buffer is never recycled.
func (r *Record) DetachRecord() *Record {
	detached := r.RetainRecord()
	detached.Buffer = nil
	return &detached
}

// Version is the content of BlockCount consecutive blocks as written at Sequence.
type Version struct {
	Volume     VolumeID
	Block      uint64
	BlockCount uint64
	Sequence   Sequence
	// Data and Checksums are nil if the blocks were zeroed.
	Data      []byte
	Checksums []uint32
}

// Range is the sequences (Start, End]. It is empty if Start equals End.
type Range struct{ Start, End Sequence }

// AppendVersions appends the at most three versions that r creates, in block order.
// They share r's Data and Checksums.
func (r *Record) AppendVersions(versions []Version) []Version {
	layout := computeLayout(r.Kind, r.Offset, r.Length)
	appendData := func(block, dataIndex, blockCount uint64) {
		versions = append(versions, Version{
			Volume: r.Volume, Block: block, BlockCount: blockCount, Sequence: r.Sequence,
			Data:      r.Data[dataIndex*BlockSizeBytes : (dataIndex+blockCount)*BlockSizeBytes],
			Checksums: r.Checksums[dataIndex : dataIndex+blockCount],
		})
	}
	headCount := layout.zeroStart - layout.start
	if headCount > 0 {
		appendData(layout.start, 0, headCount)
	}
	if zeroCount := layout.zeroEnd - layout.zeroStart; zeroCount > 0 {
		versions = append(versions, Version{Volume: r.Volume, Block: layout.zeroStart, BlockCount: zeroCount, Sequence: r.Sequence})
	}
	if layout.zeroEnd < layout.end {
		appendData(layout.zeroEnd, headCount, layout.end-layout.zeroEnd)
	}
	return versions
}

// GetZeroedBlocks returns the blocks that r leaves without data. The range can be empty.
func (r *Record) GetZeroedBlocks() BlockRange {
	layout := computeLayout(r.Kind, r.Offset, r.Length)
	return BlockRange{Start: layout.zeroStart, End: layout.zeroEnd}
}

// HasZeroedBlocks reports whether GetZeroedBlocks is not empty.
func (r *Record) HasZeroedBlocks() bool {
	blocks := r.GetZeroedBlocks()
	return blocks.Start < blocks.End
}

// CountDataBlocks returns the number of blocks that Data must hold, given Kind, Offset and Length.
func (r *Record) CountDataBlocks() uint64 {
	return computeLayout(r.Kind, r.Offset, r.Length).countDataBlocks()
}

// ComputeBlockChecksums returns the CRC-32C of each block of data.
func ComputeBlockChecksums(data []byte) []uint32 {
	return AppendBlockChecksums(make([]uint32, 0, len(data)/BlockSizeBytes), data)
}

// AppendBlockChecksums appends the CRC-32C of each block of data.
func AppendBlockChecksums(checksums []uint32, data []byte) []uint32 {
	checksums = slices.Grow(checksums, len(data)/BlockSizeBytes)
	for index := range len(data) / BlockSizeBytes {
		checksums = append(checksums, ComputeChecksum(getBlockData(data, index)))
	}
	return checksums
}
