package store

import (
	"encoding/binary"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	// blockIndexBits holds the index of a block in the largest segment.
	blockIndexBits = 18
)

// appendLeafBody encodes each version relative to the one before it, or to zeros:
//
//	data:       2*blockDifference   sequenceDifference slotDifference checksum(4)
//	zeroed run: 2*blockDifference+1 sequenceDifference blockCount
//
// All but the checksum are integers. The differences of sequences and slots are signed, in zigzag
// encoding. A slot is the segment number, shifted by blockIndexBits, plus the block's index in it.
func appendLeafBody(buffer []byte, versions []indexVersion) []byte {
	var block, sequence, slot uint64
	for index := range versions {
		version := &versions[index]
		buffer = binary.AppendUvarint(buffer, 2*(version.block-block)+codec.ConvertToInteger(!version.hasData()))
		buffer = binary.AppendVarint(buffer, int64(uint64(version.sequence)-sequence))
		block, sequence = version.block, uint64(version.sequence)
		if !version.hasData() {
			buffer = binary.AppendUvarint(buffer, version.getEnd()-block)
			continue
		}
		address := segment.Location(version.address)
		nextSlot := uint64(address.GetSegmentNumber())<<blockIndexBits | address.GetOffset()/BlockSizeBytes
		buffer = codec.ByteOrder.AppendUint32(binary.AppendVarint(buffer, int64(nextSlot-slot)), version.checksum)
		slot = nextSlot
	}
	return buffer
}

func decodeLeafBody(body []byte) ([]indexVersion, error) {
	var stackVersions [2 * defaultNodeEntryCount]indexVersion
	d, versions := codec.Decoder{Data: body}, stackVersions[:0]
	var block, sequence, slot uint64
	for len(d.Data) > 0 {
		first := d.ReadInteger()
		block += first / 2
		sequence += readDifference(&d)
		d.RequireCondition(block < maxBlockCount, "block")
		if first%2 == 1 {
			blockCount := d.ReadInteger()
			d.RequireCondition(blockCount > 0 && blockCount <= maxBlockCount-block, "zeroed run")
			versions = append(versions, makeZeroRun(block, block+blockCount, Sequence(sequence)))
			continue
		}
		slot += readDifference(&d)
		d.RequireCondition(slot>>blockIndexBits <= segment.MaxCount, "segment number")
		address := segment.MakeLocation(uint32(slot>>blockIndexBits), slot%(1<<blockIndexBits)*BlockSizeBytes)
		versions = append(versions, indexVersion{block, Sequence(sequence), uint64(address), d.ReadChecksum()})
	}
	return append(make([]indexVersion, 0, len(versions)+leafSpareCount), versions...), d.Err
}

// readDifference reads a signed integer in zigzag encoding, modulo 2^64.
func readDifference(d *codec.Decoder) uint64 {
	value := d.ReadInteger()
	return value>>1 ^ -(value & 1)
}
