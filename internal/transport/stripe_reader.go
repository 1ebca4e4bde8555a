package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/epochvol/epochvol/internal/compression"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/socketio"
)

// stripeReader decodes the chunks of one stripe from input in pieces of any size.
type stripeReader struct {
	receiver      *receiver
	input         *bufio.Reader
	observeHeader func(chunkHeader)
	// isBuffered means that a chunk is read whole into payload before it is reserved. A stripe
	// can stall inside a chunk, and between regions another stripe then carries a copy.
	isBuffered bool

	// mutex is held while the reader runs, and guards the fields below.
	mutex sync.Mutex
	// decodeNext is called once the input has filled missing.
	missing    []byte
	decodeNext func(*stripeReader) error

	// The chunk that is being received.
	encodedHeader [headerBytes]byte
	header        chunkHeader
	payload       []byte
	// wholeMessage replaces payload for a buffered chunk that is all of its message, which saves the copy.
	wholeMessage *pool.Buffer
	message      *incomingMessage
	// target is the whole buffer of a buffered chunk that is still arriving, or nil.
	target []byte
}

// readChunks reads one stripe until an error, and passes each valid header to observeHeader.
func (r *receiver) readChunks(stripe io.Reader, handler *socketio.Handler, observeHeader func(chunkHeader)) error {
	bufferBytes := readBufferBytes
	if _, usesTLS := stripe.(*tls.Conn); usesTLS {
		bufferBytes = tlsReadBufferBytes
	}
	s := &stripeReader{
		receiver: r, input: bufio.NewReaderSize(stripe, bufferBytes),
		observeHeader: observeHeader, isBuffered: r.parameters.isCrossRegion,
	}
	s.expectBytes(s.encodedHeader[:], (*stripeReader).startChunk)
	if s.isBuffered {
		r.mutex.Lock()
		r.readers = append(r.readers, s)
		r.mutex.Unlock()
	}
	return handler.RunSteps(s.readAvailable)
}

func (s *stripeReader) readAvailable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		byteCount, err := io.ReadFull(s.input, s.missing)
		s.missing = s.missing[byteCount:]
		if err == nil {
			err = s.decodeNext(s)
		}
		if err != nil {
			return err
		}
	}
}

func (s *stripeReader) expectBytes(target []byte, decode func(*stripeReader) error) {
	s.missing, s.decodeNext = target, decode
}

func (s *stripeReader) startChunk() (err error) {
	s.header, err = decodeHeader(s.encodedHeader[:], s.receiver.parameters.getChunkBytes())
	if err != nil {
		return err
	}
	s.observeHeader(s.header)
	var target []byte
	switch {
	case !s.isBuffered:
	case s.header.payloadBytes == s.header.messageBytes:
		s.wholeMessage = allocateMessageBuffer(s.header)
		target = s.wholeMessage.Data
	default:
		s.payload = slices.Grow(s.payload[:0], s.header.payloadBytes)[:s.header.payloadBytes]
		target = s.payload
	}
	s.target = target
	s.expectBytes(target, (*stripeReader).reserveChunk)
	return nil
}

func (s *stripeReader) reserveChunk() error {
	s.target = nil
	err := s.storeChunk(false)
	if errors.Is(err, errReorderLimit) {
		return socketio.BlockingWork(func() error { return s.storeChunk(true) })
	}
	return err
}

func (s *stripeReader) storeChunk(shouldWait bool) (err error) {
	s.message, err = s.receiver.reserveChunk(s.header, s.wholeMessage, shouldWait)
	isStored := s.wholeMessage != nil
	if !errors.Is(err, errReorderLimit) {
		s.wholeMessage.ReleaseBuffer()
		s.wholeMessage = nil
	}
	start, end := s.header.getRange(s.receiver.parameters.getChunkBytes())
	var missing []byte
	switch {
	case s.isBuffered && errors.Is(err, errDuplicateChunk):
		s.expectBytes(s.encodedHeader[:], (*stripeReader).startChunk)
		return nil
	case err != nil:
		return fmt.Errorf("chunk %+v: %w", s.header, err)
	case isStored:
	case s.header.getEncoding() != pool.EncodingNone:
		err = compression.DecodeChunk(s.message.buffer.Data[start:end:end], s.payload, s.header.getEncoding())
	case s.isBuffered:
		copy(s.message.buffer.Data[start:end], s.payload)
	default:
		missing = s.message.buffer.Data[start:end]
	}
	s.expectBytes(missing, (*stripeReader).finishChunk)
	return err
}

func (s *stripeReader) finishChunk() error {
	message := s.message
	s.message = nil
	s.expectBytes(s.encodedHeader[:], (*stripeReader).startChunk)
	start, end := s.header.getRange(s.receiver.parameters.getChunkBytes())
	return s.receiver.completeChunk(message, s.header.chunkIndex, end-start, max(end-start-s.header.payloadBytes, 0))
}
