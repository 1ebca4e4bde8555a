package node

import (
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
)

const (
	// handshakeQuantum is the loop time after which a handshakeQueue yields, for as long as it has run.
	handshakeQuantum = 5 * time.Millisecond
	// maxHandshakeCallCost keeps a suspension of the process from counting as a call's time.
	maxHandshakeCallCost = 500 * time.Millisecond
)

// handshakeQueue runs the engine calls of NBD handshakes on the loop. They get at most half of its
// time, which the tenants share equally. Each handshake has at most one call in the queue.
type handshakeQueue struct {
	loop eventloop.Loop

	mutex sync.Mutex
	calls fairqueue.Queue[func()]
	// flows keeps each tenant's account between its calls. The issued certificates bound it.
	flows       map[string]*fairqueue.Flow[func()]
	isScheduled bool
	// usedTime is the part of the present quantum that calls have taken. It belongs to the loop.
	usedTime time.Duration
}

func newHandshakeQueue(loop eventloop.Loop) *handshakeQueue {
	return &handshakeQueue{loop: loop, flows: map[string]*fairqueue.Flow[func()]{}}
}

// postCall may be called on any goroutine.
func (q *handshakeQueue) postCall(tenant string, call func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.flows[tenant] == nil {
		q.flows[tenant] = q.calls.OpenFlow(tenant)
	}
	q.flows[tenant].PushItem(call)
	if !q.isScheduled {
		q.isScheduled = true
		q.loop.PostCallback(q.runCalls)
	}
}

func (q *handshakeQueue) runCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.usedTime < handshakeQuantum {
		flow := q.calls.GetNextFlow()
		if flow == nil {
			q.isScheduled = false
			return
		}
		startTime := q.loop.GetMonotonicTime()
		flow.PeekItem()()
		duration := min(q.loop.GetMonotonicTime()-startTime, maxHandshakeCallCost)
		flow.PopItem(int64(duration))
		q.usedTime += duration
	}
	q.loop.PostAfter(q.usedTime, q.runCalls)
	q.usedTime = 0
}
