package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
)

var errInvalidLeaf = fmt.Errorf("%w: invalid list of versions", codec.ErrInconsistent)

// leafPrefix is a zeroed run of no blocks. It distinguishes a leaf from one of format version 1,
// which is a single output of appendVersions.
const leafPrefix = "\x01\x00\x00"

// leafEncoder divides a leaf into sections, so that a lookup decodes only one of them. All versions
// of a block are in one section, which is encoded by appendVersions.
//
//	leafPrefix directoryBytes {blockDifference sectionBytes}... section...
//
// The directory has integers. blockDifference leads from a section's first block to the next one's,
// with 0 for the first block of the first section, and MaxBlockCount after the last section.
type leafEncoder struct {
	// directory lacks the entry of the last section, which starts at lastBlock and at lastIndex of sections.
	directory, sections []byte
	lastBlock           uint64
	lastIndex           int
}

func (e *leafEncoder) resetEncoder() {
	*e = leafEncoder{directory: e.directory[:0], sections: e.sections[:0]}
}

// endSection ends the last section, if there is one, before nextBlock.
func (e *leafEncoder) endSection(nextBlock uint64) {
	if len(e.sections) > 0 {
		e.directory = codec.AppendIntegers(e.directory, nextBlock-e.lastBlock, uint64(len(e.sections)-e.lastIndex))
		e.lastBlock, e.lastIndex = nextBlock, len(e.sections)
	}
}

func (e *leafEncoder) addEncodedSection(firstBlock uint64, body []byte) {
	e.endSection(firstBlock)
	e.sections = append(e.sections, body...)
}

// addVersions adds sections of sectionVersionCount. The last one takes a remainder of less than half of that.
func (e *leafEncoder) addVersions(versions []Version, sectionVersionCount int) {
	for len(versions) > 0 {
		count := len(versions)
		if count >= sectionVersionCount+sectionVersionCount/2 {
			count = roundUpToExtent(versions, sectionVersionCount)
		}
		e.endSection(versions[0].Block)
		e.sections, versions = appendVersions(e.sections, versions[:count]), versions[count:]
	}
}

// appendBody ends the leaf.
func (e *leafEncoder) appendBody(output []byte) []byte {
	e.endSection(MaxBlockCount)
	return append(codec.AppendByteString(append(output, leafPrefix...), e.directory), e.sections...)
}

// appendLeaf encodes a whole leaf.
func (e *leafEncoder) appendLeaf(output []byte, versions []Version, sectionVersionCount int) []byte {
	e.resetEncoder()
	e.addVersions(versions, sectionVersionCount)
	return e.appendBody(output)
}

// sectionReader reads the sections of a leaf in order.
type sectionReader struct {
	directory codec.Decoder
	sections  []byte
	nextBlock uint64
}

// leafSection has all versions of its blocks.
type leafSection struct {
	blocks Range
	body   []byte
}

// newSectionReader requires that body starts with leafPrefix.
func newSectionReader(body []byte) sectionReader {
	r := sectionReader{directory: codec.Decoder{Data: body[len(leafPrefix):]}}
	d := &r.directory
	directoryBytes := d.ReadCount(1)
	d.Data, r.sections = d.Data[:directoryBytes], d.Data[directoryBytes:]
	return r
}

func (r *sectionReader) hasNext() bool { return r.nextBlock < MaxBlockCount }

func (r *sectionReader) readSection() (section leafSection, err error) {
	section.blocks = Range{r.nextBlock, r.nextBlock + r.directory.ReadInteger()}
	sectionBytes := r.directory.ReadInteger()
	if r.directory.Err != nil || sectionBytes > uint64(len(r.sections)) {
		return section, errInvalidLeaf
	}
	section.body, r.sections, r.nextBlock = r.sections[:sectionBytes], r.sections[sectionBytes:], section.blocks.End
	return section, nil
}

// decodeLeaf appends the part in bounds of the versions of body.
func decodeLeaf(versions []Version, body []byte, bounds Range) ([]Version, error) {
	if !bytes.HasPrefix(body, []byte(leafPrefix)) {
		return decodeVersions(versions, body, bounds)
	}
	for sections := newSectionReader(body); sections.hasNext() && sections.nextBlock < bounds.End; {
		section, err := sections.readSection()
		if err == nil && section.blocks.End > bounds.Start {
			versions, err = decodeVersions(versions, section.body, bounds)
		}
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// appendVersions encodes each version relative to the one before it, or to zeros:
//
//	data:       2*blockDifference   sequenceDifference slotDifference checksum(4)
//	zeroed run: 2*blockDifference+1 sequenceDifference blockCount
//
// All but the checksum are integers. The differences of sequences and slots are signed, in zigzag
// encoding. A slot is the result of convertToSlot.
func appendVersions(output []byte, versions []Version) []byte {
	var block, sequence, slot uint64
	for index := range versions {
		version := &versions[index]
		output = binary.AppendUvarint(output, 2*(version.Block-block)+codec.ConvertToInteger(!version.HasData()))
		output = binary.AppendVarint(output, int64(uint64(version.Sequence)-sequence))
		block, sequence = version.Block, uint64(version.Sequence)
		if !version.HasData() {
			output = binary.AppendUvarint(output, version.GetEnd()-block)
			continue
		}
		nextSlot := convertToSlot(version.address)
		output = binary.AppendVarint(output, int64(nextSlot-slot))
		output = codec.ByteOrder.AppendUint32(output, version.checksum)
		slot = nextSlot
	}
	return output
}

// decodeVersions appends the part in bounds of the output of appendVersions. Every lookup runs it,
// so it does not use codec.Decoder.
func decodeVersions(versions []Version, body []byte, bounds Range) ([]Version, error) {
	var block, sequence, slot uint64
	for len(body) > 0 {
		var fields [3]uint64
		for index := range fields {
			if len(body) > 0 && body[0] < 0x80 { // Nearly every block difference has one byte.
				fields[index], body = uint64(body[0]), body[1:]
				continue
			}
			length := 0
			if fields[index], length = codec.DecodeInteger(body); length <= 0 {
				return nil, errInvalidLeaf
			}
			body = body[length:]
		}
		block += fields[0] / 2
		sequence += decodeDifference(fields[1])
		if block >= MaxBlockCount {
			return nil, errInvalidLeaf
		}
		if block >= bounds.End {
			break
		}
		if blockCount := fields[2]; fields[0]%2 == 1 {
			if blockCount == 0 || blockCount > MaxBlockCount-block {
				return nil, errInvalidLeaf
			}
			if block+blockCount > bounds.Start {
				run := MakeZeroRun(block, block+blockCount, log.Sequence(sequence))
				versions = append(versions, run.clipVersion(bounds))
			}
			continue
		}
		slot += decodeDifference(fields[2])
		if len(body) < 4 || !isValidSlot(slot) {
			return nil, errInvalidLeaf
		}
		if block >= bounds.Start {
			checksum := codec.ByteOrder.Uint32(body)
			versions = append(versions, Version{block, log.Sequence(sequence), convertToAddress(slot), checksum})
		}
		body = body[4:]
	}
	return versions, nil
}

// decodeDifference decodes a signed integer in zigzag encoding, modulo 2^64.
func decodeDifference(value uint64) uint64 { return value>>1 ^ -(value & 1) }
