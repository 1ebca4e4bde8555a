package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func listTestValues() (values []uint64) {
	random := rand.New(rand.NewPCG(1, 1))
	for shift := range 65 {
		values = append(values, 1<<shift-1, 1<<shift)
		for range 100 {
			values = append(values, random.Uint64()>>shift)
		}
	}
	return values
}

func TestDecoderReadsIntegersOfEachLength(t *testing.T) {
	for _, value := range listTestValues() {
		encoded := binary.AppendUvarint(nil, value)
		for spareBytes := range 12 {
			d := Decoder{Data: slices.Concat(encoded, bytes.Repeat([]byte{0xff}, spareBytes))}
			if actual := d.ReadInteger(); actual != value || len(d.Data) != spareBytes || d.Err != nil {
				t.Fatalf("%x with spareBytes=%d gave value=%d remainingBytes=%d err=%v", encoded, spareBytes, actual, len(d.Data), d.Err)
			}
		}
	}
}

func TestDecoderRefusesInvalidInteger(t *testing.T) {
	for _, data := range [][]byte{nil, {0x80}, {0x80, 0}, {0x81, 0, 1, 1, 1, 1, 1, 1}, bytes.Repeat([]byte{0xff}, 11)} {
		d := Decoder{Data: data}
		if value := d.ReadInteger(); value != 0 || d.Err == nil || d.ReadInteger() != 0 {
			t.Errorf("data=%x gave value=%d err=%v, expected 0 and an error", data, value, d.Err)
		}
	}
}
