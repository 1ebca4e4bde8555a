package nbd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	socketBufferBytes = 64 << 10
	// streamBufferBytes is small because a connection keeps it while idle, and TLS has its own buffer.
	streamBufferBytes = 4 << 10
	// minDirectReadBytes is the remainder of a payload from which a system call of its own is
	// cheaper than a copy.
	minDirectReadBytes = 16 << 10
	// closeCheckInterval: see receiveFromSocket.
	closeCheckInterval = 500 * time.Millisecond
)

var socketBufferPool = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}

// receiveRequests passes the input to decoder until either fails, and returns the cause.
func (c *connection) receiveRequests(decoder *requestDecoder) error {
	var err error
	if socket, isKernelSocket := c.stream.(syscall.Conn); isKernelSocket {
		err = c.receiveFromSocket(socket, decoder)
	} else {
		err = c.receiveFromStream(decoder)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("request is incomplete after %s: %w", c.server.limits.TransferTimeout, err)
	}
	return err
}

func (c *connection) receiveFromStream(decoder *requestDecoder) error {
	buffer := make([]byte, streamBufferBytes)
	var deadline time.Time
	for {
		if !deadline.Equal(decoder.deadline) {
			deadline = decoder.deadline
			c.setReadDeadline(deadline)
		}
		if _, err := decoder.readInput(c.stream, buffer, len(buffer)); err != nil {
			return err
		}
	}
}

// receiveFromSocket makes one read system call for each arrival, and holds no buffer while it waits.
//
// net.Conn.Read makes a second call, which fails with EAGAIN, before each wait. A short read of a
// stream socket already shows that it is drained (epoll(7)), and the poller keeps every later
// event as long as RawConn.Read does not return. The exception is a close that shares its event
// with the last data. So a deadline restarts the loop closeCheckInterval after a read.
func (c *connection) receiveFromSocket(socket syscall.Conn, decoder *requestDecoder) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var reader descriptorReader
	var isCheckScheduled bool
	var readError error
	drainSocket := func(descriptor uintptr) (isFinished bool) {
		reader.descriptor = int(descriptor)
		buffer, _ := socketBufferPool.Get().(*[socketBufferBytes]byte)
		defer socketBufferPool.Put(buffer)
		for {
			isShort, err := decoder.readInput(&reader, buffer[:], minDirectReadBytes)
			if err != nil {
				readError = err
				return !errors.Is(err, syscall.EAGAIN)
			}
			if !isCheckScheduled {
				isCheckScheduled = true
				c.setReadDeadline(time.Now().Add(closeCheckInterval))
			}
			if isShort {
				return false
			}
		}
	}
	for {
		isCheckScheduled = false
		c.setReadDeadline(decoder.deadline)
		err := rawSocket.Read(drainSocket)
		if err == nil {
			return readError
		}
		isRequestExpired := !decoder.deadline.IsZero() && time.Until(decoder.deadline) <= 0
		if !errors.Is(err, os.ErrDeadlineExceeded) || isRequestExpired || c.stopContext.Err() != nil {
			return err
		}
	}
}

// descriptorReader reads a non-blocking socket. It returns a bare EAGAIN if there is no input.
type descriptorReader struct{ descriptor int }

func (r *descriptorReader) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := syscall.Read(r.descriptor, buffer)
		switch {
		case err == nil && byteCount == 0:
			return 0, io.EOF
		case err == nil:
			return byteCount, nil
		case errors.Is(err, syscall.EAGAIN):
			return 0, err
		case !errors.Is(err, syscall.EINTR):
			return 0, &net.OpError{Op: "read", Net: "nbd", Err: err}
		}
	}
}
