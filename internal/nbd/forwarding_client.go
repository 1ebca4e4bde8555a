package nbd

import (
	"cmp"
	"slices"
	"sync/atomic"
)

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

// WriteOrigin describes the client for which a proxy sends a request.
type WriteOrigin struct {
	// ConfirmedPosition was received before a moment at which the client was open.
	ConfirmedPosition OrderPosition
	// IsFirstAccess marks the client's first request for which AccessesData is true.
	IsFirstAccess bool
}

// clientForwarding is the proxy's end of the forwarding option.
type clientForwarding struct {
	isNegotiated bool
	// position is from the reply to GO.
	position          OrderPosition
	noticeAcceptCount atomic.Uint64
	probes            chan uint64
}

func (h *clientHandshake) negotiateForwarding() error {
	return h.requireOption("forwarding", optionForwarding, byteOrder.AppendUint32(nil, forwardingOptionVersion))
}

func findOrderPosition(replies [][]byte) OrderPosition {
	for _, reply := range replies {
		if len(reply) == forwardingInfoBytes && byteOrder.Uint16(reply) == infoForwarding {
			return OrderPosition{byteOrder.Uint64(reply[10:]), byteOrder.Uint64(reply[18:])}
		}
	}
	return OrderPosition{}
}

// GetOrderPosition returns the last position that the server has sent.
func (c *Client) GetOrderPosition() OrderPosition {
	position := c.forwarding.position
	position.AcceptCount = max(position.AcceptCount, c.forwarding.noticeAcceptCount.Load())
	return position
}

// GetProbeChannel returns a channel with the number of each write that waits for ConfirmWrites.
func (c *Client) GetProbeChannel() <-chan uint64 { return c.forwarding.probes }

// ConfirmWrites answers a probe, without blocking. The clients of the writes from the probed one up to
// lastWriteNumber must have been open after its receipt, except for those with discardedNumbers.
//
// The caller must submit no request until onReply is called, which the end of the connection prevents.
// Before that call, the newest requests can complete with ErrSkipped, in reverse order. The caller must
// resend those first, in their original order.
func (c *Client) ConfirmWrites(lastWriteNumber uint64, discardedNumbers []uint64, onReply func()) {
	c.mutex.Lock()
	if c.closeError == nil {
		for _, writeNumber := range discardedNumbers {
			c.appendHeader(requestHeader{command: commandDiscard, offset: writeNumber}, WriteOrigin{})
		}
	}
	c.mutex.Unlock()
	c.SubmitRequest(&Request{Command: commandConfirm, Offset: lastWriteNumber, OnComplete: func(reply *Request) {
		if reply.Err == nil {
			c.completeSkippedRequests(reply.Sequence)
			onReply()
		}
	}})
	c.writer.SendWakeup()
}

func (c *Client) completeSkippedRequests(skippedCount uint64) {
	if skippedCount == 0 {
		return
	}
	c.mutex.Lock()
	pending := slices.DeleteFunc(slices.Clone(c.slots), func(slot requestSlot) bool {
		return slot.request == nil || slot.request.Command == commandConfirm
	})
	c.mutex.Unlock()
	slices.SortFunc(pending, func(a, b requestSlot) int { return cmp.Compare(b.cookie, a.cookie) })
	for _, slot := range pending[:min(skippedCount, uint64(len(pending)))] {
		c.completeRequest(slot.cookie, slot.request, ErrSkipped)
	}
}

func (r *replyReader) decodeOrderNotice() error {
	forwarding := &r.client.forwarding
	forwarding.noticeAcceptCount.Store(byteOrder.Uint64(r.header[24:]))
	if writeNumber := byteOrder.Uint64(r.header[16:]); writeNumber != 0 {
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
	if c.forwarding.isNegotiated && origin.IsFirstAccess {
		header.flags |= flagFirstOfClient
	}
	c.unsent.headers = appendRequestHeader(c.unsent.headers, header, c.hasWriteNumbers)
	if !c.forwarding.isNegotiated {
		return
	}
	if origin.ConfirmedPosition.OrderID == c.forwarding.position.OrderID {
		header.confirmedNumber = origin.ConfirmedPosition.AcceptCount
	}
	c.unsent.headers = byteOrder.AppendUint64(c.unsent.headers, header.confirmedNumber)
}
