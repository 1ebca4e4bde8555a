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
// says nothing about them. Each client counts as a connection: its first request gets an acceptNumber,
// and each write's header has its client's confirmedNumber. The probe of a write is an order notice,
// which the proxy answers with a confirmation.
const (
	optionForwarding        = 0x45505646 // "EPVF"
	forwardingOptionBytes   = 4          // version(4)
	forwardingOptionVersion = 3

	infoForwarding      = 0x4546 // "EF"
	forwardingInfoBytes = 26     // type(2) reserved(8) orderID(8) acceptCount(8)

	// An order notice has the layout of a write's reply, with the probed write's number, or 0, as its
	// epoch, and Server.acceptCount as its sequence.
	orderNoticeCookie = 1

	// orderRetention keeps a proxy's confirmed numbers valid between its connections.
	orderRetention = 10 * time.Minute
	// proxyPollInterval is the period at which a probe checks the proxy's socket, and ends a pause.
	proxyPollInterval = 20 * time.Millisecond
)

// forwardingState is the server's state of a proxy's connection.
type forwardingState struct {
	// confirmedNumber applies to the writes that lastConfirmation covers. Both belong to the goroutine
	// that submits.
	lastConfirmation confirmation
	confirmedNumber  uint64
	confirmations    chan confirmation
	// isConfirmationDue is true from the sending of a probe until the receipt of its commandConfirm.
	isConfirmationDue atomic.Bool
	// interruptPause ends the last requestDecoder.awaitAdmission.
	interruptPause atomic.Pointer[context.CancelFunc]
	isNoticeDue    atomic.Bool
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
		return
	}
	if len(data) == forwardingOptionBytes && byteOrder.Uint32(data) < forwardingOptionVersion {
		h.refuseOption(replyErrorUnsupported,
			"forwarding option has version=%d, expected %d: upgrade epochvol on the host of this shared "+
				"attachment to the release of the nodes, and restart its `attach` or host service",
			byteOrder.Uint32(data), forwardingOptionVersion)
		return
	}
	if h.answerPrivateOption("forwarding", data, forwardingOptionVersion, forwardingOptionBytes) {
		h.features.hasForwarding = true
	}
}

// beginForwarding adds the forwarding information to the reply to GO.
func (h *serverHandshake) beginForwarding() {
	h.forwarding.confirmations = make(chan confirmation, 1)
	h.order.mutex.Lock()
	h.proxyElement = h.order.proxies.PushBack(h.connection)
	h.order.mutex.Unlock()

	info := byteOrder.AppendUint64(byteOrder.AppendUint16(nil, infoForwarding), 0)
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
	c.order.mutex.Lock()
	c.order.proxies.Remove(c.proxyElement)
	previous := c.order.retentionTimer
	c.order.retentionTimer = time.AfterFunc(orderRetention, func() { server.releaseWriteOrder(volume) })
	c.order.mutex.Unlock()
	if previous != nil && previous.Stop() {
		server.releaseWriteOrder(volume)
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
	if notice.Epoch != 0 {
		c.forwarding.isConfirmationDue.Store(true)
	}
	notice.Sequence = c.server.acceptCount.Load()
	s.requests = append(s.requests, notice)
}

// probeProxy returns once the proxy has answered a probe for request. A proxy can be
// paused, unlike a peer's TCP, so the probe delays new clients only for a time that doubles with probeIndex.
func (c *connection) probeProxy(request *serverRequest, probeIndex int) error {
	c.forwarding.probedWriteNumber.Store(request.header.writeNumber)
	c.scheduleOrderNotice()
	reservationEnd, timeout := time.After(time.Second<<min(probeIndex, maxProbeCount)), c.server.limits.TransferTimeout
	expiry, cancel := clock.WithRunningTimeout(context.Background(), timeout)
	defer cancel()
	for expiry.Err() == nil || network.HasRecentTraffic(c.socket, timeout) {
		select {
		case c.forwarding.lastConfirmation = <-c.forwarding.confirmations:
			return nil
		case <-c.stopContext.Done():
			return context.Cause(c.stopContext)
		case <-reservationEnd:
			c.order.endProbe(c)
		case <-time.After(proxyPollInterval):
			if err := network.CheckPeerOpen(c.socket); err != nil {
				return err
			}
			interruptPause := c.forwarding.interruptPause.Load()
			if interruptPause != nil && c.forwarding.isConfirmationDue.Load() {
				(*interruptPause)()
			}
		}
	}
	return fmt.Errorf("the proxy has not confirmed that its client is open: %w", os.ErrDeadlineExceeded)
}
