package store

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// All formats are little-endian. "Integer" means an unsigned varint. formatVersion covers them all.
var byteOrder = binary.LittleEndian

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendIntegerList[T ~uint32 | ~uint64](buffer []byte, values []T) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func appendByteString(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func convertToInteger(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads values from data. It accepts only the shortest encoding of an integer.
// After the first error, every read returns zero.
type decoder struct {
	data []byte
	err  error
}

// requireCondition records that the field with the given name is invalid unless isValid.
func (d *decoder) requireCondition(isValid bool, field string) {
	if !isValid && d.err == nil {
		d.data, d.err = nil, fmt.Errorf("%w: invalid %s", ErrInconsistent, field)
	}
}

func (d *decoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.data)
	if d.requireCondition(length == 1 || length > 1 && d.data[length-1] != 0, "integer"); d.err != nil {
		return 0
	}
	d.data = d.data[length:]
	return value
}

// readCount reads the length of a list, which the remaining data must be able to hold.
func (d *decoder) readCount(minItemBytes int) int {
	count := d.readInteger()
	if d.requireCondition(count <= uint64(len(d.data)/minItemBytes), "list length"); d.err != nil {
		return 0
	}
	return int(count)
}

func (d *decoder) readChecksum() uint32 {
	if d.requireCondition(len(d.data) >= 4, "checksum"); d.err != nil {
		return 0
	}
	value := byteOrder.Uint32(d.data)
	d.data = d.data[4:]
	return value
}

func (d *decoder) readByteString() []byte {
	length := d.readCount(1)
	if length == 0 {
		return nil
	}
	value := slices.Clone(d.data[:length])
	d.data = d.data[length:]
	return value
}

func readIntegerList[T ~uint32 | ~uint64](d *decoder) []T {
	var values []T
	for range d.readCount(1) {
		values = append(values, T(d.readInteger()))
	}
	return values
}

func roundUp(value, multiple uint64) uint64 { return divideRoundingUp(value, multiple) * multiple }

func divideRoundingUp(value, divisor uint64) uint64 { return (value + divisor - 1) / divisor }
