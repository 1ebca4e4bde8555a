package reactor

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// A step ends after it has moved quantumBytes, so that the other handlers run.
	quantumBytes = 256 << 10
	// maxVectorCount is IOV_MAX.
	maxVectorCount = 1024
	// inlineVectorCount vectors fit on the stack.
	inlineVectorCount = 16
)

// Socket is a stream socket that the reactor polls. It implements net.Conn for one reader and one
// writer. While its handlers are on the loop, it returns ErrWouldBlock instead of waiting.
type Socket struct {
	reactor                     *reactor
	localAddress, remoteAddress net.Addr
	generation                  int32

	// descriptorMutex is held for reading during each system call, and for writing to close the descriptor.
	descriptorMutex sync.RWMutex
	descriptor      int
	isClosed        atomic.Bool

	// mayHaveInput is false once a read has drained the socket, until the next event.
	mayHaveInput, hasPeerClosed, isWriteBlocked atomic.Bool
	readDeadline, writeDeadline                 atomic.Pointer[deadline]
	reader, writer                              socketio.Handler
	readerEntry, writerEntry                    queueEntry
	// readBytes and writtenBytes count toward quantumBytes.
	readBytes, writtenBytes int
}

var _ socketio.PolledSocket = (*Socket)(nil)

// AdoptConnection replaces a TCP or Unix connection, which it closes, with a Socket.
func AdoptConnection(connection net.Conn) (net.Conn, error) {
	defer connection.Close()
	r, err := getReactor()
	if err != nil {
		return nil, err
	}
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{reactor: r, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr()}
	r.bindHandler(&s.reader, &s.readerEntry)
	r.bindHandler(&s.writer, &s.writerEntry)
	s.mayHaveInput.Store(true)
	// A duplicate is the only way to take the socket out of Go's own poller.
	if controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil {
		return nil, controlErr
	}
	if err != nil {
		return nil, fmt.Errorf("duplicate the socket of %s: %w", s.remoteAddress, err)
	}
	if err := r.addSocket(s, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("poll the socket of %s: %w", s.remoteAddress, err)
	}
	return s, nil
}

func (r *reactor) addSocket(s *Socket, events uint32) error {
	r.socketsMutex.Lock()
	for len(r.sockets) <= s.descriptor {
		r.sockets = append(r.sockets, nil)
	}
	r.lastGeneration++
	r.sockets[s.descriptor], s.generation = s, r.lastGeneration
	r.socketsMutex.Unlock()
	return r.watchDescriptor(s.descriptor, s.generation, events)
}

func (r *reactor) removeSocket(s *Socket) {
	r.socketsMutex.Lock()
	defer r.socketsMutex.Unlock()
	r.sockets[s.descriptor] = nil
}

// AdoptListener returns a listener that adopts each connection that listener accepts.
func AdoptListener(listener net.Listener) net.Listener {
	return socketio.Listener{Listener: listener, AdoptConnection: AdoptConnection}
}

// GetHandlers implements socketio.PolledSocket.
func (s *Socket) GetHandlers() (reader, writer *socketio.Handler) { return &s.reader, &s.writer }

func (s *Socket) applyEvents(events uint32) {
	const closeEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&closeEvents != 0 {
		s.hasPeerClosed.Store(true)
	}
	if events&(unix.EPOLLIN|closeEvents) != 0 {
		s.mayHaveInput.Store(true)
		s.reader.SendWakeup()
	}
	if events&(unix.EPOLLOUT|closeEvents) != 0 && s.isWriteBlocked.Swap(false) {
		s.writer.SendWakeup()
	}
}

func (s *Socket) createError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: s.localAddress.Network(), Source: s.localAddress, Addr: s.remoteAddress, Err: err}
}

// checkUsable returns an error if the socket is closed or deadline has passed.
func (s *Socket) checkUsable(operation string, deadline *deadline) error {
	switch {
	case s.isClosed.Load():
		return s.createError(operation, net.ErrClosed)
	case deadline != nil && deadline.hasPassed.Load():
		return s.createError(operation, os.ErrDeadlineExceeded)
	}
	return nil
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (byteCount int, err error) {
	if s.reader.IsOnLoop() {
		return s.readAvailable(buffer)
	}
	err = s.reader.RepeatOnGoroutine(func() error {
		byteCount, err = s.readAvailable(buffer)
		return err
	})
	return byteCount, err
}

// readAvailable makes one system call for each arrival, since a short read shows that the
// socket is drained (epoll(7)).
func (s *Socket) readAvailable(buffer []byte) (int, error) {
	if err := s.checkUsable("read", s.readDeadline.Load()); err != nil || len(buffer) == 0 {
		return 0, err
	}
	isReadable := s.mayHaveInput.Load() || s.hasPeerClosed.Load()
	if !isReadable || s.readBytes >= quantumBytes {
		if isReadable {
			s.reader.SendWakeup()
		}
		s.readBytes = 0
		return 0, socketio.ErrWouldBlock
	}
	buffer = buffer[:min(len(buffer), quantumBytes)]
	s.mayHaveInput.Store(false)
	byteCount, err := s.callKernel("read", unix.SYS_READ, unsafe.Pointer(&buffer[0]), len(buffer))
	if byteCount == len(buffer) {
		s.mayHaveInput.Store(true)
	}
	if err == nil && byteCount == 0 {
		return 0, io.EOF
	}
	s.annotateRead()
	s.readBytes += byteCount
	s.readerEntry.stepBytes.Add(int64(byteCount))
	return byteCount, err
}

// callKernel makes a non-blocking system call without telling Go's scheduler, which would hand this thread's
// processor to another thread whenever the call takes 20 µs.
func (s *Socket) callKernel(operation string, trap uintptr, argument unsafe.Pointer, count int) (int, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	for !s.isClosed.Load() {
		result, _, errno := unix.RawSyscall(trap, uintptr(s.descriptor), uintptr(argument), uintptr(count))
		switch {
		case errno == 0:
			return int(result), nil
		case errno == unix.EAGAIN:
			return 0, socketio.ErrWouldBlock
		case errno != unix.EINTR:
			return 0, s.createError(operation, errno)
		}
	}
	return 0, s.createError(operation, net.ErrClosed)
}

// isOnLoop considers both handlers, since the reader of a TLS connection also writes.
func (s *Socket) isOnLoop() bool { return s.writer.IsOnLoop() || s.reader.IsOnLoop() }

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	buffers := net.Buffers{data}
	_, err := s.WriteBuffers(buffers)
	return len(data) - len(buffers[0]), err
}

