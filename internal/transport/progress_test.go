package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/epochvol/epochvol/internal/socketio"
)

func TestPartialBytesCountEachChunkOnceUntilItsDelivery(t *testing.T) {
	s := &Session{receiver: receiver{handler: newEndpoint()}}
	s.receiver.initializeReceiver(hello{isCrossRegion: true})
	for _, step := range []struct{ chunkIndex, expectedChunkCount int }{{2, 1}, {2, 1}, {0, 2}, {1, 0}} {
		header := chunkHeader{messageBytes: 3 * crossRegionChunkBytes, chunkIndex: step.chunkIndex}
		stripe := bytes.NewReader(encodeChunk(header, make([]byte, crossRegionChunkBytes)))
		if err := s.receiver.readChunks(stripe, &socketio.Handler{}, func(chunkHeader) {}); !errors.Is(err, io.EOF) {
			t.Fatalf("readChunks returned %v, expected EOF", err)
		}
		if actual := s.GetPartialBytes(); actual != step.expectedChunkCount*crossRegionChunkBytes {
			t.Fatalf("%+v: partialBytes=%d", step, actual)
		}
	}
}
