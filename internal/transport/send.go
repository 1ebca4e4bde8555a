package transport

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/socketio"
)

// maxBatchChunkCount bounds the chunks of one write. With two buffers each, they fit one writev.
const maxBatchChunkCount = 512

type outgoingMessage struct {
	vector    *pool.Vector
	byteCount int
}

// sendQueue divides messages into chunks, without copying their bytes.
type sendQueue struct {
	messages    []outgoingMessage
	queuedBytes int
	// The remaining fields locate the next chunk, which is in messages[0].
	messageNumber             uint64
	chunkIndex                int
	bufferIndex, bufferOffset int
}

func (q *sendQueue) isEmpty() bool { return len(q.messages) == 0 }

func (q *sendQueue) pushMessage(vector *pool.Vector, byteCount int) {
	q.messages = append(q.messages, outgoingMessage{vector, byteCount})
	q.queuedBytes += byteCount + messageOverheadBytes
}

// popChunk appends the payload of the next chunk to payloads. The caller must have retained
// the vector of the first message.
func (q *sendQueue) popChunk(chunkBytes int, payloads [][]byte) (chunkHeader, [][]byte) {
	message := q.messages[0]
	header := chunkHeader{messageNumber: q.messageNumber, messageBytes: message.byteCount, chunkIndex: q.chunkIndex}
	start, end := header.getRange(chunkBytes)
	header.payloadBytes = end - start
	for remainingBytes := header.payloadBytes; remainingBytes > 0; {
		buffer := message.vector.Slices[q.bufferIndex][q.bufferOffset:]
		if len(buffer) > remainingBytes {
			buffer = buffer[:remainingBytes]
			q.bufferOffset += remainingBytes
		} else {
			q.bufferIndex, q.bufferOffset = q.bufferIndex+1, 0
		}
		payloads = append(payloads, buffer)
		remainingBytes -= len(buffer)
	}
	q.chunkIndex++
	if end == message.byteCount {
		message.vector.ReleaseVector()
		q.messages[0] = outgoingMessage{}
		remainingMessages := q.messages[1:]
		if len(remainingMessages) == 0 {
			remainingMessages = q.messages[:0] // Keeps the capacity, so that the next SendMessage does not allocate.
		}
		*q = sendQueue{
			messages:      remainingMessages,
			queuedBytes:   q.queuedBytes - message.byteCount - messageOverheadBytes,
			messageNumber: q.messageNumber + 1,
		}
	}
	return header, payloads
}

type outgoingChunk struct {
	header chunkHeader
	// payloadEndIndex is the end of the chunk's buffers in stripeWriter.payloads.
	payloadEndIndex int
	// vector is a reference that keeps the payload valid until its write has returned.
	vector                      *pool.Vector
	isDuplicate, isCompressible bool
	// encoded replaces the payload, unless it is nil.
	encoded *pool.Buffer
}

// stripeWriter takes chunks from the session's queue whenever its connection has accepted the previous
// ones, so a stripe that is backed up takes none.
type stripeWriter struct {
	session    *Session
	connection net.Conn
	handler    *socketio.Handler
	isIdle     bool // Guarded by session.mutex.
	// lastBatchTime stays zero inside a region, where the first idle stripe causes the least reordering.
	lastBatchTime time.Time

	// transmissions are the chunks that the peer has not acknowledged, if the session can resend them.
	transmissions []transmission
	writtenBytes  int64

	// The current batch. The slices are reused.
	chunks   []outgoingChunk
	payloads [][]byte
	headers  []byte
	buffers  net.Buffers
	// unsent is the part of buffers that the connection has not accepted, while isSending is true.
	unsent    net.Buffers
	isSending bool
	// batchBytes is the size of buffers, and savedBytes what compression has removed from them.
	batchBytes, savedBytes int
}

// writeChunks is the handler's step.
func (w *stripeWriter) writeChunks() (err error) {
	session := w.session
	for session.ctx.Err() == nil {
		if !w.isSending {
			if !w.takeBatch() {
				return socketio.ErrWouldBlock
			}
			if w.selectCompressibleChunks() >= minBlockingBytes {
				return socketio.BlockingWork(func() error {
					w.encodeBatch()
					return nil
				})
			}
			w.encodeBatch()
		}
		if w.unsent, err = socketio.WriteBuffers(w.connection, w.unsent); err != nil {
			return err
		}
		w.isSending = false
		session.traffic.sentBytes.Add(uint64(w.batchBytes))
		if w.savedBytes > 0 {
			session.transport.compressionSavedBytes.Add(uint64(w.savedBytes))
		}
		w.releaseBatch()
	}
	return context.Cause(session.ctx)
}

