package nbd

import (
	"context"
	"time"

	"github.com/epochvol/epochvol/internal/network"
)

// A request that holds a host's overdraft when its node stalls keeps it until the failover, and one
// whose client stalls keeps it until the TransferTimeout. The reserve then admits one request at a time, whose
// volume and client have both answered since.

// overdraftStallTimeout is the time without a release after which the overdraft counts as stalled.
const overdraftStallTimeout = time.Second

// createReserve does nothing if the reserve would take over a third of the shared memory.
func (s *serverBudget) createReserve() {
	if s.capacity[resourceRequestBytes] >= 3*maxRequestCostBytes {
		s.capacity[resourceRequestBytes] -= maxRequestCostBytes
		s.hasReserve = true
	}
}

// reserveProbe reports whether a request may get the reserve. It returns false once ctx ends or granted is closed.
type reserveProbe func(ctx context.Context, granted <-chan struct{}) bool

// requestReserve calls probe once the overdraft is stalled, unless w is granted or ctx ends first.
func (s *serverBudget) requestReserve(ctx context.Context, w *requestWaiter, probe reserveProbe) {
	for !s.isOverdraftStalled() {
		if !awaitUnlessGranted(ctx, w.granted, time.After(scanInterval)) {
			return
		}
	}
	if probe(ctx, w.granted) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reserveWaiters = append(s.reserveWaiters, w)
		s.grantReserve()
	}
}

// awaitUnlessGranted returns false if ctx ends or granted is closed before signal has a value.
func awaitUnlessGranted[Value any](ctx context.Context, granted <-chan struct{}, signal <-chan Value) bool {
	select {
	case <-signal:
		return true
	case <-granted:
	case <-ctx.Done():
	}
	return false
}

// grantReserve ignores the order of s.waiters, in which a stalled client can be first. It requires s.mutex.
func (s *serverBudget) grantReserve() {
	for s.usedReserveBytes == 0 && len(s.reserveWaiters) > 0 {
		w := s.reserveWaiters[0]
		s.reserveWaiters = s.reserveWaiters[1:]
		if w.usage.requestCount == 0 {
			w.usage, w.isWithdrawn = w.budget.chargeUsage(budgetUsage{requestCount: 1, reserveBytes: w.costBytes}), true
			close(w.granted)
		}
	}
}

// isOverdraftStalled includes an unused overdraft, which a small request gets only after a release by its node.
func (s *serverBudget) isOverdraftStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.overdraftProgressTime) >= overdraftStallTimeout
}

// probeExport reads one byte, and returns true after any result. It refuses a slow export,
// whose request would stall the reserve too.
func (c *connection) probeExport(ctx context.Context, granted <-chan struct{}) bool {
	if c.export.GetInfo().IsSlow {
		return false
	}
	answered := make(chan struct{})
	c.export.SubmitRequest(&Request{Command: CommandRead, Length: 1, OnComplete: func(request *Request) {
		request.Buffer.ReleaseBuffer()
		close(answered)
	}})
	return awaitUnlessGranted(ctx, granted, answered)
}

// probeClient sends the first byte of the reply to request, which does not depend on the result, and
// returns true once the client has read it or has continued its payload. The connection must have no other request.
func (d *requestDecoder) probeClient(ctx context.Context, granted <-chan struct{}, request *pausedRequest) bool {
	c := d.connection
	hasPayload := request.refusal == nil && (request.header.command == CommandRead || request.header.command == CommandWrite)
	// The private options can put a notice before the reply.
	if !hasPayload || c.features.hasForwarding || c.features.hasNotices {
		return true
	}
	if !request.isReplyStarted {
		request.isReplyStarted = true
		c.budget.server.mutex.Lock()
		usage := c.budget.chargeUsage(budgetUsage{requestCount: 1}) // Its release shows that the byte is sent.
		c.budget.server.mutex.Unlock()
		probe := c.newServerRequest(request.header, usage)
		probe.replyPart, probe.precedesAdmission = replyProbe, true
		probe.CompleteRequest(nil)
	}
	payload := payloadProbe{decoder: d, payloadBytes: int(getWritePayloadBytes(request.header))}
	for interval := minPeerPollInterval; ; {
		receivedBytes := len(d.undecoded)
		if !c.budget.hasRequests() && (network.HasPeerReadOutput(c.socket) || payload.pollProgress()) {
			return true
		}
		if len(d.undecoded) > receivedBytes {
			interval = minPeerPollInterval
		}
		if !awaitUnlessGranted(ctx, granted, time.After(interval)) {
			return false
		}
		interval = min(2*interval, scanInterval)
	}
}

// payloadProbe detects a running client that reads no reply before it has sent its whole payload, as QEMU does.
// It moves the written part of the payload from the sockets to decoder.undecoded. Only a running client adds more.
type payloadProbe struct {
	decoder      *requestDecoder
	payloadBytes int
	// initialBytes is an upper bound of the payload that the client had written when isStarted was set.
	initialBytes int
	isStarted    bool
}

// pollProgress reports whether more than initialBytes have arrived. It reads only input that has arrived.
func (p *payloadProbe) pollProgress() bool {
	if !p.isStarted && !p.startReadAhead() {
		return false
	}
	d := p.decoder
	for {
		unreadBytes, _ := network.CountUnreadBytes(d.connection.socket)
		start, end := len(d.undecoded), len(d.undecoded)+unreadBytes
		if unreadBytes == 0 || end > p.initialBytes {
			return end > p.initialBytes
		}
		byteCount, err := d.connection.stream.Read(d.undecoded[start:end])
		d.undecoded = d.undecoded[:start+byteCount]
		if err != nil { // The connection has ended, which the next read after the pause reports too.
			return false
		}
	}
}

// startReadAhead returns false if the client has written the whole payload, or the share has no room for the buffer.
func (p *payloadProbe) startReadAhead() bool {
	d, c := p.decoder, p.decoder.connection
	if len(d.undecoded) >= p.payloadBytes || c.features.isTLS { // The sockets count ciphertext.
		return false
	}
	pendingBytes, isLocal := network.CountPendingInput(c.socket)
	p.initialBytes = len(d.undecoded) + pendingBytes
	// endPause releases the charge.
	p.isStarted = isLocal && p.initialBytes < p.payloadBytes && c.budget.acquireAmount(resourceInputBytes, int64(pendingBytes))
	if p.isStarted {
		d.undecoded = append(make([]byte, 0, p.initialBytes), d.undecoded...)
	}
	return p.isStarted
}
