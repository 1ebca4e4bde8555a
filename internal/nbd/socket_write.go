package nbd

import (
	"net"
	"time"

	"github.com/epochvol/epochvol/internal/reactor"
)

const (
	// maxBatchBytes ends a batch of replies, so that one timeout covers a bounded amount.
	maxBatchBytes = 4 << 20
	// maxRetainedHeaderBytes and maxRetainedVectorCount bound what an idle connection keeps of its largest batch.
	maxRetainedHeaderBytes = 4 << 10
	maxRetainedVectorCount = 128
)

// outputBatch is a series of messages that are sent together. It references payloads without copying them.
type outputBatch struct {
	headers  []byte
	payloads []outputPayload
	vectors  [][]byte
}

type outputPayload struct {
	// headerOffset is the length of the headers that precede data.
	headerOffset int
	data         []byte
}

func (b *outputBatch) appendPayload(data []byte) {
	if len(data) > 0 {
		b.payloads = append(b.payloads, outputPayload{headerOffset: len(b.headers), data: data})
	}
}

// sendMessages writes the batch to socket and empties it. A kernel socket receives one writev.
func (b *outputBatch) sendMessages(socket net.Conn) error {
	headerOffset := 0
	for _, payload := range b.payloads {
		b.vectors = append(b.vectors, b.headers[headerOffset:payload.headerOffset], payload.data)
		headerOffset = payload.headerOffset
	}
	if headerOffset < len(b.headers) {
		b.vectors = append(b.vectors, b.headers[headerOffset:])
	}
	err := reactor.WriteBuffers(socket, b.vectors)
	b.headers = resetSlice(b.headers, maxRetainedHeaderBytes)
	b.payloads = resetSlice(b.payloads, maxRetainedVectorCount)
	b.vectors = resetSlice(b.vectors, maxRetainedVectorCount)
	return err
}

// replySender sends batches under a timeout.
type replySender struct {
	socket   net.Conn
	timeout  time.Duration
	deadline time.Time
	batch    outputBatch
}

func (s *replySender) sendBatch() error {
	// The deadline has slack so that most batches do not have to move its timer.
	if time.Until(s.deadline) < s.timeout {
		s.deadline = time.Now().Add(s.timeout + s.timeout/8)
		_ = s.socket.SetWriteDeadline(s.deadline)
	}
	return s.batch.sendMessages(s.socket)
}

// resetSlice empties elements, and keeps its storage if the capacity is at most maxCapacity.
func resetSlice[T any](elements []T, maxCapacity int) []T {
	if cap(elements) > maxCapacity {
		return nil
	}
	clear(elements)
	return elements[:0]
}

// notifyChannel wakes the receiver of signal, a channel with capacity 1, without blocking.
func notifyChannel(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
