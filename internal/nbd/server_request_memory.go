package nbd

import (
	"context"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// requestOverheadBytes is charged for every request, so that a bound on bytes also bounds requests.
	requestOverheadBytes = 1 << 10
	// An export works on whole blocks. It holds the old and the new content of the at most two that
	// a request covers in part.
	partialBlockCostBytes = 4 * preferredBlockBytes
	maxRequestCostBytes   = MaxPayloadBytes + partialBlockCostBytes + requestOverheadBytes + socketio.MaxCiphertextBytes
	// overdraftBytes is the part of the memory that goes to waiters strictly in turn, whatever their
	// share. Without it, smaller requests could keep a large one waiting forever.
	overdraftBytes = maxRequestCostBytes
	// A request of up to 1/smallRequestDivisor of the capacity fits in the margin that busy tenants leave.
	smallRequestDivisor = 2 * marginDivisor
)

// budgetUsage is what one or more requests hold, from their header until their reply is sent.
type budgetUsage struct {
	requestCount                              int
	sharedBytes, overdraftBytes, reserveBytes int64
}

func (u *budgetUsage) addUsage(other budgetUsage) {
	u.requestCount += other.requestCount
	u.sharedBytes += other.sharedBytes
	u.overdraftBytes += other.overdraftBytes
	u.reserveBytes += other.reserveBytes
}

func (u *budgetUsage) getBytes() int64 { return u.sharedBytes + u.overdraftBytes + u.reserveBytes }

// requestWaiter is guarded by the server's mutex.
type requestWaiter struct {
	budget    *connectionBudget
	costBytes int64
	// usage is set before granted is closed.
	usage   budgetUsage
	granted chan struct{}
	// isWithdrawn marks an item of the queue that was canceled, or has got the reserve.
	isWithdrawn bool
}

// acquireRequest returns no usage if the request has to wait. One goroutine acquires, and any may release.
func (b *connectionBudget) acquireRequest(costBytes int64) budgetUsage {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	return b.acquireShared(costBytes)
}

// awaitRequest returns once the request is admitted, or ctx ends. Only a host calls probe.
func (b *connectionBudget) awaitRequest(ctx context.Context, costBytes int64, probe reserveProbe) (budgetUsage, error) {
	for {
		if usage := b.acquireRequest(costBytes); usage.requestCount > 0 {
			return usage, nil
		}
		// Only a request that no reply of its own connection can admit waits in the server's queue.
		if !b.hasRequests() {
			return b.awaitTurn(ctx, costBytes, probe)
		}
		if !awaitSignal(ctx, b.released) {
			return budgetUsage{}, context.Cause(ctx)
		}
	}
}

func (b *connectionBudget) awaitTurn(ctx context.Context, costBytes int64, probe reserveProbe) (budgetUsage, error) {
	s := b.server
	waiter := &requestWaiter{budget: b, costBytes: costBytes, granted: make(chan struct{})}
	s.mutex.Lock()
	b.volume.waiters.PushItem(waiter)
	s.admitWaiters(nil)
	needsReserve := s.hasReserve && waiter.usage.requestCount == 0
	s.mutex.Unlock()
	if needsReserve && ctx.Err() == nil {
		s.requestReserve(ctx, waiter, probe)
	}
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reserveWaiters = slices.DeleteFunc(s.reserveWaiters, func(w *requestWaiter) bool { return w == waiter })
	if waiter.usage.requestCount > 0 {
		return waiter.usage, nil
	}
	waiter.isWithdrawn = true
	s.admitWaiters(nil)
	return budgetUsage{}, context.Cause(ctx)
}

func (b *connectionBudget) releaseUsage(usage budgetUsage) {
	b.server.mutex.Lock()
	b.chargeUsage(budgetUsage{-usage.requestCount, -usage.sharedBytes, -usage.overdraftBytes, -usage.reserveBytes})
	b.server.admitWaiters(b.getTenant())
	b.server.mutex.Unlock()
	notifyChannel(b.released)
}

// waitUntilIdle returns when every request is released, or ctx ends.
func (b *connectionBudget) waitUntilIdle(ctx context.Context) {
	for b.hasRequests() {
		if !awaitSignal(ctx, b.released) {
			return
		}
	}
}

func (b *connectionBudget) hasRequests() bool { return b.countRequests() > 0 }

func (b *connectionBudget) countRequests() int {
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	return b.requests.requestCount
}

// The following methods require the server's mutex.

func (b *connectionBudget) acquireShared(costBytes int64) budgetUsage {
	limits := b.server.limits
	isConnectionFull := b.requests.requestCount >= limits.MaxConnectionRequestCount ||
		b.requests.requestCount > 0 && b.requests.getBytes()+costBytes > limits.MaxConnectionBytes
	if isConnectionFull || !b.isWithinShare(resourceRequestBytes, costBytes) {
		return budgetUsage{}
	}
	return b.chargeUsage(budgetUsage{requestCount: 1, sharedBytes: costBytes})
}

func (b *connectionBudget) chargeUsage(usage budgetUsage) budgetUsage {
	b.requests.addUsage(usage)
	b.addAmount(resourceRequestBytes, usage.sharedBytes)
	if usage.overdraftBytes < 0 || usage.overdraftBytes > 0 && b.server.usedOverdraftBytes == 0 {
		b.server.overdraftProgressTime = time.Now()
	}
	b.server.usedOverdraftBytes += usage.overdraftBytes
	b.server.usedReserveBytes += usage.reserveBytes
	return usage
}

// admitWaiters offers each tenant its share, and the overdraft only to the waiter whose turn it is.
// releasingTenant, which may be nil, has just released a request.
func (s *serverBudget) admitWaiters(releasingTenant *tenantAccount) {
	isFirstInTurn := true
	for flow := s.waiters.GetNextFlow(); flow != nil; flow = s.waiters.GetNextFlow() {
		w := flow.PeekItem()
		if w.isWithdrawn {
			flow.PopItem(0)
			continue
		}
		w.usage = w.budget.acquireShared(w.costBytes)
		isEligible := s.isEligibleForOverdraft(w, releasingTenant)
		fitsOverdraft := s.usedOverdraftBytes+w.costBytes <= overdraftBytes
		if w.usage.requestCount == 0 && isEligible && isFirstInTurn && fitsOverdraft {
			w.usage = w.budget.chargeUsage(budgetUsage{requestCount: 1, overdraftBytes: w.costBytes})
		}
		if w.usage.requestCount > 0 {
			close(flow.PopItem(w.costBytes).granted)
		} else {
			isFirstInTurn = isFirstInTurn && !isEligible
			flow.SuspendTenant()
		}
	}
	s.waiters.ResumeAll()
	s.grantReserve()
}

// isEligibleForOverdraft excludes a host's small requests for a node that is not answering,
// since they would hold the overdraft until that node's failover.
func (s *serverBudget) isEligibleForOverdraft(w *requestWaiter, releasingTenant *tenantAccount) bool {
	tenant := w.budget.getTenant()
	mayBeStalled := s.isOfHost && tenant != releasingTenant && tenant.used[resourceRequestBytes] > 0
	return !mayBeStalled || s.isLargeRequest(w)
}

func (s *serverBudget) isLargeRequest(w *requestWaiter) bool {
	return w.costBytes > s.capacity[resourceRequestBytes]/smallRequestDivisor
}