// releaseBatch requires that the socket has taken all bytes of the batch.
func (w *stripeWriter) releaseBatch() {
	for _, chunk := range w.chunks {
		chunk.vector.ReleaseVector()
		chunk.encoded.ReleaseBuffer()
	}
	clear(w.chunks)
	clear(w.payloads)
	clear(w.buffers)
}

// takeBatch takes about one chunk's worth of bytes from the queue, or marks the writer idle and returns false.
func (w *stripeWriter) takeBatch() bool {
	session := w.session
	chunkBytes := session.parameters.getChunkBytes()
	session.mutex.Lock()
	defer session.mutex.Unlock()
	w.finishTransmissions()
	w.chunks, w.payloads = w.chunks[:0], w.payloads[:0]
	byteCount := 0
	isUsable := session.hasChunks() && slices.Contains(session.listUsableStripes(), w)
	for isUsable && byteCount < chunkBytes && len(w.chunks) < maxBatchChunkCount && w.takeChunk(chunkBytes) {
		byteCount += w.chunks[len(w.chunks)-1].header.payloadBytes
	}
	if w.isIdle = len(w.chunks) == 0; w.isIdle {
		if session.hasChunks() {
			session.wakeWriter() // This stripe may have become late since it was woken.
		}
		return false
	}
	if session.parameters.isCrossRegion {
		session.measureSendRate(byteCount)
		w.lastBatchTime = session.sendRateTime
	}
	if session.needsMoreStripes() {
		if session.destination == nil {
			w.chunks[0].header.flags |= chunkFlagBacklog
		}
		session.openStripes()
	}
	if session.hasChunks() {
		session.wakeWriter()
	}
	return true
}

// takeChunk adds a late chunk to the batch, or else the queue's next, and reports whether there was one.
func (w *stripeWriter) takeChunk(chunkBytes int) bool {
	session := w.session
	if chunk := w.popLateChunk(); chunk != nil {
		w.payloads = append(w.payloads, chunk.payload...)
		w.chunks = append(w.chunks, outgoingChunk{
			header: chunk.header, payloadEndIndex: len(w.payloads), vector: chunk.vector.RetainVector(),
			isDuplicate: true,
		})
		w.addTransmission(chunk, true)
		return true
	}
	if session.queue.isEmpty() {
		return false
	}
	vector := session.queue.messages[0].vector.RetainVector()
	header, payloads := session.queue.popChunk(chunkBytes, w.payloads)
	if session.parameters.canResend() {
		payload := slices.Clone(payloads[len(w.payloads):])
		w.addTransmission(&sentChunk{header: header, payload: payload, vector: vector.RetainVector()}, false)
	}
	w.payloads = payloads
	w.chunks = append(w.chunks, outgoingChunk{header: header, payloadEndIndex: len(payloads), vector: vector})
	return true
}

// encodeBatch compresses the batch and fills buffers, which the next write takes.
func (w *stripeWriter) encodeBatch() {
	w.compressChunks()
	w.headers, w.buffers = w.headers[:0], w.buffers[:0]
	w.batchBytes, w.savedBytes = 0, 0
	payloadStartIndex := 0
	for _, chunk := range w.chunks {
		header, payload := chunk.header, w.payloads[payloadStartIndex:chunk.payloadEndIndex]
		payloadStartIndex = chunk.payloadEndIndex
		if chunk.encoded != nil {
			w.savedBytes += header.payloadBytes - len(chunk.encoded.Data)
			header.flags |= encodingFlags[chunk.vector.Compression.Encoding]
			header.payloadBytes, payload = len(chunk.encoded.Data), append(payload[:0], chunk.encoded.Data)
		}
		w.headers = appendHeader(w.headers, header)
		w.buffers = append(append(w.buffers, w.headers[len(w.headers)-headerBytes:]), payload...)
		w.batchBytes += headerBytes + header.payloadBytes
	}
	w.unsent, w.isSending = w.buffers, true
}
