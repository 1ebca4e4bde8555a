package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/reactor"
)

// stallFirstStripe puts a proxy before the server. It stops reading the first connection inside its first chunk,
// until resume is called. Its small receive buffer leaves the rest of that chunk unacknowledged.
func (f *fixture) stallFirstStripe(t *testing.T) (resume func()) {
	t.Helper()
	const forwardedBytes, receiveBufferBytes = crossRegionChunkBytes / 4, 16 << 10
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, receiveBufferBytes)
		})
		return errors.Join(controlErr, err)
	}}
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	serverAddress, resumed := f.destination.Address, make(chan struct{})
	f.destination.Address, resume = listener.Addr().String(), sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(func() {
		resume()
		listener.Close()
	})
	forward := func(client net.Conn, shouldStall bool) {
		defer client.Close()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		if shouldStall {
			_, _ = io.CopyN(server, client, forwardedBytes)
			<-resumed
		}
		_, _ = io.Copy(server, client)
	}
	go func() {
		for isFirst := true; ; isFirst = false {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(client, isFirst)
		}
	}()
	return resume
}

func TestStalledStripeDoesNotDelaySession(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("usesTLS=%t", usesTLS), func(t *testing.T) {
			f := createFixture(t, fixtureOptions{isCrossRegion: true, usesTLS: usesTLS})
			resume := f.stallFirstStripe(t)
			sender, receiver := f.openSession(4), receiveValue(t, f.accepted)
			// No message follows this one, so only its missing acknowledgement can open the other stripes.
			message := [][]byte{createBlocks(crossRegionChunkBytes, 100)}
			sender.SendMessage(message)
			expectMessages(t, receiver, message)
			expectMessages(t, receiver, sendRandomMessages(sender.Session, 1))
			if resentBytes := f.client.GetStatistics().ResentBytes; resentBytes < crossRegionChunkBytes {
				t.Errorf("resentBytes=%d, expected at least %d", resentBytes, crossRegionChunkBytes)
			}

			resume()
			expectMessages(t, receiver, sendRandomMessages(sender.Session, 2))
			waitUntil(t, "every chunk is acknowledged and released", func() bool {
				sender.mutex.Lock()
				defer sender.mutex.Unlock()
				return !sender.isPolling && len(sender.lateChunks) == 0 && sender.countTimelyStripes() == 4
			})
			if len(receiver.messages) > 0 || len(receiver.causes) > 0 {
				t.Errorf("the duplicates caused %d deliveries and %d closes, expected none", len(receiver.messages), len(receiver.causes))
			}
		})
	}
}

func TestOnlyFirstCopyOfChunkIsTaken(t *testing.T) {
	firstPayload := createBlocks(crossRegionChunkBytes, 50)
	encodeCopy := func(chunkIndex int, payload []byte) []byte {
		return encodeChunk(chunkHeader{messageBytes: crossRegionChunkBytes + 1, chunkIndex: chunkIndex}, payload)
	}
	stream := bytes.Join([][]byte{
		encodeCopy(1, []byte{1}), encodeCopy(1, []byte{2}), encodeCopy(0, firstPayload), encodeCopy(1, []byte{3}),
		encodeChunk(chunkHeader{messageNumber: 1, messageBytes: 1}, []byte{4}),
	}, nil)
	handler := newEndpoint()
	r := &receiver{handler: handler}
	r.initializeReceiver(hello{isCrossRegion: true})
	if err := r.readChunks(bytes.NewReader(stream), &reactor.Fiber{}, func(chunkHeader) {}); !errors.Is(err, io.EOF) {
		t.Fatalf("readChunks returned %v, expected EOF", err)
	}
	expectMessages(t, handler, [][]byte{append(firstPayload, 1), {4}})
}
