package reactor

import (
	"iter"
	"sync"
	"time"
)

// Fiber is one flow of control that waits for events. Within RunBody it is a coroutine of the reactor, and
// must block for long only through its own methods and its Socket. Otherwise it is the calling goroutine.
type Fiber struct {
	// reactor is nil for a fiber that always stays on its goroutine.
	reactor *reactor

	// The reactor's queue.
	next      *Fiber
	readyTime time.Duration

	// Both are set within RunBody.
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	// wakeup ends a wait outside RunBody, and finished ends RunBody.
	wakeup, finished chan struct{}

	mutex sync.Mutex
	// hasToken means that SendWakeup was called since the last wait ended.
	hasToken, isParked, isCoroutine bool
}

// NewFiber returns a fiber that RunBody schedules on the process's reactor.
func NewFiber() (*Fiber, error) {
	r, err := getReactor()
	return &Fiber{reactor: r}, err
}

// RunBody runs body on the reactor, and returns when it has returned.
func (f *Fiber) RunBody(body func()) {
	if f.reactor == nil {
		body()
		return
	}
	f.finished = make(chan struct{})
	f.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		f.suspend = suspend
		body()
		f.suspend = nil
	})
	f.reactor.enqueueFiber(f)
	<-f.finished
}

// runSlice runs the coroutine until its next wait.
func (f *Fiber) runSlice() {
	if _, isSuspended := f.resume(); !isSuspended {
		close(f.finished)
	} else if !f.parkUnlessWoken(true) {
		f.reactor.enqueueFiber(f)
	}
}

func (f *Fiber) parkUnlessWoken(isCoroutine bool) (isParked bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isParked, f.hasToken, f.isCoroutine = !f.hasToken, false, isCoroutine
	return f.isParked
}

// WaitForWakeup returns once SendWakeup has been called since the previous WaitForWakeup returned. The caller then checks its
// condition, since a fiber has several reasons to be woken.
func (f *Fiber) WaitForWakeup() {
	if f.suspend != nil {
		f.suspend(struct{}{})
		return
	}
	if f.wakeup == nil {
		f.wakeup = make(chan struct{}, 1)
	}
	if f.parkUnlessWoken(false) {
		<-f.wakeup
	}
}

// SendWakeup ends the present or the next WaitForWakeup. It may be called on any goroutine, and never blocks.
func (f *Fiber) SendWakeup() {
	f.mutex.Lock()
	wasParked, isCoroutine := f.isParked, f.isCoroutine
	f.isParked, f.hasToken = false, !wasParked
	f.mutex.Unlock()
	switch {
	case wasParked && isCoroutine:
		f.reactor.enqueueFiber(f)
	case wasParked:
		f.wakeup <- struct{}{}
	}
}

// YieldThread lets the other ready fibers run first. Like WaitForWakeup, it consumes a pending wakeup.
func (f *Fiber) YieldThread() {
	f.SendWakeup()
	f.WaitForWakeup()
}

// RunBlocking runs work, which may block, without occupying the reactor. It consumes a pending wakeup.
func (f *Fiber) RunBlocking(work func()) {
	if f.suspend == nil {
		work()
		return
	}
	done := make(chan struct{})
	go func() {
		work()
		close(done)
		f.SendWakeup()
	}()
	for {
		f.WaitForWakeup()
		select {
		case <-done:
			return
		default:
		}
	}
}
