package nbd

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/socketio"
)

const confirmationRetryDelay = 500 * time.Millisecond

// OrderPosition is a moment in the order of a volume's connections at one owner. The zero value is none.
type OrderPosition struct {
	// OrderID changes whenever the owner may not know all earlier writers.
	OrderID uint64
	// AcceptCount is the number of connections that the owner had accepted.
	AcceptCount uint64
}

// IsAtLeast is false for positions of different orders.
func (p OrderPosition) IsAtLeast(other OrderPosition) bool {
	return p.OrderID == other.OrderID && p.AcceptCount >= other.AcceptCount
}

// WriteOrigin describes the client for which a proxy sends a write, trim or write-zeroes.
type WriteOrigin struct {
	// ConfirmedPosition was received before a moment at which the client was open.
	ConfirmedPosition OrderPosition
	IsFirstWrite      bool
}

// forwardingInfo is from the reply to GO. It is zero without the forwarding option.
type forwardingInfo struct {
	connectionKey uint64
	position      OrderPosition
}

// clientForwarding is the proxy's end of the forwarding option.
type clientForwarding struct {
	forwardingInfo
	options            DialOptions
	noticeAcceptCount  atomic.Uint64
	probes             chan uint64
	receivedProbeCount atomic.Uint64
}

// negotiateForwarding accepts the refusal of a node that has not been upgraded yet.
func (h *clientHandshake) negotiateForwarding() error {
	_, _, err := h.exchangeOption(optionForwarding, byteOrder.AppendUint32(nil, forwardingOptionVersion))
	return err
}

func findForwardingInfo(replies [][]byte) forwardingInfo {
	for _, reply := range replies {
		if len(reply) == forwardingInfoBytes && byteOrder.Uint16(reply) == infoForwarding {
			return forwardingInfo{byteOrder.Uint64(reply[2:]), OrderPosition{byteOrder.Uint64(reply[10:]), byteOrder.Uint64(reply[18:])}}
		}
	}
	return forwardingInfo{}
}

// HasForwarding reports whether the server has accepted DialOptions.UseForwarding.
func (c *Client) HasForwarding() bool { return c.forwarding.position.OrderID != 0 }

// GetOrderPosition returns the last position that the server has sent.
func (c *Client) GetOrderPosition() OrderPosition {
	position := c.forwarding.position
	position.AcceptCount = max(position.AcceptCount, c.forwarding.noticeAcceptCount.Load())
	return position
}

// GetProbeChannel returns a channel with the number of each write that waits for ConfirmWrites.
func (c *Client) GetProbeChannel() <-chan uint64 { return c.forwarding.probes }

// ConfirmWrites answers a probe. The clients of the writes from the probed one up to lastWriteNumber
// must have been open after its receipt. It fails only if ctx ends.
func (c *Client) ConfirmWrites(ctx context.Context, lastWriteNumber uint64) error {
	probeNumber := c.forwarding.receivedProbeCount.Load()
	c.sendConfirmationCommand(probeNumber, lastWriteNumber)
	// The server does not read a connection that is full of requests.
	for c.hasPendingWrite(lastWriteNumber) && c.sendConfirmationOption(ctx, probeNumber, lastWriteNumber) != nil {
		if !clock.SleepFor(ctx, confirmationRetryDelay) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *Client) hasPendingWrite(lastWriteNumber uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.slots, func(slot requestSlot) bool {
		return slot.request != nil && slot.request.WriteNumber != 0 && slot.request.WriteNumber <= lastWriteNumber
	})
}

func (c *Client) sendConfirmationCommand(probeNumber, lastWriteNumber uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeError == nil {
		c.appendHeader(requestHeader{command: commandConfirm, cookie: probeNumber, offset: lastWriteNumber}, WriteOrigin{})
		c.writer.SendWakeup()
	}
}

func (c *Client) sendConfirmationOption(ctx context.Context, probeNumber, lastWriteNumber uint64) error {
	data := byteOrder.AppendUint32(nil, confirmationOptionVersion)
	data = byteOrder.AppendUint64(byteOrder.AppendUint64(data, c.forwarding.connectionKey), probeNumber)
	data = byteOrder.AppendUint64(data, lastWriteNumber)
	handshake, err := dialServer(ctx, c.GetURI(), c.forwarding.options, func(h *clientHandshake) error {
		if err := h.beginOptions(); err != nil {
			return err
		}
		_, refusal, err := h.exchangeOption(optionConfirmation, data)
		if refusal != nil {
			return refusal
		}
		return err
	})
	if err != nil {
		return err
	}
	return socketio.GetSocket(handshake.stream).Close()
}

func (r *replyReader) decodeOrderNotice() error {
	forwarding := &r.client.forwarding
	forwarding.noticeAcceptCount.Store(byteOrder.Uint64(r.header[24:]))
	if writeNumber := byteOrder.Uint64(r.header[16:]); writeNumber != 0 {
		forwarding.receivedProbeCount.Add(1)
		select {
		case forwarding.probes <- writeNumber:
		default: // A server sends one probe at a time.
		}
	}
	r.expectReply()
	return nil
}

// appendHeader requires c.mutex.
func (c *Client) appendHeader(header requestHeader, origin WriteOrigin) {
	if c.HasForwarding() && origin.IsFirstWrite {
		header.flags |= flagFirstWrite
	}
	c.unsent.headers = appendRequestHeader(c.unsent.headers, header, c.hasWriteNumbers)
	if !c.HasForwarding() {
		return
	}
	if origin.ConfirmedPosition.OrderID == c.forwarding.position.OrderID {
		header.confirmedNumber = origin.ConfirmedPosition.AcceptCount
	}
	c.unsent.headers = byteOrder.AppendUint64(c.unsent.headers, header.confirmedNumber)
}
