package history

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"math/bits"
)

// SectorBytes is the unit in which payloads describe themselves.
const SectorBytes = 512

// Sector layout, little-endian: volumeKey(8) runID(8) writeID(8) offset(8), then 256 pseudorandom
// bytes derived from those fields, then 224 constant bytes. Half of each sector is therefore
// incompressible, and no two sectors are equal.
//
// An incompressible sector has pseudorandom bytes up to its end, and the first 32 of them are also
// XORed into its header.
const (
	sectorHeaderBytes = 32
	sectorRandomEnd   = sectorHeaderBytes + 256
)

// Content identifies what a sector holds: a write ID, or one of the constants below.
type Content uint32

// The contents that are not a write of this run.
const (
	ContentZero Content = 0
	// ContentEarlierRun is a valid payload for this volume and offset with another run ID.
	ContentEarlierRun Content = 1
	// ContentCorrupt is anything else, including a payload of another volume or offset.
	ContentCorrupt Content = 2
	// FirstWriteID is the lowest write ID.
	FirstWriteID Content = 3
)

// String describes the content for an error message.
func (c Content) String() string {
	switch c {
	case ContentZero:
		return "zeros"
	case ContentEarlierRun:
		return "data of an earlier run"
	case ContentCorrupt:
		return "corrupt data"
	default:
		return fmt.Sprintf("writeID=%d", uint32(c))
	}
}

var (
	zeroSector      [SectorBytes]byte
	sectorFiller    = bytes.Repeat([]byte("epochvol payload"), (SectorBytes-sectorRandomEnd)/16)
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// Payloads generates and decodes the data of one volume in one run.
type Payloads struct {
	volumeKey, runID uint64
	isIncompressible bool
}

// NewPayloads returns the payloads of volume in the run that runID identifies.
func NewPayloads(runID uint64, volume *Volume) Payloads {
	hash := fnv.New64a()
	hash.Write([]byte(volume.Name + "\x00" + volume.ID))
	return Payloads{volumeKey: hash.Sum64(), runID: runID}
}

// WithIncompressibleSectors returns p with the layout that isIncompressible selects. Each layout decodes both.
func (p Payloads) WithIncompressibleSectors(isIncompressible bool) Payloads {
	p.isIncompressible = isIncompressible
	return p
}

// FillBuffer writes the payload of writeID at offset into data, whose length is a multiple of SectorBytes.
func (p Payloads) FillBuffer(data []byte, writeID Content, offset uint64) {
	for ; len(data) > 0; data, offset = data[SectorBytes:], offset+SectorBytes {
		p.fillSector((*[SectorBytes]byte)(data), uint64(writeID), offset)
	}
}

func (p Payloads) fillSector(sector *[SectorBytes]byte, writeID, offset uint64) {
	binary.LittleEndian.PutUint64(sector[0:], p.volumeKey)
	binary.LittleEndian.PutUint64(sector[8:], p.runID)
	binary.LittleEndian.PutUint64(sector[16:], writeID)
	binary.LittleEndian.PutUint64(sector[24:], offset)
	state := mixBits(mixBits(p.volumeKey^p.runID^writeID) ^ offset)
	randomEnd := sectorRandomEnd
	if p.isIncompressible {
		randomEnd = SectorBytes
	}
	for index := sectorHeaderBytes; index < randomEnd; index += 8 {
		state += 0xa0761d6478bd642f
		binary.LittleEndian.PutUint64(sector[index:index+8], mixBits(state))
	}
	copy(sector[randomEnd:], sectorFiller)
	if p.isIncompressible {
		toggleHeaderMask(sector[:sectorHeaderBytes], sector)
	}
}

// toggleHeaderMask writes the header of sector, XORed with the bytes that follow it, to destination.
func toggleHeaderMask(destination []byte, sector *[SectorBytes]byte) {
	subtle.XORBytes(destination, sector[:sectorHeaderBytes], sector[sectorHeaderBytes:2*sectorHeaderBytes])
}

// mixBits is the output function of the wyrand generator.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}

// AppendRuns verifies every byte of data, which was read at offset, and appends its contents to runs.
func (p Payloads) AppendRuns(runs []Run, data []byte, offset uint64) []Run {
	for ; len(data) >= SectorBytes; data, offset = data[SectorBytes:], offset+SectorBytes {
		content := p.decodeSector((*[SectorBytes]byte)(data), offset)
		if last := len(runs) - 1; last >= 0 && runs[last].Content == content {
			runs[last].SectorCount++
		} else {
			runs = append(runs, Run{Content: content, SectorCount: 1})
		}
	}
	return runs
}

func (p Payloads) decodeSector(sector *[SectorBytes]byte, offset uint64) Content {
	if *sector == zeroSector {
		return ContentZero
	}
	header := [sectorHeaderBytes]byte(sector[:])
	writer := Payloads{volumeKey: p.volumeKey, isIncompressible: binary.LittleEndian.Uint64(header[:]) != p.volumeKey}
	if writer.isIncompressible {
		toggleHeaderMask(header[:], sector)
	}
	writer.runID = binary.LittleEndian.Uint64(header[8:])
	writeID := Content(binary.LittleEndian.Uint32(header[16:]))
	var expected [SectorBytes]byte
	writer.fillSector(&expected, uint64(writeID), offset)
	switch {
	case *sector != expected || writeID < FirstWriteID:
		return ContentCorrupt
	case writer.runID != p.runID:
		return ContentEarlierRun
	default:
		return writeID
	}
}

// ComputeChecksum returns the CRC-32C of the payload of writeID at offset.
func (p Payloads) ComputeChecksum(writeID Content, offset uint64, length uint32) uint32 {
	var checksum uint32
	var sector [SectorBytes]byte
	for end := offset + uint64(length); offset < end; offset += SectorBytes {
		p.fillSector(&sector, uint64(writeID), offset)
		checksum = crc32.Update(checksum, castagnoliTable, sector[:])
	}
	return checksum
}
