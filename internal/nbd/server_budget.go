package nbd

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// requestOverheadBytes is charged for every request, so that a bound on bytes also bounds requests.
	requestOverheadBytes = 1 << 10
	maxRequestCostBytes  = MaxPayloadBytes + requestOverheadBytes
	// reserveBytes is what a connection may have in flight whatever the others do. It holds one 128 KiB request.
	reserveBytes = 128<<10 + requestOverheadBytes
	// A connection with pooled requests may grow only to 1/freeShareDivisor of what is still free.
	// Heavy connections then share a pool equally and leave a part of it to the others.
	freeShareDivisor = 8
)

// bytePool is the budget of one client or of the server. It serves waiters in order of arrival.
type bytePool struct {
	semaphore *semaphore.Weighted
	freeBytes atomic.Int64
}

func newBytePool(capacityBytes int64) *bytePool {
	pool := &bytePool{semaphore: semaphore.NewWeighted(capacityBytes)}
	pool.freeBytes.Store(capacityBytes)
	return pool
}

// acquireBytes waits until ctx ends if shouldWait is set, and otherwise fails at once.
func (p *bytePool) acquireBytes(ctx context.Context, byteCount int64, shouldWait bool) bool {
	if !p.semaphore.TryAcquire(byteCount) && (!shouldWait || p.semaphore.Acquire(ctx, byteCount) != nil) {
		return false
	}
	p.freeBytes.Add(-byteCount)
	return true
}

func (p *bytePool) releaseBytes(byteCount int64) {
	p.freeBytes.Add(byteCount)
	p.semaphore.Release(byteCount)
}

// budgetUsage is what one or more requests hold, from their header until their reply is sent.
type budgetUsage struct {
	requestCount  int
	reservedBytes int64
	pooledBytes   int64
}

func (u *budgetUsage) addUsage(other budgetUsage) {
	u.requestCount += other.requestCount
	u.reservedBytes += other.reservedBytes
	u.pooledBytes += other.pooledBytes
}

// connectionBudget applies backpressure to one connection. One goroutine acquires, and any may release.
type connectionBudget struct {
	limits     *Limits
	clientPool *bytePool
	serverPool *bytePool
	released   chan struct{}

	mutex sync.Mutex
	usage budgetUsage
}

// awaitRequest waits until a request of costBytes is within every limit, or ctx ends.
func (b *connectionBudget) awaitRequest(ctx context.Context, costBytes int64) (budgetUsage, error) {
	for ctx.Err() == nil {
		if acquired := b.attemptAcquire(ctx, costBytes, true); acquired.requestCount > 0 {
			return acquired, nil
		}
		select {
		case <-b.released:
		case <-ctx.Done():
		}
	}
	return budgetUsage{}, context.Cause(ctx)
}

// attemptAcquire returns no usage if the request is not within the limits.
func (b *connectionBudget) attemptAcquire(ctx context.Context, costBytes int64, mayWait bool) (acquired budgetUsage) {
	b.mutex.Lock()
	usage := b.usage
	b.mutex.Unlock()
	// Only a request that no reply of its own connection can admit waits in the pools' queues.
	isAlone := usage.pooledBytes == 0 && costBytes > reserveBytes
	switch {
	case usage.requestCount >= b.limits.MaxConnectionRequestCount:
	case usage.reservedBytes+costBytes <= reserveBytes:
		acquired = budgetUsage{requestCount: 1, reservedBytes: costBytes}
	case (isAlone || usage.pooledBytes+costBytes <= b.getPooledLimit()) && b.acquirePooled(ctx, costBytes, isAlone && mayWait):
		acquired = budgetUsage{requestCount: 1, pooledBytes: costBytes}
	}
	b.mutex.Lock()
	b.usage.addUsage(acquired)
	b.mutex.Unlock()
	return acquired
}

func (b *connectionBudget) getPooledLimit() int64 {
	return min(b.limits.MaxConnectionBytes, min(b.clientPool.freeBytes.Load(), b.serverPool.freeBytes.Load())/freeShareDivisor)
}

func (b *connectionBudget) acquirePooled(ctx context.Context, costBytes int64, shouldWait bool) bool {
	if !b.clientPool.acquireBytes(ctx, costBytes, shouldWait) {
		return false
	}
	if !b.serverPool.acquireBytes(ctx, costBytes, shouldWait) {
		b.clientPool.releaseBytes(costBytes)
		return false
	}
	return true
}

func (b *connectionBudget) releaseUsage(usage budgetUsage) {
	if usage.pooledBytes > 0 {
		b.serverPool.releaseBytes(usage.pooledBytes)
		b.clientPool.releaseBytes(usage.pooledBytes)
	}
	b.mutex.Lock()
	b.usage.addUsage(budgetUsage{-usage.requestCount, -usage.reservedBytes, -usage.pooledBytes})
	b.mutex.Unlock()
	notifyChannel(b.released)
}

// waitUntilIdle returns when every request is released, or ctx ends.
func (b *connectionBudget) waitUntilIdle(ctx context.Context) {
	for {
		b.mutex.Lock()
		isIdle := b.usage.requestCount == 0
		b.mutex.Unlock()
		if isIdle {
			return
		}
		select {
		case <-b.released:
		case <-ctx.Done():
			return
		}
	}
}
