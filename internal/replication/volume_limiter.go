package replication

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// minThrottleDelay lets one timer admit many requests of a volume with a high limit.
const minThrottleDelay = time.Millisecond

// volumeLimiter applies a volume's limits to all of its handles on this node. The handles share
// them by self-clocked fair queueing, in which a large request pays in installments.
type volumeLimiter struct {
	loop      eventloop.Loop
	volumeID  uint32
	isLimited atomic.Bool

	mutex sync.Mutex
	limit flow.RateLimit
	// waiting is sorted by finishTime, and has at most one request of each handle.
	// closedCount of them belong to closed handles, but never the first.
	waiting     []throttledRequest
	closedCount int
	// virtualTime is the finishTime of the last installment that has waited.
	virtualTime time.Duration
	// timerTime is when the current timer is due, or 0. Timers that it has replaced do nothing.
	timerTime time.Duration
}

type throttledRequest struct {
	handle    *Handle
	owedBytes uint32
	// finishTime is the virtual time at which the next installment ends.
	finishTime  time.Duration
	arrivalTime time.Duration
	resume      func()
}

// openLimiter keeps a limiter after its last handle closes, so that reconnecting earns no burst.
func (g *group) openLimiter(volumeID uint32) *volumeLimiter {
	for _, limiter := range g.limiters {
		if limiter.volumeID == volumeID {
			return limiter
		}
	}
	limiter := &volumeLimiter{loop: g.engine.scheduler.Loop, volumeID: volumeID}
	limiter.applyRecord(g.getCatalog().FindVolume(volumeID))
	g.limiters = append(g.limiters, limiter)
	return limiter
}

// applyLimits updates the limiters, and drops those of deleted volumes.
func (g *group) applyLimits() {
	if len(g.limiters) == 0 || g.metadata.Record == nil {
		return
	}
	catalog := g.getCatalog()
	g.limiters = slices.DeleteFunc(g.limiters, func(limiter *volumeLimiter) bool {
		return catalog.FindVolume(limiter.volumeID) == nil
	})
	for _, limiter := range g.limiters {
		limiter.applyRecord(catalog.FindVolume(limiter.volumeID))
	}
}

func (l *volumeLimiter) applyRecord(volume *wire.VolumeRecord) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit.SetRates(l.loop.GetMonotonicTime(), volume.GetMaxIops(), volume.GetMaxBandwidthBytes())
	l.isLimited.Store(volume.GetMaxIops() > 0 || volume.GetMaxBandwidthBytes() > 0)
	for index := range l.waiting { // The times of the earlier rates no longer apply.
		l.waiting[index].finishTime = l.virtualTime
	}
	l.resumeRequests()
}

// ThrottleRequest charges a request to the volume's limits, on any goroutine. If it returns true,
// the caller holds the request, and offers no other, until the loop calls resume or closes the handle.
func (h *Handle) ThrottleRequest(command blockio.Command, length uint32, resume func()) (isDelayed bool) {
	l := h.limiter
	if !l.isLimited.Load() || command == blockio.CommandFlush {
		return false
	}
	request := throttledRequest{handle: h, resume: resume}
	if command == blockio.CommandRead || command == blockio.CommandWrite {
		request.owedBytes = length
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request.arrivalTime = l.loop.GetMonotonicTime()
	for len(l.waiting) == 0 && l.chargeInstallment(request.arrivalTime, &request) {
		if request.owedBytes == 0 {
			return false
		}
	}
	l.enqueueRequest(request)
	return true
}

// enqueueRequest requires l.mutex.
func (l *volumeLimiter) enqueueRequest(request throttledRequest) {
	request.finishTime = l.virtualTime + l.limit.GetInstallmentTime(request.owedBytes)
	index := sort.Search(len(l.waiting), func(index int) bool { return l.waiting[index].finishTime > request.finishTime })
	l.waiting = slices.Insert(l.waiting, index, request)
	request.handle.isThrottled = true
}

// cancelRequest forgets the request of a closed handle, in amortized constant time.
func (l *volumeLimiter) cancelRequest(h *Handle) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if h.isThrottled {
		l.closedCount++
	}
	if 2*l.closedCount > len(l.waiting) {
		l.waiting = slices.DeleteFunc(l.waiting, func(r throttledRequest) bool { return r.handle.isClosed })
		l.closedCount = 0
	}
	l.resumeRequests()
}

// chargeInstallment requires l.mutex. If it returns false, a timer is set for the request.
func (l *volumeLimiter) chargeInstallment(now time.Duration, request *throttledRequest) bool {
	var delay time.Duration
	request.owedBytes, delay = l.limit.ChargeInstallment(now, request.owedBytes)
	if delay == 0 {
		return true
	}
	delay = max(delay, minThrottleDelay)
	if dueTime := now + delay; l.timerTime == 0 || dueTime < l.timerTime-minThrottleDelay {
		l.timerTime = dueTime
		l.loop.PostAfter(delay, func() { l.handleTimer(dueTime) })
	}
	return false
}

func (l *volumeLimiter) handleTimer(dueTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if dueTime == l.timerTime {
		l.timerTime = 0
		l.resumeRequests()
	}
}

// resumeRequests runs on the loop, and requires l.mutex.
func (l *volumeLimiter) resumeRequests() {
	now := l.loop.GetMonotonicTime()
	for len(l.waiting) > 0 && (l.waiting[0].handle.isClosed || l.chargeInstallment(now, &l.waiting[0])) {
		request := l.waiting[0]
		l.waiting[0], l.waiting = throttledRequest{}, l.waiting[1:]
		request.handle.isThrottled = false
		if request.handle.isClosed {
			l.closedCount = max(l.closedCount-1, 0) // A request can arrive after its handle has closed.
			continue
		}
		l.virtualTime = request.finishTime
		if request.owedBytes > 0 {
			l.enqueueRequest(request)
			continue
		}
		request.handle.addThrottledTime(now - request.arrivalTime)
		request.resume()
	}
}
