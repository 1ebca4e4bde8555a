package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/socketio"
	"github.com/epochvol/epochvol/internal/wan"
)

// createBlocks returns 4 KiB blocks whose first randomPercent are random, and whose rest is zeros.
func createBlocks(byteCount, randomPercent int) []byte {
	data, source := make([]byte, byteCount), rand.NewChaCha8([32]byte{})
	for offset := 0; offset < byteCount; offset += 4096 {
		_, _ = source.Read(data[offset:min(offset+4096*randomPercent/100, byteCount)])
	}
	return data
}

// sendRandomMessages sends sizes around the chunk boundaries and random sizes, each split into random buffers
// and in a random encoding.
func sendRandomMessages(session *Session, seed uint64) (messages [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	data := append(createBlocks(2<<20, 50), createBlocks(2<<20, 100)...)
	sizes := []int{0, 1, crossRegionChunkBytes - 1, crossRegionChunkBytes, crossRegionChunkBytes + 1, sameRegionChunkBytes, 0, 3 << 20}
	for range 300 {
		sizes = append(sizes, random.IntN(1<<random.IntN(21)))
	}
	for _, size := range sizes {
		message := data[random.IntN(len(data)-size):][:size]
		var buffers [][]byte
		for rest := message; len(rest) > 0; {
			length := random.IntN(len(rest) + 1)
			buffers, rest = append(buffers, rest[:length]), rest[length:]
		}
		sendEncoded(session, buffers, pool.Encoding(random.IntN(len(encodingFlags))))
		messages = append(messages, message)
	}
	return messages
}

func expectMessages(t *testing.T, receiver *endpoint, messages [][]byte) {
	t.Helper()
	for index, expected := range messages {
		if actual := receiveValue(t, receiver.messages); !bytes.Equal(actual, expected) {
			t.Fatalf("message %d differs: received %d bytes, sent %d", index, len(actual), len(expected))
		}
	}
}

var slowLink = wan.Link{RoundTrip: 20 * time.Millisecond, LossPercent: 0.5, Bandwidth: 40 << 20}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	for name, options := range map[string]fixtureOptions{
		"plaintext":   {},
		"TLS":         {usesTLS: true},
		"compression": {isCrossRegion: true},
		"WAN":         {isCrossRegion: true, usesTLS: true, link: slowLink},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, options)
			opened := f.openSession(8)
			forward := sendRandomMessages(opened.Session, 1) // Before the session is connected.
			accepted := receiveValue(t, f.accepted)
			backward := sendRandomMessages(accepted.Session, 2)
			expectMessages(t, accepted, forward)
			expectMessages(t, opened, backward)
			opened.Close()
			if cause := receiveValue(t, opened.causes); !errors.Is(cause, ErrClosed) {
				t.Errorf("cause is %v, expected ErrClosed", cause)
			}
			if cause := receiveValue(t, accepted.causes); cause == nil || errors.Is(cause, ErrClosed) {
				t.Errorf("the peer's cause is %v, expected an error of the connection", cause)
			}
		})
	}
}

func TestLargestMessage(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true})
	opened, message := f.openSession(4), createBlocks(MaxMessageBytes, 1)
	opened.SendMessage([][]byte{message})
	expectMessages(t, receiveValue(t, f.accepted), [][]byte{message})
	opened.SendMessage([][]byte{message, {0}})
	if cause := receiveValue(t, opened.causes); !strings.Contains(cause.Error(), "exceeds") {
		t.Errorf("cause is %v, expected the size limit", cause)
	}
}

func TestFullQueueClosesSession(t *testing.T) {
	f := createFixture(t, fixtureOptions{onServerMessage: func(*Session, []byte) { <-t.Context().Done() }})
	opened, message := f.openSession(1), [][]byte{make([]byte, 1<<20)}
	for range 2 * maxQueuedBytes >> 20 {
		opened.SendMessage(message)
	}
	if cause := receiveValue(t, opened.causes); !errors.Is(cause, ErrQueueFull) {
		t.Errorf("cause is %v, expected ErrQueueFull", cause)
	}
}

