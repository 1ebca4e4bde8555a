// Package codec has the integer encoding and the checksum that all formats of the store share.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
)

// ByteOrder is that of all formats. In their descriptions, "integer" means an unsigned varint.
var ByteOrder = binary.LittleEndian

// AppendIntegers appends each value as an integer.
func AppendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendIntegerList appends the number of values, and then the values.
func AppendIntegerList[T ~uint32 | ~uint64](buffer []byte, values []T) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

// AppendByteString appends the length of value, and then value.
func AppendByteString(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// ConvertToInteger returns 1 for true and 0 for false.
func ConvertToInteger(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// DecodeInteger is binary.Uvarint. It decodes up to 8 bytes without a branch that depends on the length.
func DecodeInteger(data []byte) (value uint64, length int) {
	const continuationBits = 0x8080808080808080
	if len(data) < 8 || ByteOrder.Uint64(data)&continuationBits == continuationBits {
		return binary.Uvarint(data)
	}
	value = ByteOrder.Uint64(data)
	endBits := ^value & continuationBits
	value &= (endBits - 1) ^ endBits
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	return value&0x0fffffff | value>>32<<28, bits.TrailingZeros64(endBits)/8 + 1
}

// Decoder reads values from data. It accepts only the shortest encoding of an integer.
// After the first error, every read returns zero.
type Decoder struct {
	Data []byte
	Err  error
}

// RequireCondition records that the field with the given name is invalid unless isValid.
func (d *Decoder) RequireCondition(isValid bool, field string) {
	if !isValid && d.Err == nil {
		d.Data, d.Err = nil, fmt.Errorf("%w: invalid %s", ErrInconsistent, field)
	}
}

func (d *Decoder) ReadInteger() uint64 {
	value, length := DecodeInteger(d.Data)
	if length <= 0 || d.Data[length-1] == 0 && length > 1 || d.Err != nil {
		d.RequireCondition(false, "integer")
		return 0
	}
	d.Data = d.Data[length:]
	return value
}

// ReadCount reads the length of a list, which the remaining data must be able to hold.
func (d *Decoder) ReadCount(minItemBytes int) int {
	count := d.ReadInteger()
	if d.RequireCondition(count <= uint64(len(d.Data)/minItemBytes), "list length"); d.Err != nil {
		return 0
	}
	return int(count)
}

func (d *Decoder) ReadChecksum() uint32 {
	if d.RequireCondition(len(d.Data) >= 4, "checksum"); d.Err != nil {
		return 0
	}
	value := ByteOrder.Uint32(d.Data)
	d.Data = d.Data[4:]
	return value
}

func (d *Decoder) ReadByteString() []byte {
	length := d.ReadCount(1)
	if length == 0 {
		return nil
	}
	value := slices.Clone(d.Data[:length])
	d.Data = d.Data[length:]
	return value
}

// ReadIntegerList reverses AppendIntegerList.
func ReadIntegerList[T ~uint32 | ~uint64](d *Decoder) []T {
	var values []T
	for range d.ReadCount(1) {
		values = append(values, T(d.ReadInteger()))
	}
	return values
}

// RoundUp returns the least multiple of multiple that is at least value.
func RoundUp(value, multiple uint64) uint64 { return DivideRoundingUp(value, multiple) * multiple }

// DivideRoundingUp returns the ceiling of value / divisor.
func DivideRoundingUp(value, divisor uint64) uint64 { return (value + divisor - 1) / divisor }

// BlockSizeBytes is the unit of storage, of checksums and of the index.
const BlockSizeBytes = 4096

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

const cacheLineBytes = 64

// ComputeUncachedChecksum is ComputeChecksum for a block that the disk has just delivered. The CRC's
// three dependent streams would take its cache misses almost one at a time, whereas independent loads overlap.
func ComputeUncachedChecksum(block []byte) uint32 {
	loadCacheLines(block)
	return ComputeChecksum(block)
}

// loadCacheLines returns a sum only so that the compiler keeps the loads.
//
//go:noinline
func loadCacheLines(data []byte) (sum byte) {
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	return sum
}

// ErrInconsistent reports that data with valid checksums violates an invariant or names a missing
// file. The cause is a bug or a change to the directory, and not the disk.
var ErrInconsistent = errors.New("store is inconsistent")
