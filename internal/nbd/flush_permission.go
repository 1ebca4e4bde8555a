package nbd

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
)

// With the private flush option, the server can permit the holder of an exclusive attachment to
// answer flushes itself. A holder must use the option on one connection at a time.
const (
	optionFlushes        = 0x4550564c // "EPVL"
	flushesOptionBytes   = 4          // version(4)
	flushesOptionVersion = 1

	// A flush notice has the layout of a write's reply. Its epoch is 1 for a grant and 0 for a
	// revocation, and its sequence is FlushPermission.Number.
	flushNoticeCookie = 2
	// commandReturnPermission acknowledges a revocation. It has the number as its offset, and no reply.
	commandReturnPermission Command = 0x4552 // "ER"

	// A client answers a flush only within localFlushPeriod after it sent a write that was
	// acknowledged. A failover follows the end of the owner's lease by more than that, so a client
	// that is cut off reports no successful flush of writes that are already lost.
	localFlushPeriod = 500 * time.Millisecond
	// maxLocalFlushCount bounds the answers after one write, and so the recursion of an OnComplete
	// that submits the next flush.
	maxLocalFlushCount = 64
)

// FlushPermission is blockio.FlushPermission.
type FlushPermission = blockio.FlushPermission

// FlushDelegator is an optional interface of an Export.
type FlushDelegator interface {
	// WatchFlushPermission makes the export call notify with the present permission, and with each
	// later one. notify does not block.
	WatchFlushPermission(notify func(FlushPermission))
	// ReturnFlushPermission passes the client's acknowledgement of the revocation number.
	ReturnFlushPermission(number uint64)
}

// flushNotices is the server's end of the flush option.
type flushNotices struct {
	// unsent is the newest permission, until the sender takes it.
	unsent atomic.Pointer[FlushPermission]
	// unreturnedCount is the number of sent revocations without an acknowledgement.
	unreturnedCount atomic.Int64
}

func (h *serverHandshake) handleFlushes(data []byte) {
	if h.client.SessionID == 0 {
		h.refuseOption(replyErrorUnsupported, "the flush option must follow the session option")
		return
	}
	if h.answerPrivateOption("flush", data, flushesOptionVersion, flushesOptionBytes) {
		h.client.CanAnswerFlushes, h.features.hasFlushNotices = true, true
	}
}

func (c *connection) startFlushNotices() {
	if delegator, canDelegate := c.export.(FlushDelegator); canDelegate && c.features.hasFlushNotices {
		delegator.WatchFlushPermission(func(permission FlushPermission) {
			c.flushNotices.unsent.Store(&permission)
			c.writer.SendWakeup()
		})
	}
}

// appendFlushNotice adds the unsent notice to s.requests.
func (s *replySender) appendFlushNotice() {
	c := s.connection
	if c.flushNotices.unsent.Load() == nil {
		return
	}
	permission := c.flushNotices.unsent.Swap(nil)
	notice := c.newServerRequest(requestHeader{command: CommandWrite, cookie: flushNoticeCookie}, budgetUsage{})
	notice.Sequence = permission.Number
	if permission.IsGranted {
		notice.Epoch = 1
	} else {
		c.flushNotices.unreturnedCount.Add(1)
	}
	s.requests = append(s.requests, notice)
}

// returnFlushPermission accepts one acknowledgement for each revocation, since it takes no memory budget.
func (c *connection) returnFlushPermission(number uint64) error {
	if c.flushNotices.unreturnedCount.Add(-1) < 0 {
		return fmt.Errorf("%w: the return of flush permission number=%d answers no revocation", ErrProtocol, number)
	}
	c.export.(FlushDelegator).ReturnFlushPermission(number)
	return nil
}

// localFlushes is the client's end of the flush option. Client.mutex guards it.
type localFlushes struct {
	isGranted, isDeclined bool
	// lastSendTime is the latest at which an acknowledged write was submitted.
	lastSendTime time.Time
	// remainingCount more flushes can be answered before the next write's reply.
	remainingCount int
}

// negotiateFlushes accepts the refusal of a node of an earlier release, which answers every flush.
func (h *clientHandshake) negotiateFlushes() error {
	_, _, err := h.exchangeOption(optionFlushes, byteOrder.AppendUint32(nil, flushesOptionVersion))
	return err
}

// getSendTime returns the zero time for a request that can permit no flush.
func (f *localFlushes) getSendTime(command Command) time.Time {
	if f.isGranted && command.IsModification() {
		return time.Now()
	}
	return time.Time{}
}

// recordSuccess takes the result of getSendTime.
func (f *localFlushes) recordSuccess(sendTime time.Time) {
	if sendTime.After(f.lastSendTime) {
		f.lastSendTime = sendTime
	}
	if !sendTime.IsZero() {
		f.remainingCount = maxLocalFlushCount
	}
}

// AnswerFlush reports whether a flush that the caller has just received is complete without a request.
// SubmitRequest calls it, and ForwardRequest does not.
func (c *Client) AnswerFlush() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f := &c.localFlushes
	isPermitted := f.isGranted && !f.isDeclined && c.closeError == nil
	if !isPermitted || f.remainingCount == 0 || time.Since(f.lastSendTime) > localFlushPeriod {
		return false
	}
	f.remainingCount--
	return true
}

// DeclineFlushPermission makes c forward every flush. It must precede the dial of a connection
// that replaces c, since an acknowledgement there stands for the whole attachment.
func (c *Client) DeclineFlushPermission() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.localFlushes.isDeclined = true
}

func (r *replyReader) decodeFlushNotice() error {
	c := r.client
	isGranted, number := byteOrder.Uint64(r.header[16:]) == 1, byteOrder.Uint64(r.header[24:])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.localFlushes.isGranted = isGranted
	if !isGranted && c.closeError == nil {
		c.appendHeader(requestHeader{command: commandReturnPermission, offset: number}, WriteOrigin{})
		c.writer.SendWakeup()
	}
	r.expectReply()
	return nil
}