// WriteBuffers implements socketio.PolledSocket.
func (s *Socket) WriteBuffers(buffers net.Buffers) (_ net.Buffers, err error) {
	if s.isOnLoop() {
		return s.writeAvailable(buffers)
	}
	err = s.writer.RepeatOnGoroutine(func() error {
		buffers, err = s.writeAvailable(buffers)
		return err
	})
	return buffers, err
}

func (s *Socket) writeAvailable(buffers net.Buffers) (unsent net.Buffers, _ error) {
	var inlineVectors [inlineVectorCount]unix.Iovec
	vectors := inlineVectors[:0]
	if len(buffers) > inlineVectorCount {
		vectors = make([]unix.Iovec, 0, min(len(buffers), maxVectorCount))
	}
	for {
		vectors = vectors[:0]
		for index, offeredBytes := 0, 0; index < len(buffers) && len(vectors) < cap(vectors) && offeredBytes < quantumBytes; index++ {
			if length := min(len(buffers[index]), 2*quantumBytes); length > 0 {
				vectors = append(vectors, unix.Iovec{Base: &buffers[index][0], Len: uint64(length)})
				offeredBytes += length
			}
		}
		if len(vectors) == 0 {
			return nil, nil
		}
		if err := s.checkUsable("write", s.writeDeadline.Load()); err != nil {
			return buffers, err
		}
		if s.writtenBytes >= quantumBytes {
			s.writtenBytes = 0
			s.writer.SendWakeup()
			return buffers, socketio.ErrWouldBlock
		}
		s.annotateWrite()
		byteCount, err := s.callKernel("write", unix.SYS_WRITEV, unsafe.Pointer(&vectors[0]), len(vectors))
		if errors.Is(err, socketio.ErrWouldBlock) && !s.isWriteBlocked.Swap(true) {
			continue // The event may have come before the flag was set.
		}
		if err != nil {
			return buffers, err
		}
		s.writtenBytes += byteCount
		s.writerEntry.stepBytes.Add(int64(byteCount))
		buffers = socketio.ConsumeBytes(buffers, byteCount)
	}
}

// Control calls control with the descriptor, which stays open meanwhile.
func (s *Socket) Control(control func(descriptor uintptr)) error {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.isClosed.Load() {
		return s.createError("control", net.ErrClosed)
	}
	control(uintptr(s.descriptor))
	return nil
}

// CloseWrite ends the sending direction.
func (s *Socket) CloseWrite() (err error) {
	if controlErr := s.Control(func(descriptor uintptr) { err = unix.Shutdown(int(descriptor), unix.SHUT_WR) }); controlErr != nil {
		return controlErr
	}
	return err
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	if s.isClosed.Swap(true) {
		return s.createError("close", net.ErrClosed)
	}
	s.reactor.removeSocket(s)
	s.reactor.closeEntry(&s.readerEntry)
	s.reactor.closeEntry(&s.writerEntry)
	_ = s.SetDeadline(time.Time{}) // Stops the timers.
	s.reader.SendWakeup()
	s.writer.SendWakeup()
	return unix.Close(s.descriptor)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// deadline spares reads and writes a look at the clock.
type deadline struct {
	timer     *time.Timer
	hasPassed atomic.Bool
}

// replaceDeadline wakes handler at dueTime, unless that is zero.
func replaceDeadline(current *atomic.Pointer[deadline], dueTime time.Time, handler *socketio.Handler) {
	var next *deadline
	if !dueTime.IsZero() {
		next = &deadline{}
		next.hasPassed.Store(time.Until(dueTime) <= 0)
		next.timer = time.AfterFunc(time.Until(dueTime), func() {
			next.hasPassed.Store(true)
			handler.SendWakeup()
		})
	}
	if previous := current.Swap(next); previous != nil {
		previous.timer.Stop()
	}
	// If the timer fired before the swap, the step that it caused may have loaded the previous deadline.
	if next != nil && next.hasPassed.Load() {
		handler.SendWakeup()
	}
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	_ = s.SetReadDeadline(deadline)
	return s.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	replaceDeadline(&s.readDeadline, deadline, &s.reader)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	replaceDeadline(&s.writeDeadline, deadline, &s.writer)
	return nil
}
