package reactor

import (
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
)

const (
	// A fiber yields after it has moved quantumBytes without waiting.
	quantumBytes = 256 << 10
	// maxVectorCount is IOV_MAX.
	maxVectorCount = 1024
	// inlineVectorCount vectors fit on the stack.
	inlineVectorCount = 16
)

// Socket is a stream socket that the reactor polls. It implements net.Conn. Read belongs to the reader
// of GetFibers, and WriteBuffers to its writer; any goroutine may call Write.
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
	readDeadline, writeDeadline                 atomic.Pointer[time.Time]
	reader, writer                              Fiber
	readBytes, writtenBytes                     int

	// plainWriter serves Write, whose caller may be any goroutine or fiber.
	plainMutex  sync.Mutex
	plainWriter Fiber
}

// AdoptConnection replaces a TCP or Unix connection, which it closes, with a Socket.
func AdoptConnection(connection net.Conn) (*Socket, error) {
	defer connection.Close()
	r, err := getReactor()
	if err != nil {
		return nil, err
	}
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{reactor: r, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr(), reader: Fiber{reactor: r}, writer: Fiber{reactor: r}}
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

// Listener adopts each connection that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		if connection, err = AdoptConnection(connection); err == nil {
			return connection, nil
		}
	}
	return nil, err
}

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
		s.wakeWriters()
	}
}

func (s *Socket) wakeWriters() {
	s.writer.SendWakeup()
	s.plainWriter.SendWakeup()
}

func (s *Socket) createError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: s.localAddress.Network(), Source: s.localAddress, Addr: s.remoteAddress, Err: err}
}

// checkUsable returns an error if the socket is closed or deadline has passed.
func (s *Socket) checkUsable(operation string, deadline *time.Time) error {
	switch {
	case s.isClosed.Load():
		return s.createError(operation, net.ErrClosed)
	case deadline != nil && time.Until(*deadline) <= 0:
		return s.createError(operation, os.ErrDeadlineExceeded)
	}
	return nil
}

func (f *Fiber) waitUntil(deadline *time.Time) {
	if deadline != nil {
		defer time.AfterFunc(time.Until(*deadline), f.SendWakeup).Stop()
	}
	f.WaitForWakeup()
}

// WaitForInput returns once a Read may find input, so that an idle reader needs no buffer.
func (s *Socket) WaitForInput() error {
	for {
		deadline := s.readDeadline.Load()
		if err := s.checkUsable("read", deadline); err != nil {
			return err
		}
		switch {
		case !s.mayHaveInput.Load() && !s.hasPeerClosed.Load():
			s.readBytes = 0
			s.reader.waitUntil(deadline)
		case s.readBytes >= quantumBytes:
			s.readBytes = 0
			s.reader.YieldThread()
		default:
			return nil
		}
	}
}

// Read implements net.Conn. A short read shows that the socket is drained (epoll(7)), so it makes one system call for each arrival.
func (s *Socket) Read(buffer []byte) (int, error) {
	for {
		if err := s.WaitForInput(); err != nil {
			return 0, err
		}
		if byteCount, err := s.ReadAvailable(buffer); byteCount > 0 || err != nil || len(buffer) == 0 {
			return byteCount, err
		}
	}
}

// ReadAvailable is Read without waiting: it may return 0 and no error.
func (s *Socket) ReadAvailable(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	buffer = buffer[:min(len(buffer), quantumBytes)]
	s.mayHaveInput.Store(false)
	byteCount, errno := s.callKernel(unix.SYS_READ, unsafe.Pointer(&buffer[0]), len(buffer))
	if byteCount == len(buffer) || errno == unix.EINTR {
		s.mayHaveInput.Store(true)
	}
	switch {
	case errno == 0 && byteCount == 0:
		return 0, io.EOF
	case errno == 0 || errno == unix.EAGAIN || errno == unix.EINTR || s.isClosed.Load():
		s.readBytes += byteCount
		return byteCount, nil
	}
	return 0, s.createError("read", errno)
}

// callKernel makes a non-blocking system call without telling Go's scheduler, which would hand this thread's
// processor to another thread whenever the call takes 20 µs.
func (s *Socket) callKernel(trap uintptr, argument unsafe.Pointer, count int) (int, unix.Errno) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.isClosed.Load() {
		return 0, unix.EBADF
	}
	result, _, errno := unix.RawSyscall(trap, uintptr(s.descriptor), uintptr(argument), uintptr(count))
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

// Write implements net.Conn. It blocks the calling thread while the socket is full.
func (s *Socket) Write(data []byte) (int, error) {
	s.plainMutex.Lock()
	defer s.plainMutex.Unlock()
	return s.writeBuffers(&s.plainWriter, [][]byte{data})
}

// writeBuffers modifies the elements of buffers, but not their bytes.
func (s *Socket) writeBuffers(f *Fiber, buffers [][]byte) (totalBytes int, err error) {
	var inlineVectors [inlineVectorCount]unix.Iovec
	vectors := inlineVectors[:0]
	if len(buffers) > inlineVectorCount {
		vectors = make([]unix.Iovec, 0, min(len(buffers), maxVectorCount))
	}
	for isRetry := false; ; {
		vectors = vectors[:0]
		for index, offeredBytes := 0, 0; index < len(buffers) && len(vectors) < cap(vectors) && offeredBytes < quantumBytes; index++ {
			if length := min(len(buffers[index]), 2*quantumBytes); length > 0 {
				vectors = append(vectors, unix.Iovec{Base: &buffers[index][0], Len: uint64(length)})
				offeredBytes += length
			}
		}
		if len(vectors) == 0 {
			return totalBytes, nil
		}
		deadline := s.writeDeadline.Load()
		if err := s.checkUsable("write", deadline); err != nil {
			return totalBytes, err
		}
		byteCount, errno := s.callKernel(unix.SYS_WRITEV, unsafe.Pointer(&vectors[0]), len(vectors))
		switch {
		case errno == unix.EAGAIN && !isRetry:
			// The event may have come before the flag was set, so the call is repeated once.
			s.isWriteBlocked.Store(true)
		case errno == unix.EAGAIN:
			f.waitUntil(deadline)
		case errno != 0 && errno != unix.EINTR && !s.isClosed.Load():
			return totalBytes, s.createError("write", errno)
		}
		isRetry = errno == unix.EAGAIN && !isRetry
		totalBytes += byteCount
		for remainingBytes := byteCount; remainingBytes > 0; {
			consumedBytes := min(remainingBytes, len(buffers[0]))
			if buffers[0], remainingBytes = buffers[0][consumedBytes:], remainingBytes-consumedBytes; len(buffers[0]) == 0 {
				buffers = buffers[1:]
			}
		}
		if f == &s.writer {
			if s.writtenBytes += byteCount; s.writtenBytes >= quantumBytes {
				s.writtenBytes = 0
				f.YieldThread()
			}
		}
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
	s.reader.SendWakeup()
	s.wakeWriters()
	return unix.Close(s.descriptor)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

func convertDeadline(deadline time.Time) *time.Time {
	if deadline.IsZero() {
		return nil
	}
	return new(deadline)
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	_ = s.SetReadDeadline(deadline)
	return s.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline.Store(convertDeadline(deadline))
	s.reader.SendWakeup()
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline.Store(convertDeadline(deadline))
	s.wakeWriters()
	return nil
}
