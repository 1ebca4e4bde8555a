package nbd

import (
	"sync"

	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	socketBufferBytes = 64 << 10
	// streamBufferBytes is small because a connection that is not polled keeps it while idle.
	streamBufferBytes = 4 << 10
	// minDirectReadBytes is the remainder of a payload from which a system call of its own is
	// cheaper than a copy.
	minDirectReadBytes = 16 << 10
	// A paused connection keeps the rest of its last read. A tenant with more than
	// maxFullReadPausedCount of them therefore gets small reads.
	maxFullReadPausedCount = 64
)

var socketBufferPool = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}

// receiveRequests passes the input to decoder until either fails, and returns the cause.
func (c *connection) receiveRequests(decoder *requestDecoder) error {
	read := c.stream.Read
	readAvailable := func(buffer []byte) (err error) {
		for err == nil {
			if decoder.hasIncompleteRequest() {
				c.receiveTimer.startTimer()
			}
			err = decoder.readInput(read, buffer, min(len(buffer), minDirectReadBytes))
		}
		return err
	}
	var step func() error
	if _, isPolled := c.socket.(socketio.PolledSocket); isPolled {
		step = func() error { // An idle connection holds no buffer.
			buffer, _ := socketBufferPool.Get().(*[socketBufferBytes]byte)
			defer socketBufferPool.Put(buffer)
			if c.budget.getTenant().pausedCount.Load() > maxFullReadPausedCount {
				return readAvailable(buffer[:streamBufferBytes])
			}
			return readAvailable(buffer[:])
		}
	} else {
		buffer := make([]byte, streamBufferBytes)
		step = func() error { return readAvailable(buffer) }
	}
	defer c.receiveTimer.stopTimer()
	return c.reader.RunSteps(step)
}
