package nbd

import (
	"context"
	"time"
)

// A request that holds a host's overdraft when its node stalls keeps it until the failover. The reserve
// then admits one request at a time, of a volume that has answered since.

// overdraftStallTimeout is the time without a release after which the overdraft counts as stalled.
const overdraftStallTimeout = time.Second

// createReserve does nothing if the reserve would take over a third of the shared memory.
func (s *serverBudget) createReserve() {
	if s.capacity[resourceRequestBytes] >= 3*maxRequestCostBytes {
		s.capacity[resourceRequestBytes] -= maxRequestCostBytes
		s.hasReserve = true
	}
}

// requestReserve probes the volume of w once the overdraft is stalled, unless w is granted or ctx ends first.
func (s *serverBudget) requestReserve(ctx context.Context, w *requestWaiter) {
	for !s.isOverdraftStalled() {
		select {
		case <-time.After(scanInterval):
		case <-w.granted:
			return
		case <-ctx.Done():
			return
		}
	}
	w.budget.probeExport(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		w.isEligibleForReserve = true
		s.admitWaiters(nil)
	})
}

func (s *serverBudget) isOverdraftStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedOverdraftBytes > 0 && time.Since(s.overdraftProgressTime) >= overdraftStallTimeout
}

// probeExport reads one byte, and calls onReply with any result. It omits a slow export,
// whose request would stall the reserve too.
func (c *connection) probeExport(onReply func()) {
	if c.export.GetInfo().IsSlow {
		return
	}
	c.export.SubmitRequest(&Request{Command: CommandRead, Length: 1, OnComplete: func(request *Request) {
		request.Buffer.ReleaseBuffer()
		onReply()
	}})
}
