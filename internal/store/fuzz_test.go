package store

import (
	"bytes"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

func createFuzzStore(f *testing.F) *history {
	h := newBusyHistory(1)
	h.store = openStore(f, h.options)
	for range 200 {
		requireNoError(f, h.runStep())
	}
	return h
}

func FuzzDecodeMutations(f *testing.F) {
	h := createFuzzStore(f)
	for range 200 {
		o := h.model.generateOperation(h.random)
		o.mutateStore(h.store)
		h.model.applyOperation(o)
		if commitStore(f, h.store); len(h.store.log.payload) < 200 {
			f.Add(bytes.Clone(h.store.log.payload), uint8(h.store.committedBatches[len(h.store.committedBatches)-1].mutations[0].getSizeBytes()/BlockSizeBytes))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte, blockCount uint8) {
		encodeAgain := func(payload []byte) (encoded []byte, err error) {
			mutations, err := decodeMutations(payload, make([]segment.Location, blockCount))
			for index := 0; index < len(mutations) && err == nil; index++ {
				encoded = appendMutation(encoded, &mutations[index])
			}
			return encoded, err
		}
		checkStableEncoding(t, payload, encodeAgain)
	})
}

// checkStableEncoding checks that what is decoded once survives another round trip unchanged.
func checkStableEncoding(t *testing.T, data []byte, encodeAgain func([]byte) ([]byte, error)) {
	first, err := encodeAgain(data)
	if err != nil {
		return
	}
	if second, err := encodeAgain(first); err != nil || !bytes.Equal(first, second) {
		t.Fatalf("encoding %x became %x, %v", first, second, err)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	s := createFuzzStore(f).store
	for _, group := range s.ListGroups() {
		s.SetMetadata(group, []byte("metadata"))
	}
	f.Add(reopenStore(f, s).captureManifest().encodeManifest())
	f.Fuzz(func(t *testing.T, data []byte) {
		checkStableEncoding(t, data, func(data []byte) ([]byte, error) {
			decoded, err := decodeManifest(data)
			if err != nil {
				return nil, err
			}
			return decoded.encodeManifest(), nil
		})
	})
}

func FuzzDecodeSuperblock(f *testing.F) {
	f.Add(superblock{version: formatVersion, generation: 1, nonce: 2, segmentBytes: minSegmentBytes}.encodeSlot()[:64])
	f.Fuzz(func(t *testing.T, fields []byte) {
		file := (*[superblockFileBytes]byte)(vfs.AllocateBuffer(superblockFileBytes))
		copy(file[:64], fields)
		codec.ByteOrder.PutUint32(file[:], ComputeChecksum(file[4:BlockSizeBytes]))
		if decoded, err := decodeSuperblock(file); err == nil && decoded.generation != 0 && !bytes.Equal(decoded.encodeSlot(), file[:BlockSizeBytes]) {
			t.Fatalf("superblock %+v changed in a round trip", decoded)
		}
	})
}
