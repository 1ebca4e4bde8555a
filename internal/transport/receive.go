package transport

import (
	"errors"
	"fmt"
	"sync"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// maxReorderBytes bounds the messages that wait for an earlier one. It covers 500 MB/s while one
	// stripe repairs a lost packet at a round trip of 80 ms. At the bound, the other stripes stop reading.
	maxReorderBytes = 64 << 20
	// readBufferBytes lets one system call read many small chunks. Larger payloads bypass the buffer.
	readBufferBytes = 16 << 10
	// tlsReadBufferBytes replaces it above TLS, which buffers its own input.
	tlsReadBufferBytes = 512
)

var (
	errDuplicateChunk = errors.New("it was already received")
	errReorderLimit   = errors.New("the reorder buffer is full")
)

type incomingMessage struct {
	// buffer has old bytes until every chunk has arrived.
	buffer              *pool.Buffer
	remainingChunkCount int
	reservedChunks      [maxChunkCount / 64]uint64 // A bit set.
	completeChunks      [maxChunkCount / 64]uint64
	// savedBytes is what compression removed from the chunks that have arrived.
	savedBytes int
}

// allocateMessageBuffer aligns the message's end, so that the store writes its blocks in place.
func allocateMessageBuffer(header chunkHeader) *pool.Buffer {
	return pool.AllocateEndAlignedBuffer(header.messageBytes)
}

// receiver assembles the chunks of all stripes. The stripe that completes the next message delivers it,
// so no goroutine lies between a socket and the handler.
type receiver struct {
	handler    Handler
	parameters hello

	mutex             sync.Mutex
	progress          sync.Cond
	messages          map[uint64]*incomingMessage
	bufferedBytes     int
	nextMessageNumber uint64
	isDelivering      bool
	isClosed          bool
	// partialBytes is what has arrived of messages, after decompression.
	partialBytes int
	// Between regions, readers and closedMessages serve ListUndeliveredPages.
	readers        []*stripeReader
	closedMessages map[uint64]*incomingMessage
}

func (r *receiver) initializeReceiver(parameters hello) {
	r.parameters = parameters
	r.progress.L = &r.mutex
	r.messages = make(map[uint64]*incomingMessage)
}

func (r *receiver) closeReceiver() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.parameters.isCrossRegion {
		r.closedMessages = r.messages
	}
	r.isClosed, r.messages = true, nil
	r.progress.Broadcast()
}

// reserveChunk returns the chunk's message. If allocating it would exceed maxReorderBytes, it waits or returns errReorderLimit.
// The next message never waits. That prevents deadlock, because the first copies of its chunks precede later messages on their stripes.
// A new message retains wholeMessage as its buffer, unless that is nil.
func (r *receiver) reserveChunk(header chunkHeader, wholeMessage *pool.Buffer, shouldWait bool) (*incomingMessage, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requiredBytes := header.messageBytes + messageOverheadBytes
	message := r.messages[header.messageNumber]
	for !r.isClosed && message == nil && header.messageNumber > r.nextMessageNumber && r.bufferedBytes+requiredBytes > maxReorderBytes {
		if !shouldWait {
			return nil, errReorderLimit
		}
		r.progress.Wait()
		message = r.messages[header.messageNumber]
	}
	if r.isClosed {
		return nil, ErrClosed
	}
	if header.messageNumber < r.nextMessageNumber {
		return nil, errDuplicateChunk
	}
	if message == nil {
		message = &incomingMessage{
			buffer:              wholeMessage.RetainBuffer(),
			remainingChunkCount: countChunks(header.messageBytes, r.parameters.getChunkBytes()),
		}
		if wholeMessage == nil {
			message.buffer = allocateMessageBuffer(header)
		}
		r.messages[header.messageNumber] = message
		r.bufferedBytes += requiredBytes
	}
	word, bit := &message.reservedChunks[header.chunkIndex/64], uint64(1)<<(header.chunkIndex%64)
	if len(message.buffer.Data) != header.messageBytes {
		return nil, fmt.Errorf("its message has messageBytes=%d", len(message.buffer.Data))
	}
	if *word&bit != 0 {
		return nil, errDuplicateChunk
	}
	*word |= bit
	return message, nil
}

// completeChunk delivers every message that is complete and next, unless another stripe is doing so.
func (r *receiver) completeChunk(message *incomingMessage, chunkIndex, chunkBytes, savedBytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partialBytes += chunkBytes
	message.remainingChunkCount--
	message.completeChunks[chunkIndex/64] |= 1 << (chunkIndex % 64)
	message.savedBytes += savedBytes
	return r.deliverMessages()
}

// resumeDelivery continues after the handler's work.
func (r *receiver) resumeDelivery(work socketio.BlockingWork) error {
	if err := work(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDelivering = false
	return r.deliverMessages()
}

// deliverMessages requires the mutex, and releases it while the handler runs.
func (r *receiver) deliverMessages() error {
	for !r.isDelivering {
		next := r.messages[r.nextMessageNumber]
		if next == nil || next.remainingChunkCount > 0 {
			break
		}
		delete(r.messages, r.nextMessageNumber)
		r.nextMessageNumber++
		r.partialBytes -= len(next.buffer.Data)
		r.bufferedBytes -= len(next.buffer.Data) + messageOverheadBytes
		r.progress.Broadcast()
		r.isDelivering = true
		r.mutex.Unlock()
		err := r.handler.HandleMessage(next.buffer, next.savedBytes)
		r.mutex.Lock()
		if work, isBlocking := errors.AsType[socketio.BlockingWork](err); isBlocking {
			return socketio.BlockingWork(func() error { return r.resumeDelivery(work) })
		}
		if err != nil {
			return err // isDelivering stays set, so no later message is delivered.
		}
		r.isDelivering = false
	}
	return nil
}
