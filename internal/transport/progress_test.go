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

// TLS returns no byte of an incomplete record, which takes 250 ms at 64 KB/s.
func TestIncompleteTLSRecordCountsAsReceived(t *testing.T) {
	const idleTime = 200 * time.Millisecond
	f := createFixture(t, fixtureOptions{usesTLS: true, isCrossRegion: true})
	opened := f.openSession(1)
	messages := sendRandomMessages(opened.Session, 1)
	accepted := receiveValue(t, f.accepted)
	expectMessages(t, accepted, messages)
	waitUntil(t, "the session is idle", func() bool { return !accepted.HasReceivedWithin(idleTime) })
	socket := socketio.GetSocket(opened.listConnections()[0])
	startTime := time.Now()
	_, err := socket.Write([]byte{23, 3, 3, 0x40, 0, 0}) // The header of a record of 16 KiB, and its first byte.
	requireSuccess(t, err)
	waitUntil(t, "the record's first byte counts", func() bool { return accepted.HasReceivedWithin(time.Since(startTime) + idleTime/4) })
}

func TestRoundTripIsThatOfTCP(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true})
	opened := f.openSession(1)
	messages := sendRandomMessages(opened.Session, 1)
	expectMessages(t, receiveValue(t, f.accepted), messages)
	if roundTrip := opened.GetRoundTrip(); roundTrip <= 0 || roundTrip > testTimeout {
		t.Errorf("roundTrip=%s, expected that of the loopback interface", roundTrip)
	}
}
