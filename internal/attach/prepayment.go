package attach

import (
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// A request holds the host's memory while the owner applies the volume's limits. Once that memory is scarce,
// a request that would wait long is therefore paid for first, while its client's connection is not read.
const (
	// maxQueueDuration is how much of a volume's limits its unanswered requests may cost without a prepayment.
	maxQueueDuration = 500 * time.Millisecond
	// prepaidRequestTimeout bounds the delay that one slow client adds to another's prepayment.
	prepaidRequestTimeout = time.Second
)

// requestQueue describes the unanswered requests of one device.
type requestQueue struct {
	requestCount, byteCount atomic.Int64
	// prepaymentToken is taken from a prepayment until its request is submitted, which would otherwise
	// hold memory behind the next prepayment.
	prepaymentToken chan struct{}
}

func newRequestQueue() *requestQueue {
	queue := &requestQueue{prepaymentToken: make(chan struct{}, 1)}
	queue.prepaymentToken <- struct{}{}
	return queue
}

// addRequest adds request, or removes it if delta is -1.
func (q *requestQueue) addRequest(request *nbd.Request, delta int64) {
	q.requestCount.Add(delta)
	q.byteCount.Add(delta * int64(nbd.GetChargedBytes(request.Command, request.Length)))
}

// ThrottleRequest implements nbd.Throttler.
func (e *export) ThrottleRequest(command nbd.Command, length uint32, resume func()) (isDelayed bool) {
	chargedBytes := nbd.GetChargedBytes(command, length)
	maxIOPS, maxBandwidthBytes := e.device.GetLimits()
	queuedCount, queuedBytes := e.peer.GetQueuedCost()
	wouldWaitLong := exceedsQueueDuration(queuedCount+e.queue.requestCount.Load()+1, maxIOPS) ||
		exceedsQueueDuration(queuedBytes+e.queue.byteCount.Load()+int64(chargedBytes), maxBandwidthBytes)
	if command == nbd.CommandFlush || !wouldWaitLong || !e.budget.IsMemoryScarce() {
		return false
	}
	go e.prepayRequest(chargedBytes, resume)
	return true
}

func exceedsQueueDuration(amount int64, maxPerSecond uint64) bool {
	return maxPerSecond > 0 && float64(amount) > float64(maxPerSecond)*maxQueueDuration.Seconds()
}

// prepayRequest ignores the prepayment's result: the owner charges a request that has not been paid for.
func (e *export) prepayRequest(chargedBytes uint32, resume func()) {
	if !e.awaitSignal(e.queue.prepaymentToken) {
		resume()
		return
	}
	defer func() { e.queue.prepaymentToken <- struct{}{} }()
	answered, submitted := make(chan struct{}), make(chan struct{})
	payer := e.device.AddForwardedClient(e.peer.ConfirmOpen)
	payer.SubmitRequest(&nbd.Request{Command: nbd.CommandPrepay, Length: chargedBytes, OnComplete: func(*nbd.Request) { close(answered) }})
	if !e.awaitSignal(answered) {
		payer.CancelWrites()
	}
	e.submitted.Store(&submitted)
	resume()
	select {
	case <-submitted:
	case <-e.closed:
	case <-time.After(prepaidRequestTimeout):
	}
}

// awaitSignal returns false if the connection ends first.
func (e *export) awaitSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-e.closed:
		return false
	}
}

func (e *export) signalSubmission() {
	if submitted := e.submitted.Swap(nil); submitted != nil {
		close(*submitted)
	}
}
