package nbd

import (
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
)

// New writers wait for the writes that were pending at a proxy's handshake. They could otherwise end each
// of its connections before a write is complete. Each such write but the last has flagKeepReservation.

// reservationIdleTimeout ends the reservation of a proxy that is paused or unreachable.
const reservationIdleTimeout = time.Second

// writeReservation tells whether a proxy's connection uses its entry in writeOrder.probes.
type writeReservation struct {
	hasRecentInput, isInputPaused atomic.Bool
}

// ReserveWrites extends the reservation of ForwardingHasWrites up to the write with lastWriteNumber.
// It has no effect if the server lacks the forwarding option.
func (c *Client) ReserveWrites(lastWriteNumber uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasForwarding {
		c.lastReservedNumber = lastWriteNumber
	}
}

// beginForwarding precedes the reply to GO, after which the proxy checks its clients.
func (o *writeOrder) beginForwarding(c *connection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	c.confirmedNumber = c.server.acceptCount.Load()
	if c.features.forwarding&ForwardingHasWrites != 0 {
		o.probes[c] = c.confirmedNumber
		c.reservation.hasRecentInput.Store(true)
		go c.expireReservation()
	}
}

func (o *writeOrder) hasReservation(c *connection) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isReserved := o.probes[c]
	return isReserved
}

// expireReservation does not count the time for which the proxy waits for the server, unless it waits for memory.
func (c *connection) expireReservation() {
	defer c.order.endProbe(c)
	for clock.SleepFor(c.stopContext, reservationIdleTimeout) && c.order.hasReservation(c) {
		isAwaitingServer := c.reservation.isInputPaused.Load() || c.unansweredWriteCount.Load() > 0
		hasRecentInput := c.reservation.hasRecentInput.Swap(isAwaitingServer)
		if !hasRecentInput && !isAwaitingServer {
			return
		}
	}
}

// awaitForwardedWrite submits d.partial once no other connection's probe or reservation delays it.
func (d *requestDecoder) awaitForwardedWrite() error {
	c := d.connection
	for c.order.isConfirmed(c) {
		if !clock.SleepFor(c.stopContext, maxPeerPollInterval) {
			break
		}
		if c.order.submitInOrder(c, d.partial) {
			d.partial = nil
			return nil
		}
	}
	return errDisconnectRequested // The proxy resends the write, unless its client has closed.
}
