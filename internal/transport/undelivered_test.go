package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/socketio"
)

// The first chunk is missing, the second is complete, and a stripe has ended inside the third.
func TestUndeliveredPagesAreThoseThatHaveWhollyArrived(t *testing.T) {
	const prefixBytes, chunkBytes, partialBytes = 100, crossRegionChunkBytes, 3 * pool.PageBytes
	message := make([]byte, prefixBytes+3*chunkBytes)
	_, _ = rand.Read(message)
	s := &Session{receiver: receiver{handler: newEndpoint()}}
	s.receiver.initializeReceiver(hello{isCrossRegion: true})
	for chunkIndex, byteCount := range map[int]int{1: chunkBytes, 2: partialBytes} {
		header := chunkHeader{messageBytes: len(message), chunkIndex: chunkIndex}
		stripe := encodeChunk(header, message[chunkIndex*chunkBytes:][:chunkBytes])[:headerBytes+byteCount]
		err := s.receiver.readChunks(bytes.NewReader(stripe), &socketio.Handler{}, func(chunkHeader) {})
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("readChunks returned %v, expected the end of the input", err)
		}
	}
	expected := slices.Concat(
		message[chunkBytes+prefixBytes:][:chunkBytes-pool.PageBytes], message[2*chunkBytes+prefixBytes:][:partialBytes-pool.PageBytes])
	for _, state := range []string{"open", "closed"} {
		if actual := slices.Concat(s.ListUndeliveredPages()...); !bytes.Equal(actual, expected) {
			t.Errorf("the %s session's pages have %d bytes, and differ from the expected %d", state, len(actual), len(expected))
		}
		s.receiver.closeReceiver()
	}
}
