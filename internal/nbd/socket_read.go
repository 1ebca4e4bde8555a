package nbd

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/reactor"
)

const (
	socketBufferBytes = 64 << 10
	// streamBufferBytes is small because a connection keeps it while idle, and TLS has its own buffer.
	streamBufferBytes = 4 << 10
	// minDirectReadBytes is the remainder of a payload from which a system call of its own is
	// cheaper than a copy.
	minDirectReadBytes = 16 << 10
)

var socketBufferPool = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}

// receiveRequests passes the input to decoder until either fails, and returns the cause.
func (c *connection) receiveRequests(decoder *requestDecoder) (err error) {
	var readInput func() error
	if socket, isPolled := c.stream.(*reactor.Socket); isPolled {
		// An idle connection holds no buffer.
		readAvailable := socket.ReadAvailable
		readInput = func() error {
			if err := socket.WaitForInput(); err != nil {
				return err
			}
			buffer, _ := socketBufferPool.Get().(*[socketBufferBytes]byte)
			defer socketBufferPool.Put(buffer)
			return decoder.readInput(readAvailable, buffer[:], minDirectReadBytes)
		}
	} else {
		read, buffer := c.stream.Read, make([]byte, streamBufferBytes)
		readInput = func() error { return decoder.readInput(read, buffer, len(buffer)) }
	}
	for deadline := (time.Time{}); err == nil; err = readInput() {
		if !deadline.Equal(decoder.deadline) {
			deadline = decoder.deadline
			c.setReadDeadline(deadline)
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("request is incomplete after %s: %w", c.server.limits.TransferTimeout, err)
	}
	return err
}
