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
// returns true once the client has read it. The connection must have no other request.
func (c *connection) probeClient(ctx context.Context, granted <-chan struct{}, request *pausedRequest) bool {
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
	for interval := minPeerPollInterval; c.budget.hasRequests() || !network.HasPeerReadOutput(c.socket); {
		if !awaitUnlessGranted(ctx, granted, time.After(interval)) {
			return false
		}
		interval = min(2*interval, scanInterval)
	}
	return true
}
