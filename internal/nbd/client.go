package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// A cookie is serialNumber<<slotIndexBits | slotIndex, so cookies increase in submission order.
	slotIndexBits = 20
	// MaxPendingRequestCount bounds the unanswered requests of one Client.
	MaxPendingRequestCount = 1 << slotIndexBits

	disconnectTimeout = time.Second
)

// ErrQueueFull is the result of a request that was not sent because too many are pending.
var ErrQueueFull = errors.New("too many pending requests")

// Client is one pipelined NBD connection. Its methods are safe for concurrent use.
type Client struct {
	socket net.Conn
	// stream is socket, or the TLS connection over it.
	stream          net.Conn
	uri             URI
	info            ExportInfo
	hasSequences    bool
	hasBlockStatus  bool
	hasBitmap       bool
	hasWriteNumbers bool
	forwarding      clientForwarding

	reader, writer *socketio.Handler
	closed         chan struct{}
	noticeSequence atomic.Uint64
	// sending belongs to the writer.
	sending *outputBatch

	mutex           sync.Mutex
	unsent          *outputBatch
	slots           []requestSlot
	freeSlotIndexes []uint32
	serialNumber    uint64
	localFlushes    localFlushes
	// closeError wraps ErrDisconnected. Once it is set, no request is accepted.
	closeError error
}

type requestSlot struct {
	request *Request
	cookie  uint64
	// sendTime is the result of localFlushes.getSendTime.
	sendTime time.Time
}

func startClient(socket net.Conn, handshake *clientHandshake) *Client {
	client := &Client{
		socket:          socket,
		stream:          handshake.stream,
		uri:             handshake.uri,
		info:            handshake.info,
		hasSequences:    handshake.hasSequences,
		hasBlockStatus:  handshake.hasBlockStatus,
		hasBitmap:       handshake.options.BitmapName != "",
		hasWriteNumbers: handshake.options.UseWriteNumbers,
		closed:          make(chan struct{}),
		unsent:          new(outputBatch),
		sending:         new(outputBatch),
	}
	if handshake.options.UseForwarding {
		client.forwarding.isNegotiated, client.forwarding.position = true, handshake.orderPosition
		client.forwarding.probes = make(chan uint64, 1)
	}
	client.reader, client.writer = socketio.GetHandlers(socket)
	go client.runConnection()
	return client
}

// GetURI returns the URI that accepted the connection.
func (c *Client) GetURI() string { return c.uri.String() }

// GetInfo returns the export's properties as of the handshake.
func (c *Client) GetInfo() ExportInfo { return c.info }

// HasSequences reports whether the server sets Epoch and Sequence in its replies.
func (c *Client) HasSequences() bool { return c.hasSequences }

// HasBlockStatus reports whether CommandBlockStatus was negotiated.
func (c *Client) HasBlockStatus() bool { return c.hasBlockStatus }

// IsServerReachable returns false if the server's TCP has not answered for timeout.
func (c *Client) IsServerReachable(timeout time.Duration) bool {
	return !network.IsPeerUnreachable(c.socket, timeout)
}

// HasRecentTraffic reports whether the connection has sent or received data within period.
func (c *Client) HasRecentTraffic(period time.Duration) bool {
	return network.HasRecentTraffic(c.socket, period)
}

// GetClosedChannel returns a channel that is closed once the connection has ended and every
// pending request has completed.
func (c *Client) GetClosedChannel() <-chan struct{} { return c.closed }

// GetError returns why the connection has ended, wrapping ErrDisconnected, or nil while it is open.
func (c *Client) GetError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeError
}

// SubmitRequest queues request without blocking. Requests are sent in the order of submission.
//
// The client uses request and its Data until OnComplete. A read is stored in Data if its capacity
// suffices, and in a new buffer otherwise. OnComplete runs on the connection's receiving goroutine,
// or inside SubmitRequest if the request is malformed, the connection has ended, or AnswerFlush permits it.
// When the connection ends, pending requests complete in the order of submission with an error that
// wraps ErrDisconnected.
func (c *Client) SubmitRequest(request *Request) {
	if request.Command == CommandFlush && request.Offset == 0 && request.Length == 0 && c.AnswerFlush() {
		request.CompleteRequest(nil)
		return
	}
	c.ForwardRequest(request, WriteOrigin{})
}