func TestBacklogOfEitherSideOpensStripes(t *testing.T) {
	for _, isServerSending := range []bool{false, true} {
		f := createFixture(t, fixtureOptions{isCrossRegion: true, link: slowLink})
		sender, receiver, senderTransport := f.openSession(6), receiveValue(t, f.accepted), f.client
		if isServerSending {
			sender, receiver, senderTransport = receiver, sender, f.server
		}
		message := [][]byte{createBlocks(64<<10, 50)}
		for range 5 {
			sender.SendMessage(message)
			expectMessages(t, receiver, message)
		}
		if statistics := senderTransport.GetStatistics(); statistics.StripeCount != 1 {
			t.Fatalf("isServerSending=%t: %+v, expected one stripe without a backlog", isServerSending, statistics)
		}
		// Stripes beyond minStripeLimit need a rate that a busy machine may not reach within one backlog.
		waitUntil(t, fmt.Sprintf("6 stripes are open with isServerSending=%t", isServerSending), func() bool {
			for range 1000 {
				sender.SendMessage(message)
			}
			for range 1000 {
				expectMessages(t, receiver, message)
			}
			return senderTransport.GetStatistics().StripeCount == 6
		})
	}
}

func TestOneBacklogAtAHighRateOpensStripesInSeveralSteps(t *testing.T) {
	for _, isServerSending := range []bool{false, true} {
		f := createFixture(t, fixtureOptions{isCrossRegion: true, link: slowLink})
		sender, receiver := f.openSession(6), receiveValue(t, f.accepted)
		if isServerSending {
			sender, receiver = receiver, sender
		}
		sender.mutex.Lock()
		sender.sendRate, sender.sendRateTime = 1e18, time.Now() // A busy machine may not reach the rate by itself.
		sender.mutex.Unlock()
		message := [][]byte{createBlocks(64<<10, 50)}
		for range 1000 {
			sender.SendMessage(message)
		}
		for range 1000 {
			expectMessages(t, receiver, message)
		}
		if stripeCount := f.client.GetStatistics().StripeCount; stripeCount != 6 {
			t.Errorf("isServerSending=%t: stripeCount=%d, expected 6", isServerSending, stripeCount)
		}
	}
}

func TestPathThatIsTheLimitGetsFewStripes(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true, link: wan.Link{RoundTrip: 20 * time.Millisecond, Bandwidth: 4 << 20}})
	sender, receiver := f.openSession(MaxStripeCount), receiveValue(t, f.accepted)
	message := [][]byte{createBlocks(64<<10, 100)}
	for range 1000 {
		sender.SendMessage(message)
	}
	for range 100 {
		expectMessages(t, receiver, message)
	}
	if stripeCount := f.client.GetStatistics().StripeCount; stripeCount > minStripeLimit*stripeGrowthFactor {
		t.Errorf("stripeCount=%d, expected at most %d", stripeCount, minStripeLimit*stripeGrowthFactor)
	}
}

func TestFailedStripeClosesBothSidesAfterAPrefix(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true, link: slowLink})
	dial, connections := f.client.options.Dial, make(chan net.Conn, 4)
	f.client.options.Dial = func(ctx context.Context, server security.Identity, region, address string) (net.Conn, error) {
		connection, err := dial(ctx, server, region, address)
		connections <- connection
		return connection, err
	}
	opened, accepted := f.openSession(4), receiveValue(t, f.accepted)
	messages := sendRandomMessages(opened.Session, 3)
	waitUntil(t, "all stripes are open", func() bool { return f.client.GetStatistics().StripeCount == 4 })
	<-connections
	network.AbortConnection(<-connections)
	if receiveValue(t, opened.causes) == nil || receiveValue(t, accepted.causes) == nil {
		t.Fatal("a session closed without a cause")
	}
	expectMessages(t, accepted, messages[:len(accepted.messages)])
}

