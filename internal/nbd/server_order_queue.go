package nbd

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// orderQueue holds a modification that waits for the writeOrder, and the requests after it. The
// connection is still read meanwhile, because its client may take no output until it has sent them.
type orderQueue struct {
	// requestCount includes the request that is being submitted. Only the receiver increases it.
	requestCount atomic.Int32
	// chargedBytes is the sum of GetChargedBytes of those requests.
	chargedBytes atomic.Int64
	// probedRequest is the last probed modification, until it completes.
	probedRequest atomic.Pointer[serverRequest]
	submitter     sync.WaitGroup

	mutex    sync.Mutex
	requests []*serverRequest
}

func (c *connection) enqueueInOrder(request *serverRequest) {
	q := &c.orderQueue
	c.beginWait(&request.wait, stageWriteOrder, request.header, nil)
	q.chargedBytes.Add(int64(GetChargedBytes(request.Command, request.Length)))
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
		chargedBytes := int64(GetChargedBytes(request.Command, request.Length)) // A submitted request can be recycled.
		if err := c.awaitSubmission(request); err != nil {
			c.logFailure("NBD connection failed",
				fmt.Errorf("discard %s of %q, which a later connection has modified: %w", request.Command, c.exportName, err))
			if c.stopContext.Err() == nil {
				c.abortConnection()
			}
			c.endWait(&request.wait)
			c.budget.releaseUsage(request.usage)
		}
		c.orderQueue.chargedBytes.Add(-chargedBytes)
	}
}