// ForwardRequest is SubmitRequest for a proxy. It ignores origin without the forwarding option.
func (c *Client) ForwardRequest(request *Request, origin WriteOrigin) {
	if err := c.enqueueRequest(request, origin); err != nil {
		request.CompleteRequest(err)
	}
}

func (c *Client) enqueueRequest(request *Request, origin WriteOrigin) error {
	if err := c.checkRequest(request); err != nil {
		return err
	}
	request.Err, request.Epoch, request.Sequence, request.Extents = nil, 0, 0, nil
	header := requestHeader{command: request.Command, offset: request.Offset, length: request.Length}
	header.writeNumber, header.oldestUnanswered = request.WriteNumber, request.OldestUnanswered
	if request.IsFUA {
		header.flags = flagFUA
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeError != nil {
		return c.closeError
	}
	if len(c.freeSlotIndexes) == 0 {
		if len(c.slots) == MaxPendingRequestCount {
			return ErrQueueFull
		}
		c.freeSlotIndexes = append(c.freeSlotIndexes, uint32(len(c.slots)))
		c.slots = append(c.slots, requestSlot{})
	}
	slotIndex := c.freeSlotIndexes[len(c.freeSlotIndexes)-1]
	c.freeSlotIndexes = c.freeSlotIndexes[:len(c.freeSlotIndexes)-1]
	c.serialNumber++
	header.cookie = c.serialNumber<<slotIndexBits | uint64(slotIndex)
	c.slots[slotIndex] = requestSlot{request, header.cookie, c.localFlushes.getSendTime(request.Command)}
	if len(c.unsent.headers) == 0 {
		c.writer.SendWakeup()
	}
	c.appendHeader(header, origin)
	if request.Command == CommandWrite {
		c.unsent.appendPayload(request.Data)
	}
	return nil
}

func (c *Client) checkRequest(request *Request) error {
	switch {
	case request.Command == CommandWrite && len(request.Data) != int(request.Length):
		return fmt.Errorf("%w: write has length=%d and %d bytes of data", ErrInvalid, request.Length, len(request.Data))
	case (request.Command == CommandWrite || request.Command == CommandRead) && request.Length > MaxPayloadBytes:
		return fmt.Errorf("%w: %s has length=%d, expected at most %d", ErrInvalid, request.Command, request.Length, MaxPayloadBytes)
	case request.Command == CommandBlockStatus && !c.hasBlockStatus:
		return fmt.Errorf("%w: block status was not negotiated", ErrInvalid)
	case request.Command == commandDisconnect:
		return fmt.Errorf("%w: NBD_CMD_DISC has no reply; use Close", ErrInvalid)
	default:
		return nil
	}
}

// ExecuteRequest submits request, replacing its OnComplete, and returns its result.
// NBD cannot cancel one request, so the end of ctx closes the connection.
func (c *Client) ExecuteRequest(ctx context.Context, request *Request) error {
	completed := make(chan struct{})
	request.OnComplete = func(*Request) { close(completed) }
	c.SubmitRequest(request)
	select {
	case <-completed:
	case <-ctx.Done():
		c.abortConnection(context.Cause(ctx))
		<-completed
	}
	if request.Err != nil {
		return fmt.Errorf("%s: offset=%d length=%d: %w", request.Command, request.Offset, request.Length, request.Err)
	}
	return nil
}

// ReadData fills data from offset, as ExecuteRequest does.
func (c *Client) ReadData(ctx context.Context, data []byte, offset uint64) error {
	return c.ExecuteRequest(ctx, &Request{Command: CommandRead, Offset: offset, Length: getPayloadLength(data), Data: data})
}

// WriteData writes data at offset, as ExecuteRequest does.
func (c *Client) WriteData(ctx context.Context, data []byte, offset uint64) error {
	return c.ExecuteRequest(ctx, &Request{Command: CommandWrite, Offset: offset, Length: getPayloadLength(data), Data: data})
}

// FlushWrites flushes every acknowledged write, as ExecuteRequest does.
func (c *Client) FlushWrites(ctx context.Context) error {
	return c.ExecuteRequest(ctx, &Request{Command: CommandFlush})
}

// getPayloadLength saturates, so that checkRequest refuses a length that uint32 would truncate.
func getPayloadLength(data []byte) uint32 {
	return uint32(min(len(data), MaxPayloadBytes+1))
}

// Close ends the connection without waiting, so OnComplete may call it. It sends NBD_CMD_DISC
// if no request is pending. Otherwise the pending requests complete with ErrDisconnected.
func (c *Client) Close() error {
	c.mutex.Lock()
	if c.closeError == nil && len(c.freeSlotIndexes) == len(c.slots) {
		c.closeError = fmt.Errorf("%w: %w", ErrDisconnected, net.ErrClosed)
		c.appendHeader(requestHeader{command: commandDisconnect}, WriteOrigin{})
		c.mutex.Unlock()
		_ = c.socket.SetDeadline(time.Now().Add(disconnectTimeout))
		c.writer.SendWakeup()
		return nil
	}
	c.mutex.Unlock()
	c.abortConnection(net.ErrClosed)
	return nil
}

func (c *Client) abortConnection(cause error) {
	c.mutex.Lock()
	if c.closeError == nil {
		c.closeError = fmt.Errorf("%w: %w", ErrDisconnected, cause)
	}
	c.mutex.Unlock()
	_ = c.socket.Close()
	c.writer.SendWakeup()
}

func (c *Client) runConnection() {
	var sender sync.WaitGroup
	sender.Go(func() { _ = c.writer.RunSteps(c.sendRequests) })
	c.abortConnection(c.reader.RunSteps(newReplyReader(c).receiveReplies))
	// The sender may still reference payloads, which belong to the caller again after OnComplete.
	sender.Wait()

	c.mutex.Lock()
	pending := slices.DeleteFunc(c.slots, func(slot requestSlot) bool { return slot.request == nil })
	c.slots, c.freeSlotIndexes, c.unsent = nil, nil, nil
	closeError := c.closeError
	c.mutex.Unlock()
	slices.SortFunc(pending, func(a, b requestSlot) int { return cmp.Compare(a.cookie, b.cookie) })
	for _, slot := range pending {
		slot.request.CompleteRequest(closeError)
	}
	close(c.closed)
}

// sendRequests is the writer's step.
func (c *Client) sendRequests() error {
	for {
		isClosing := false
		if !c.sending.isSending() {
			c.mutex.Lock()
			c.sending, c.unsent = c.unsent, c.sending
			isClosing = c.closeError != nil
			c.mutex.Unlock()
		}
		switch {
		case len(c.sending.headers) > 0:
		case isClosing:
			// The server's own close is not awaited: it may be paused or unreachable.
			return c.socket.Close()
		default:
			return socketio.ErrWouldBlock
		}
		err := c.sending.sendMessages(c.stream)
		if err != nil && !errors.Is(err, socketio.ErrWouldBlock) {
			// Replies that have already arrived are acknowledgements, so the receiver reads them first.
			_ = c.socket.SetReadDeadline(time.Now().Add(disconnectTimeout))
			c.mutex.Lock()
			c.closeError = cmp.Or(c.closeError, fmt.Errorf("%w: %w", ErrDisconnected, err))
			c.mutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
}

func (c *Client) findRequest(cookie uint64) (*Request, error) {
	slotIndex := cookie % MaxPendingRequestCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slotIndex >= uint64(len(c.slots)) || c.slots[slotIndex].request == nil || c.slots[slotIndex].cookie != cookie {
		return nil, fmt.Errorf("%w: reply has unknown cookie=%#x", ErrProtocol, cookie)
	}
	return c.slots[slotIndex].request, nil
}

func (c *Client) completeRequest(cookie uint64, request *Request, err error) {
	slotIndex := uint32(cookie % MaxPendingRequestCount)
	c.mutex.Lock()
	if err == nil {
		c.localFlushes.recordSuccess(c.slots[slotIndex].sendTime)
	}
	c.slots[slotIndex] = requestSlot{}
	c.freeSlotIndexes = append(c.freeSlotIndexes, slotIndex)
	c.mutex.Unlock()
	request.CompleteRequest(err)
}