func TestFailedDialClosesOnlyANewSession(t *testing.T) {
	f := createFixture(t, fixtureOptions{isCrossRegion: true, link: slowLink})
	dial, errRefused := f.client.options.Dial, errors.New("refused")
	var dialCount atomic.Int32
	f.client.options.Dial = func(ctx context.Context, server security.Identity, region, address string) (net.Conn, error) {
		if dialCount.Add(1) > 1 {
			return nil, errRefused
		}
		return dial(ctx, server, region, address)
	}
	messages := sendRandomMessages(f.openSession(4).Session, 4)
	expectMessages(t, receiveValue(t, f.accepted), messages)
	if dialCount.Load() == 1 {
		t.Error("the backlog opened no further stripe")
	}
	if cause := receiveValue(t, f.openSession(1).causes); !errors.Is(cause, errRefused) {
		t.Errorf("cause is %v, expected the error of Dial", cause)
	}
}

func TestServerRefusesInvalidHello(t *testing.T) {
	f := createFixture(t, fixtureOptions{})
	opened := f.openSession(1)
	receiveValue(t, f.accepted)
	for name, encoded := range map[string][]byte{
		"magic":           []byte("GET / "),
		"version":         []byte(magic + "\x02\x00"),
		"stripe count":    encodeHello(hello{maxStripeCount: MaxStripeCount + 1}),
		"unknown session": encodeHello(hello{maxStripeCount: 2, isJoin: true}),
		"repeated ID":     encodeHello(opened.parameters),
		"excess stripe":   encodeHello(hello{sessionID: opened.parameters.sessionID, maxStripeCount: 2, isJoin: true}),
	} {
		connection, err := net.Dial("tcp", f.destination.Address)
		requireSuccess(t, err)
		_, err = connection.Write(encoded)
		requireSuccess(t, err)
		if reply, err := io.ReadAll(connection); !bytes.Equal(reply, encodeReply(statusRefused)) {
			t.Errorf("%s: reply=%q err=%v, expected a refusal", name, reply, err)
		}
		connection.Close()
	}
}

func encodeChunk(header chunkHeader, payload []byte) []byte {
	header.payloadBytes = len(payload)
	return append(appendHeader(nil, header), payload...)
}

func TestReorderingIsBounded(t *testing.T) {
	const messageBytes, messageCount = sameRegionChunkBytes, 2 * maxReorderBytes / sameRegionChunkBytes
	payload, deliveredCount := make([]byte, messageBytes), 0
	r := &receiver{handler: &endpoint{onMessage: func(*Session, []byte) { deliveredCount++ }}}
	r.initializeReceiver(hello{})
	var laterChunks []io.Reader
	for number := 1; number < messageCount; number++ {
		header := chunkHeader{messageNumber: uint64(number), messageBytes: messageBytes, payloadBytes: messageBytes}
		laterChunks = append(laterChunks, bytes.NewReader(appendHeader(nil, header)), bytes.NewReader(payload))
	}
	var headerCount atomic.Int32
	var stripe sync.WaitGroup
	stripe.Go(func() {
		_ = r.readChunks(io.MultiReader(laterChunks...), &socketio.Handler{}, func(chunkHeader) { headerCount.Add(1) })
	})
	waitUntil(t, "the bound is reached", func() bool { return headerCount.Load() >= messageCount/2 })
	time.Sleep(50 * time.Millisecond)
	if actual := headerCount.Load(); actual != messageCount/2 {
		t.Errorf("read %d headers while message 0 was missing, expected %d", actual, messageCount/2)
	}
	_ = r.readChunks(bytes.NewReader(encodeChunk(chunkHeader{messageBytes: messageBytes}, payload)), &socketio.Handler{}, func(chunkHeader) {})
	if stripe.Wait(); deliveredCount != messageCount || r.bufferedBytes != 0 {
		t.Errorf("deliveredCount=%d bufferedBytes=%d, expected %d and 0", deliveredCount, r.bufferedBytes, messageCount)
	}
}

