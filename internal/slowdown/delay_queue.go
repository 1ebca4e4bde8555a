package slowdown

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// DelayQueue holds back one direction of a node's peer traffic, and keeps its order.
// The flow control of the sessions bounds its length.
type DelayQueue struct {
	injector  *Injector
	addsDelay bool

	// pendingCount includes the delivery that is running.
	pendingCount atomic.Int64
	mutex        sync.Mutex
	deliveries   []delivery
}

type delivery struct {
	dueTime time.Time
	deliver func()
}

func (q *DelayQueue) getDelay() time.Duration {
	if !q.addsDelay {
		return 0
	}
	return q.injector.setting.Load().Delay
}

// IsActive reports whether traffic must pass through AddDelivery.
func (q *DelayQueue) IsActive() bool {
	return q.getDelay() > 0 || q.injector.setting.Load().IsIsolated || q.pendingCount.Load() > 0
}

// AddDelivery calls deliver on another goroutine, after the delay and all earlier deliveries.
func (q *DelayQueue) AddDelivery(deliver func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deliveries = append(q.deliveries, delivery{time.Now().Add(q.getDelay()), deliver})
	if q.pendingCount.Add(1) == 1 {
		go q.runDeliveries()
	}
}

func (q *DelayQueue) runDeliveries() {
	for hasMore := true; hasMore; hasMore = q.pendingCount.Add(-1) > 0 {
		q.mutex.Lock()
		next := q.deliveries[0]
		q.deliveries[0] = delivery{}
		q.deliveries = q.deliveries[1:]
		q.mutex.Unlock()
		time.Sleep(time.Until(next.dueTime))
		_ = q.injector.WaitUntilConnected(context.Background()) // That context never ends.
		next.deliver()
	}
}
