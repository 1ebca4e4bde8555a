package nbd

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// orderQueue holds a request that waits for the writeOrder, and the requests after it. The
// connection is still read meanwhile, because its client may take no output until it has sent them.
type orderQueue struct {
	// requestCount includes the request that is being submitted. Only the receiver increases it.
	requestCount atomic.Int32
	// probedRequest is the last probed modification, until it completes.
	probedRequest atomic.Pointer[serverRequest]
	submitter     sync.WaitGroup

	mutex    sync.Mutex
	requests []*serverRequest
}

// queuedCost describes the requests that wait for the writeOrder or for earlierWrites.
type queuedCost struct{ requestCount, chargedBytes atomic.Int64 }

// addRequest adds the request with header, or removes it if delta is -1.
func (q *queuedCost) addRequest(header requestHeader, delta int64) {
	q.requestCount.Add(delta)
	q.chargedBytes.Add(delta * int64(GetChargedBytes(header.command, header.length)))
}

func (c *connection) enqueueInOrder(request *serverRequest) {
	q := &c.orderQueue
	c.beginWait(&request.wait, stageWriteOrder, request.header, nil)
	c.queuedCost.addRequest(request.header, 1)
	q.mutex.Lock()
	q.requests = append(q.requests, request)
	q.mutex.Unlock()
	if q.requestCount.Add(1) == 1 {
		q.submitter.Go(c.submitQueuedRequests)
	}
}

func (q *orderQueue) popRequest() *serverRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request := q.requests[0]
	q.requests[0], q.requests = nil, q.requests[1:]
	return request
}

// submitQueuedRequests returns once the queue is empty. It discards the requests of a stopped connection.
func (c *connection) submitQueuedRequests() {
	for hasNext := true; hasNext; hasNext = c.orderQueue.requestCount.Add(-1) > 0 {
		request := c.orderQueue.popRequest()
		header := request.header // A submitted request can be recycled.
		if err := c.awaitSubmission(request); err != nil {
			c.logFailure("NBD connection failed",
				fmt.Errorf("discard %s of %q, which a later connection has accessed: %w",
					request.Command, c.exportName, err))
			if c.stopContext.Err() == nil {
				c.abortConnection()
			}
			c.discardRequest(request)
		}
		c.queuedCost.addRequest(header, -1)
	}
}
