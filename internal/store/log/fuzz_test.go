package log

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

func FuzzDecodeFrame(f *testing.F) {
	header := make([]byte, codec.BlockSizeBytes)
	(&Frame{nonce: 1, endsCommit: true, blockCount: 2, summary: []byte{1, 1, 5, 9, 2}, payload: []byte("payload")}).encodeHeader(header)
	f.Add(header[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		data = bytes.Clone(data)
		if len(data) >= 8 { // A valid checksum lets the fuzzer reach the other fields.
			headerBytes := max(4, min(len(data), int(codec.ByteOrder.Uint32(data[4:]))))
			codec.ByteOrder.PutUint32(data, codec.ComputeChecksum(data[4:headerBytes]))
		}
		decoded, err := decodeFrame(data)
		if err != nil {
			return
		}
		if blocks, err := decoded.AppendStoredBlocks(nil, 0); err == nil && uint64(len(blocks)) != decoded.blockCount {
			t.Fatalf("summary has %d blocks, expected %d", len(blocks), decoded.blockCount)
		}
		encoded := make([]byte, decoded.getHeaderBytes())
		decoded.encodeHeader(encoded)
		if again, err := decodeFrame(encoded); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Fatalf("frame %+v became %+v, %v", decoded, again, err)
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	f.Add([]byte{1, 3, 7, 1, 5, 9, 2, 7, 1, 20, 10, 1, 5, 1, 7, 1, 0, 11, 1})
	f.Fuzz(func(t *testing.T, summary []byte) {
		const segmentBlockCount = 256
		blocks, err := decodeSummary(nil, summary, 1, segmentBlockCount)
		previous := segment.MakeLocation(1, 0)
		for index := 0; index < len(blocks) && err == nil; index++ {
			if blocks[index].Location <= previous || blocks[index].Location >= segment.MakeLocation(1, segmentBlockCount*codec.BlockSizeBytes) {
				t.Fatalf("block %d has location=%#x after %#x", index, blocks[index].Location, previous)
			}
			previous = blocks[index].Location
		}
	})
}
