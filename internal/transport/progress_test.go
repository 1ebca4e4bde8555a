package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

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

func TestIncompleteChunkCountsAsReceived(t *testing.T) {
	s := &Session{receiver: receiver{handler: newEndpoint()}}
	s.receiver.initializeReceiver(hello{isCrossRegion: true})
	if s.HasReceivedWithin(time.Hour) {
		t.Fatal("HasReceivedWithin is true before the first byte")
	}
	chunk := encodeChunk(chunkHeader{messageBytes: crossRegionChunkBytes}, make([]byte, crossRegionChunkBytes))
	err := s.receiver.readChunks(bytes.NewReader(chunk[:len(chunk)/2]), &socketio.Handler{}, func(chunkHeader) {})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("readChunks returned %v, expected ErrUnexpectedEOF", err)
	}
	if !s.HasReceivedWithin(time.Hour) {
		t.Error("HasReceivedWithin(1h) is false after half of a chunk")
	}
	if time.Sleep(2 * time.Millisecond); s.HasReceivedWithin(time.Millisecond) {
		t.Error("HasReceivedWithin(1ms) is true 2 ms after the last byte")
	}
}
