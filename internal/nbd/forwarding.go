package nbd

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

// The private forwarding option extends a writeOrder to the clients of a proxy, whose own open socket
// says nothing about them. Each client counts as a connection: its first write gets an acceptNumber, and
// each write's header has its client's confirmedNumber. The probe of a write is an order notice. The proxy
// answers it on its own connection, which may be full of requests, and on a new one, which may not be accepted.
const (
	optionForwarding        = 0x45505646 // "EPVF"
	forwardingOptionBytes   = 4          // version(4)
	forwardingOptionVersion = 2

	optionConfirmation        = 0x45505643 // "EPVC"
	confirmationOptionBytes   = 28         // version(4) connectionKey(8) probeNumber(8) lastWriteNumber(8)
	confirmationOptionVersion = 1
	// commandConfirm has probeNumber as its cookie, lastWriteNumber as its offset, and no reply.
	commandConfirm Command = 0x4543 // "EC"

	infoForwarding      = 0x4546 // "EF"
	forwardingInfoBytes = 26     // type(2) connectionKey(8) orderID(8) acceptCount(8)

	// An order notice has the layout of a write's reply, with the probed write's number, or 0, as its
	// epoch, and Server.acceptCount as its sequence.
	orderNoticeCookie = 1

	// orderRetention keeps a proxy's confirmed numbers valid between its connections.
	orderRetention = 10 * time.Minute
	// proxyPollInterval is the period of the checks of a probed proxy's socket.
	proxyPollInterval = 100 * time.Millisecond
)

// forwardingState is the server's state of a proxy's connection.
type forwardingState struct {
	sessionID, connectionKey uint64
	// connection.confirmedNumber applies up to the write with lastConfirmedWriteNumber.
	lastConfirmedWriteNumber uint64
	// confirmations has the lastWriteNumber of each probe's first confirmation.
	confirmations      chan uint64
	answeredProbeCount atomic.Uint64
	isNoticeDue        atomic.Bool
	// probedWriteNumber is 0 unless the next notice is a probe.
	probedWriteNumber atomic.Uint64
}

func generateKey() uint64 {
	var encoded [8]byte
	_, _ = rand.Read(encoded[:]) // It never fails.
	return byteOrder.Uint64(encoded[:]) | 1
}

func (h *serverHandshake) handleForwarding(data []byte) {
	if h.client.SessionID == 0 || !h.features.hasWriteNumbers {
		h.refuseOption(replyErrorUnsupported, "the forwarding option must follow the session and resend options")
	} else if h.answerPrivateOption("forwarding", data, forwardingOptionVersion, forwardingOptionBytes) {
		h.features.hasForwarding = true
	}
}

// beginForwarding adds the forwarding information to the reply to GO.
func (h *serverHandshake) beginForwarding() {
	state := &h.forwarding
	state.sessionID, state.connectionKey = h.client.SessionID, generateKey()
	state.confirmations = make(chan uint64, 1)
	h.server.confirmations.Store(state.connectionKey, state)
	h.order.mutex.Lock()
	h.order.proxies[h.connection] = struct{}{}
	h.order.mutex.Unlock()

	info := byteOrder.AppendUint64(byteOrder.AppendUint16(nil, infoForwarding), state.connectionKey)
	info = byteOrder.AppendUint64(byteOrder.AppendUint64(info, h.orderID), h.server.acceptCount.Load())
	h.appendOptionReply(replyInfo, info)
}

// leaveWriteOrder is called once if c has an export.
func (c *connection) leaveWriteOrder() {
	server, volume := c.server, c.info.Volume
	if !c.features.hasForwarding {
		server.releaseWriteOrder(volume)
		return
	}
	server.confirmations.Delete(c.forwarding.connectionKey)
	c.order.mutex.Lock()
	delete(c.order.proxies, c)
	previous := c.order.retentionTimer
	c.order.retentionTimer = time.AfterFunc(orderRetention, func() { server.releaseWriteOrder(volume) })
	c.order.mutex.Unlock()
	if previous != nil && previous.Stop() {
		server.releaseWriteOrder(volume)
	}
}

func (h *serverHandshake) handleConfirmation(data []byte) {
	if !h.answerPrivateOption("confirmation", data, confirmationOptionVersion, confirmationOptionBytes) {
		return
	}
	if state, isOpen := h.server.confirmations.Load(byteOrder.Uint64(data[4:])); isOpen {
		state.(*forwardingState).acceptConfirmation(byteOrder.Uint64(data[12:]), byteOrder.Uint64(data[20:]))
	}
}

// acceptConfirmation ignores a repeated confirmation, which must not answer a later probe.
func (s *forwardingState) acceptConfirmation(probeNumber, lastWriteNumber uint64) {
	if !s.answeredProbeCount.CompareAndSwap(probeNumber-1, probeNumber) {
		return
	}
	select {
	case s.confirmations <- lastWriteNumber:
	default:
	}
}

func (c *connection) scheduleOrderNotice() {
	if !c.forwarding.isNoticeDue.Swap(true) {
		c.writer.SendWakeup()
	}
}

// appendOrderNotice adds the notice that is due to s.requests.
func (s *replySender) appendOrderNotice() {
	c := s.connection
	if !c.features.hasForwarding || !c.forwarding.isNoticeDue.Swap(false) {
		return
	}
	notice := c.newServerRequest(requestHeader{command: CommandWrite, cookie: orderNoticeCookie}, budgetUsage{})
	notice.Epoch = c.forwarding.probedWriteNumber.Swap(0)
	notice.Sequence = c.server.acceptCount.Load()
	s.requests = append(s.requests, notice)
}

// probeProxy returns once the proxy has confirmed that the client of request is open. A proxy can be
// paused, unlike a peer's TCP, so the probe delays new writers only for a time that doubles with probeIndex.
func (c *connection) probeProxy(request *serverRequest, probeIndex int) error {
	c.forwarding.probedWriteNumber.Store(request.header.writeNumber)
	c.scheduleOrderNotice()
	reservationEnd, timeout := time.After(time.Second<<min(probeIndex, maxProbeCount)), c.server.limits.TransferTimeout
	expiry, cancel := clock.WithRunningTimeout(context.Background(), timeout)
	defer cancel()
	for expiry.Err() == nil || network.HasRecentTraffic(c.socket, timeout) {
		select {
		case c.forwarding.lastConfirmedWriteNumber = <-c.forwarding.confirmations:
			return nil
		case <-c.stopContext.Done():
			return context.Cause(c.stopContext)
		case <-reservationEnd:
			c.order.endProbe(c)
		case <-time.After(proxyPollInterval):
			if err := network.CheckPeerOpen(c.socket); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the proxy has not confirmed that its client is open: %w", os.ErrDeadlineExceeded)
}
