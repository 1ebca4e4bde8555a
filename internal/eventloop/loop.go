// Package eventloop runs protocol code on one logical thread. Time, timers and blocking
// work reach that code only through Loop, so that a seeded simulation can replace them.
package eventloop

import (
	"context"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/reactor"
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
	// PostAfter runs callback after about delay. Code that needs an exact duration reads the clock.
	PostAfter(delay time.Duration, callback func())
	// RunBlocking runs work outside the loop, and then done on it.
	RunBlocking(work, done func())
}

// Runner is the Loop of a real process.
type Runner struct {
	Clock

	mutex   sync.Mutex
	queue   []func() // Bounded by the callers' own limits on requests and messages in flight.
	handler *reactor.Handler
}

// NewRunner returns a loop that queues callbacks until RunCallbacks is called, and runs them on that goroutine.
func NewRunner(clock Clock) *Runner { return NewRunnerOn(clock, &reactor.Handler{}) }

// NewRunnerOn returns a loop that runs as the steps of handler, and so can share a thread with the sockets that it serves.
func NewRunnerOn(clock Clock, handler *reactor.Handler) *Runner {
	return &Runner{Clock: clock, handler: handler}
}

// RunCallbacks executes callbacks until ctx is done.
func (r *Runner) RunCallbacks(ctx context.Context) {
	defer context.AfterFunc(ctx, r.handler.SendWakeup)()
	var batch []func()
	_ = r.handler.RunSteps(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.mutex.Lock()
		batch, r.queue = r.queue, batch[:0]
		r.mutex.Unlock()
		for index, callback := range batch {
			batch[index] = nil
			callback()
		}
		return reactor.ErrWouldBlock
	})
}

// PostCallback implements Loop.
func (r *Runner) PostCallback(callback func()) {
	r.mutex.Lock()
	wasEmpty := len(r.queue) == 0
	r.queue = append(r.queue, callback)
	r.mutex.Unlock()
	if wasEmpty {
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
