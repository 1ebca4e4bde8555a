package nbd

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

// A closed client's requests can stay in the buffers of both kernels for any time, and its FIN is
// behind them. So once a later connection has modified a volume, an earlier one submits no
// modification until its peer is confirmed to have been open after the later one was accepted.
//
// The evidence is TCP's acknowledgement of new output, which a closed socket answers with a reset.
// The output is a probe: the start of the next reply to a modification.

const (
	// Each probe sends one byte of the reply's magic number, which has four.
	lastProbeIndex = 3
	// The kernel signals no acknowledgement, so it is polled at intervals that double.
	minPeerPollInterval, maxPeerPollInterval = 100 * time.Microsecond, 10 * time.Millisecond
)

// writeOrder orders the modifications of one volume's connections, by their acceptNumber.
type writeOrder struct {
	// connectionCount is guarded by Server.mutex.
	connectionCount int

	mutex sync.Mutex
	// lastWriterNumber is the highest of a connection that has submitted a modification.
	lastWriterNumber uint64
	// probes has the confirmedNumber that each last probe in progress will establish. A higher
	// lastWriterNumber would invalidate the probe, which cannot be repeated. beginForwarding adds entries too.
	probes map[*connection]uint64
}

func (s *Server) acquireWriteOrder(volume string) *writeOrder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.orders[volume] == nil {
		s.orders[volume] = &writeOrder{probes: map[*connection]uint64{}}
	}
	s.orders[volume].connectionCount++
	return s.orders[volume]
}

func (s *Server) releaseWriteOrder(volume string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.orders[volume].connectionCount--
	if s.orders[volume].connectionCount == 0 {
		delete(s.orders, volume)
	}
}

// submitInOrder returns false if request has to wait, for c's peer or for another connection's probe.
func (o *writeOrder) submitInOrder(c *connection, request *serverRequest) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if max(o.lastWriterNumber, c.minConfirmedNumber) > c.confirmedNumber {
		return false
	}
	if c.acceptNumber > o.lastWriterNumber && c.isNewWriter() {
		for _, number := range o.probes {
			if number < c.acceptNumber {
				return false
			}
		}
		o.lastWriterNumber = c.acceptNumber
	}
	if request.header.flags&flagKeepReservation == 0 {
		delete(o.probes, c)
	}
	c.submitRequest(request)
	return true
}

func (o *writeOrder) isConfirmed(c *connection) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return max(o.lastWriterNumber, c.minConfirmedNumber) <= c.confirmedNumber
}

// beginProbe returns the confirmedNumber that the probe establishes.
func (o *writeOrder) beginProbe(c *connection) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.probes[c] = c.server.acceptCount.Load()
	return o.probes[c]
}

func (o *writeOrder) endProbe(c *connection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.probes, c)
}

// awaitSubmission submits the first request of c.orderQueue, unless it returns an error.
func (c *connection) awaitSubmission(request *serverRequest) error {
	for probeIndex := 0; c.stopContext.Err() == nil; {
		switch {
		case !request.Command.IsModification():
			c.submitRequest(request)
			return nil
		case c.order.submitInOrder(c, request):
			return nil
		case c.order.isConfirmed(c), probeIndex == 0 && c.orderQueue.awaitsProbedReply.Load():
			clock.SleepFor(c.stopContext, maxPeerPollInterval)
		case c.socket.LocalAddr().Network() == "unix":
			c.confirmedNumber = c.server.acceptCount.Load()
			if err := network.CheckPeerOpen(c.socket); err != nil {
				return err
			}
		default:
			if probeIndex == 0 {
				c.probeMutex.Lock()
				defer c.probeMutex.Unlock()
			}
			if isSubmitted, err := c.probeAndSubmit(request, probeIndex); err != nil || isSubmitted {
				return err
			}
			probeIndex++
		}
	}
	return context.Cause(c.stopContext)
}

// probeAndSubmit returns false if a connection that was accepted during the probe has modified the
// volume. Only the last probe delays such connections, so an unreachable peer's first one delays none.
func (c *connection) probeAndSubmit(request *serverRequest, probeIndex int) (isSubmitted bool, _ error) {
	number := c.server.acceptCount.Load()
	if max(probeIndex, int(c.probeCount.Load())) >= lastProbeIndex {
		number = c.order.beginProbe(c)
		defer c.order.endProbe(c)
	}
	c.probeStall.restartTimer()
	defer c.probeStall.stopTimer()
	if _, err := c.probePeer(); err != nil {
		return false, err
	}
	c.confirmedNumber = number
	c.orderQueue.awaitsProbedReply.Store(true)
	return c.order.submitInOrder(c, request), nil
}

// probePeer sends one more byte of the next reply to a modification, and waits for its acknowledgement.
// It returns false if every modification is answered before that.
func (c *connection) probePeer() (isConfirmed bool, _ error) {
	writtenBytes, err := network.CountWrittenBytes(c.socket)
	if err != nil {
		return false, err
	}
	probe := c.newServerRequest(requestHeader{command: CommandWrite}, budgetUsage{})
	probe.replyPart = replyProbe
	probe.CompleteRequest(nil)

	timeout := c.server.limits.TransferTimeout
	ctx, cancel := context.WithTimeoutCause(c.stopContext, timeout,
		fmt.Errorf("the client has not acknowledged the start of a reply: %w", os.ErrDeadlineExceeded))
	defer cancel()
	return c.awaitAcknowledgement(ctx, writtenBytes, func() bool { return c.unansweredWriteCount.Load() > 0 })
}

// awaitAcknowledgement returns true once the peer has acknowledged more than writtenBytes,
// and false once shouldWait returns false.
func (c *connection) awaitAcknowledgement(ctx context.Context, writtenBytes uint64, shouldWait func() bool) (bool, error) {
	for interval := minPeerPollInterval; ; interval = min(2*interval, maxPeerPollInterval) {
		if err := network.CheckPeerOpen(c.socket); err != nil {
			return false, err
		}
		acknowledgedBytes, err := network.CountAcknowledgedBytes(c.socket)
		if isAcknowledged := acknowledgedBytes > writtenBytes; err != nil || isAcknowledged || !shouldWait() {
			return isAcknowledged, err
		}
		if !clock.SleepFor(ctx, interval) {
			return false, context.Cause(ctx)
		}
	}
}
