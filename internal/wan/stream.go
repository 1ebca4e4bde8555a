package wan

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	slabBytes    = 256 << 10
	minReadBytes = 16 << 10
	// windowBytes and maxChunkCount bound what one stream has in flight. At either bound
	// it stops reading, and its sender blocks.
	windowBytes   = 4 << 20
	maxChunkCount = 1024
	// resetTimeout bounds the delivery of a closed peer's last bytes to a receiver that does not read.
	resetTimeout = time.Second
)

// slab is a buffer that consecutive chunks of one stream share.
type slab [slabBytes]byte

var slabPool = sync.Pool{New: func() any { return new(slab) }}

// chunk is a run of bytes in flight.
type chunk struct {
	data        []byte
	arrivalTime time.Time
	// finishedSlab is set on the last chunk of a slab.
	finishedSlab *slab
}

// stream relays one direction of a connection.
type stream struct {
	path                *path
	source, destination *net.TCPConn
	// reader returns the bytes of source, including any that were buffered with the CONNECT request.
	reader io.Reader

	window *semaphore.Weighted
	chunks chan chunk
	// sendError is set before chunks is closed. It is io.EOF if the source closed in order.
	sendError  error
	endTime    time.Time
	cancelSend context.CancelFunc
	// discardTime is set when the source's process is killed: later chunks never arrive.
	discardTime atomic.Pointer[time.Time]
}

func startStream(ctx context.Context, p *path, reader io.Reader, source, destination *net.TCPConn) *stream {
	sendContext, cancelSend := context.WithCancel(ctx)
	s := &stream{
		path: p, source: source, destination: destination, reader: reader, cancelSend: cancelSend,
		window: semaphore.NewWeighted(windowBytes), chunks: make(chan chunk, maxChunkCount),
	}
	go func() {
		s.sendError = s.sendChunks(sendContext)
		s.endTime = time.Now().Add(p.getLink().RoundTrip / 2)
		close(s.chunks)
	}()
	return s
}

// sendChunks moves bytes from the source onto the link until an error.
func (s *stream) sendChunks(ctx context.Context) error {
	f := &flow{granted: make(chan struct{}, 1)}
	buffer, offset := slabPool.Get().(*slab), 0
	var sendTime, arrivalTime time.Time
	for {
		readLimit := min(offset+max(s.path.getChunkLimit(), minReadBytes), slabBytes)
		readBytes, err := s.reader.Read(buffer[offset:readLimit])
		if err != nil {
			return err
		}
		for end := offset + readBytes; offset < end; {
			byteCount := min(end-offset, s.path.getChunkLimit())
			if err := s.window.Acquire(ctx, int64(byteCount)); err != nil {
				return err
			}
			if err := s.path.waitForBandwidth(ctx, f, byteCount); err != nil {
				return err
			}
			link, now := s.path.getLink(), time.Now()
			delay := link.RoundTrip/2 + drawChunkDelay(link, byteCount, now.Sub(sendTime), rand.Float64)
			sendTime = now
			if now.Add(delay).After(arrivalTime) { // Otherwise an earlier chunk blocks this one.
				arrivalTime = now.Add(delay)
			}
			next := chunk{data: buffer[offset : offset+byteCount], arrivalTime: arrivalTime}
			offset += byteCount
			if offset == end && slabBytes-end < minReadBytes {
				next.finishedSlab = buffer
				buffer, offset, end = slabPool.Get().(*slab), 0, 0
			}
			select {
			case s.chunks <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// deliverAll writes every chunk to the destination when it arrives, and then the end of the stream.
func (s *stream) deliverAll(ctx context.Context) {
	defer s.stopSending()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for next := range s.chunks {
		if s.path.waitForArrival(ctx, timer, next.arrivalTime) != nil {
			return
		}
		if discardTime := s.discardTime.Load(); discardTime == nil || next.arrivalTime.Before(*discardTime) {
			if _, err := s.destination.Write(next.data); err != nil {
				// The opposite stream reports the closed destination to the source.
				_ = s.source.SetWriteDeadline(time.Now().Add(resetTimeout))
				return
			}
			s.path.deliveredBytes.Add(uint64(len(next.data)))
		}
		s.window.Release(int64(len(next.data)))
		if next.finishedSlab != nil {
			slabPool.Put(next.finishedSlab)
		}
	}
	if s.path.waitForArrival(ctx, timer, s.endTime) != nil {
		return
	}
	if errors.Is(s.sendError, io.EOF) && s.discardTime.Load() == nil {
		_ = s.destination.CloseWrite() // It fails only if the destination has closed.
	} else {
		s.destination.Close()
	}
}

func (s *stream) stopSending() {
	s.cancelSend()
	_ = s.source.SetReadDeadline(time.Now()) // It fails only if the source is closed.
}

// discardUnsent drops every byte that only the source's host could still send or retransmit.
func (s *stream) discardUnsent() {
	var discardTime time.Time
	if link := s.path.getLink(); !link.IsPartitioned {
		discardTime = time.Now().Add(link.RoundTrip / 2)
	}
	s.discardTime.CompareAndSwap(nil, &discardTime)
	s.stopSending()
}
