package nbd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

// A timeout that closes a client counts only the time in which the server runs. The deadline of a
// socket would also expire while the process is stopped, or waits for memory.

// scanTimer counts the scans for which a connection has waited for its client, from 1.
// It is 0 while the connection does not wait.
type scanTimer struct{ scanCount atomic.Int64 }

func (t *scanTimer) startTimer()   { t.scanCount.CompareAndSwap(0, 1) }
func (t *scanTimer) restartTimer() { t.scanCount.Store(1) }
func (t *scanTimer) stopTimer()    { t.scanCount.Store(0) }

// advanceTimer is called in each scan.
func (t *scanTimer) advanceTimer(timeout time.Duration) (isExpired bool) {
	count := t.scanCount.Load()
	isWaiting := count > 0 && t.scanCount.CompareAndSwap(count, count+1)
	return isWaiting && time.Duration(count)*scanInterval > timeout
}

func (t *scanTimer) isRunning() bool { return t.scanCount.Load() > 0 }

// isAwaitingInput returns false if the server has yet to read input that has arrived.
func (c *connection) isAwaitingInput() bool {
	unreadBytes, _ := network.CountUnreadBytes(c.socket)
	return unreadBytes == 0
}

// isAwaitingAcknowledgement returns false if the client has taken all output.
func (c *connection) isAwaitingAcknowledgement() bool {
	queuedBytes, err := network.CountUnacknowledgedBytes(c.socket)
	return err != nil || queuedBytes > 0
}

// enforceTransferTimeout is called in each scan.
func (c *connection) enforceTransferTimeout() {
	timeout := c.server.limits.TransferTimeout
	isInputLate := c.receiveTimer.isRunning() && c.socketMemory.getInputDelay() == 0 && c.isAwaitingInput()
	isOutputLate := c.sendTimer.isRunning() && c.isAwaitingAcknowledgement()
	var transfer string
	switch {
	case isInputLate && c.receiveTimer.advanceTimer(timeout):
		transfer = "request"
	case isOutputLate && c.sendTimer.advanceTimer(timeout):
		transfer = "reply"
	default:
		return
	}
	c.logFailure("NBD connection failed",
		fmt.Errorf("%s is incomplete after %s: %w", transfer, timeout, os.ErrDeadlineExceeded))
	c.resetConnection()
}

// expireSocketAfter makes the socket's reads and writes fail after timeout, unless stop is called first.
func (c *connection) expireSocketAfter(timeout time.Duration) (stop func()) {
	ctx, cancel := clock.WithRunningTimeout(context.Background(), timeout)
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			_ = c.socket.SetDeadline(time.Now())
		}
	})
	return cancel
}
