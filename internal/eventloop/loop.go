// Package eventloop runs protocol code on one logical thread. Time, timers and blocking
// work reach that code only through Loop, so that a seeded simulation can replace them.
package eventloop

import (
	"context"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/socketio"
)

// Clock is a source of time.
type Clock interface {
	// GetMonotonicTime returns the time since an arbitrary origin, including any suspension of the machine.
	GetMonotonicTime() time.Duration
	// GetWallTime returns the time for reports. It decides nothing.
	GetWallTime() time.Time
}

// Loop runs callbacks one at a time. Its methods never block, and may be called on any goroutine.
type Loop interface {
	Clock
	// PostCallback runs callback after every callback that is already queued.
	PostCallback(callback func())
	// PostUrgent is PostCallback, except that callback may overtake queued ones, so that it never waits
	// behind a backlog. It is for the steps of a serial procedure on which many requests depend.
	PostUrgent(callback func())
	// PostAfter runs callback after about delay. Code that needs an exact duration reads the clock.
	PostAfter(delay time.Duration, callback func())
	// RunBlocking runs work outside the loop, and then done on it. done may overtake queued callbacks.
	RunBlocking(work, done func())
}

// maxStepCallbackCount ends a step, so that the handlers that it has woken start on their part of
// a large batch while the loop continues with the remainder.
const maxStepCallbackCount = 32

// Runner is the Loop of a real process.
type Runner struct {
	Clock

	mutex sync.Mutex
	queue []func() // Bounded by the callers' own limits on requests and messages in flight.
	// isAwake means that takeBatch will be called again without a further wakeup.
	isAwake bool
	// urgent holds the callbacks of PostUrgent. They run before and after each step, and at their marker:
	// one call of reachMarker among the other callbacks, which exists if hasMarker is set.
	urgent    []func()
	hasMarker bool
	onMarker  func()

	handler *socketio.Handler
	// batch belongs to the handler. Its callbacks from nextIndex on precede those of queue.
	batch     []func()
	nextIndex int
	// urgentBatch belongs to the handler too.
	urgentBatch []func()
}

// NewRunner returns a loop that queues callbacks until RunCallbacks is called, and runs them on that goroutine.
func NewRunner(clock Clock) *Runner { return NewRunnerOn(clock, &socketio.Handler{}) }

// NewRunnerOn returns a loop that runs as the steps of handler, and so can share a thread with the sockets that it serves.
func NewRunnerOn(clock Clock, handler *socketio.Handler) *Runner {
	r := &Runner{Clock: clock, handler: handler}
	r.onMarker = r.reachMarker
	return r
}

// RunCallbacks executes callbacks until ctx is done.
func (r *Runner) RunCallbacks(ctx context.Context) {
	defer context.AfterFunc(ctx, r.handler.SendWakeup)()
	_ = r.handler.RunSteps(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.runStep()
		return socketio.ErrWouldBlock
	})
}

// runStep also runs the callbacks that its own callbacks post, so that they do not wait for
// every other handler again.
func (r *Runner) runStep() {
	r.runUrgentCallbacks()
	for range maxStepCallbackCount {
		if r.nextIndex == len(r.batch) && !r.takeBatch() {
			return
		}
		callback := r.batch[r.nextIndex]
		r.batch[r.nextIndex] = nil
		r.nextIndex++
		callback()
	}
	r.runUrgentCallbacks()
	r.handler.SendWakeup()
}

func (r *Runner) reachMarker() {
	r.mutex.Lock()
	r.hasMarker = false
	r.mutex.Unlock()
	r.runUrgentCallbacks()
}

// runUrgentCallbacks leaves those that they post themselves to its next call, so that the other callbacks advance.
func (r *Runner) runUrgentCallbacks() {
	r.mutex.Lock()
	r.urgentBatch, r.urgent = r.urgent, r.urgentBatch[:0]
	r.mutex.Unlock()
	for _, callback := range r.urgentBatch {
		callback()
	}
	clear(r.urgentBatch)
}

// takeBatch returns false if the queue is empty.
func (r *Runner) takeBatch() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batch, r.queue, r.nextIndex = r.queue, r.batch[:0], 0
	r.isAwake = len(r.batch) > 0
	return r.isAwake
}

// PostCallback implements Loop.
func (r *Runner) PostCallback(callback func()) {
	r.mutex.Lock()
	r.queue = append(r.queue, callback)
	r.unlockAndWake()
}

// PostUrgent implements Loop.
func (r *Runner) PostUrgent(callback func()) {
	r.mutex.Lock()
	r.urgent = append(r.urgent, callback)
	if !r.hasMarker {
		r.hasMarker, r.queue = true, append(r.queue, r.onMarker)
	}
	r.unlockAndWake()
}

func (r *Runner) unlockAndWake() {
	wasAwake := r.isAwake
	r.isAwake = true
	r.mutex.Unlock()
	if !wasAwake {
		r.handler.SendWakeup()
	}
}

// PostAfter implements Loop.
func (r *Runner) PostAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { r.PostCallback(callback) })
}

// RunBlocking implements Loop.
func (r *Runner) RunBlocking(work, done func()) {
	go func() {
		work()
		r.PostCallback(done)
	}()
}