var invalidStreams = map[string][]byte{
	"oversized message": encodeChunk(chunkHeader{messageBytes: MaxMessageBytes + 1, chunkIndex: maxChunkCount}, []byte{1}),
	"chunk index":       encodeChunk(chunkHeader{messageBytes: crossRegionChunkBytes, chunkIndex: 1}, nil),
	"payload size":      encodeChunk(chunkHeader{messageBytes: 1}, []byte{1, 2}),
	"flags":             encodeChunk(chunkHeader{flags: 1 << 7}, nil),
	"changed size":      append(encodeChunk(chunkHeader{messageBytes: crossRegionChunkBytes + 1, chunkIndex: 1}, []byte{1}), encodeChunk(chunkHeader{}, nil)...),
	"decoded size":      encodeChunk(chunkHeader{messageBytes: 100, flags: chunkFlagS2}, []byte{1, 0, 7}),
	"missing frame":     encodeChunk(chunkHeader{messageBytes: 100, flags: chunkFlagFrames}, []byte{0, 1, 1, 7}),
	"two encodings":     encodeChunk(chunkHeader{messageBytes: 100, flags: chunkFlagS2 | chunkFlagFrames}, nil),
}

func TestInvalidChunkIsAnError(t *testing.T) {
	for name, stream := range invalidStreams {
		for _, isCrossRegion := range []bool{false, true} {
			r := &receiver{handler: newEndpoint()}
			r.initializeReceiver(hello{isCrossRegion: isCrossRegion})
			if err := r.readChunks(bytes.NewReader(stream), &socketio.Handler{}, func(chunkHeader) {}); errors.Is(err, io.EOF) {
				t.Errorf("%s: the stream was accepted with isCrossRegion=%t", name, isCrossRegion)
			}
		}
	}
}

func TestRepeatedChunkInsideRegionIsAnError(t *testing.T) {
	for _, chunk := range [][]byte{encodeChunk(chunkHeader{}, nil), encodeChunk(chunkHeader{messageBytes: sameRegionChunkBytes + 1, chunkIndex: 1}, []byte{1})} {
		r := &receiver{handler: newEndpoint()}
		r.initializeReceiver(hello{})
		if err := r.readChunks(bytes.NewReader(bytes.Repeat(chunk, 2)), &socketio.Handler{}, func(chunkHeader) {}); !errors.Is(err, errDuplicateChunk) {
			t.Errorf("chunk=%x: readChunks returned %v, expected %v", chunk, err, errDuplicateChunk)
		}
	}
}

func FuzzReadChunks(f *testing.F) {
	for _, isCrossRegion := range []bool{false, true} {
		for _, stream := range invalidStreams {
			f.Add(stream, isCrossRegion)
		}
		f.Add(bytes.Repeat(encodeChunk(chunkHeader{}, nil), 2), isCrossRegion)
		f.Add(append(encodeChunk(chunkHeader{messageNumber: 1, messageBytes: 1}, []byte{2}), encodeChunk(chunkHeader{messageBytes: 1}, []byte{1})...), isCrossRegion)
	}
	f.Fuzz(func(t *testing.T, stream []byte, isCrossRegion bool) {
		var deliveredCount uint64
		r := &receiver{handler: &endpoint{onMessage: func(*Session, []byte) { deliveredCount++ }}}
		r.initializeReceiver(hello{isCrossRegion: isCrossRegion})
		_ = r.readChunks(bytes.NewReader(stream), &socketio.Handler{}, func(header chunkHeader) {
			if r.bufferedBytes+header.messageBytes+messageOverheadBytes > maxReorderBytes {
				r.closeReceiver() // No other stripe will end the wait.
			}
		})
		if deliveredCount != r.nextMessageNumber || deliveredCount > uint64(len(stream)/headerBytes) {
			t.Fatalf("deliveredCount=%d nextMessageNumber=%d from %d bytes", deliveredCount, r.nextMessageNumber, len(stream))
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(encodeHello(hello{isJoin: true, isCrossRegion: true, maxStripeCount: 4}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := readHello(bytes.NewReader(encoded)); err == nil && !bytes.HasPrefix(encoded, encodeHello(decoded)) {
			t.Fatalf("%x was decoded as %+v", encoded, decoded)
		}
	})
}
