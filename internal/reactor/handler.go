package reactor

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock ends a step that can continue only after the next wakeup of its Handler.
// It is a temporary net.Error, after which a tls.Conn keeps its partial record and stays usable.
var ErrWouldBlock error = unix.EAGAIN

// BlockingWork is the result of a step that must wait for something other than a wakeup.
// RunSteps calls it outside the loop, and treats an error like that of a step.
type BlockingWork func() error //nolint:errname // It is a continuation, not a failure.

func (BlockingWork) Error() string { return "the step must continue outside the loop" }

// Handler runs one non-blocking function, its step, after each wakeup. Its steps never overlap.
// The zero value runs them on the goroutine that calls RunSteps, where they may block.
type Handler struct {
	reactor *reactor
	// next and readyTime belong to the reactor's queue.
	next      *Handler
	readyTime time.Duration

	mutex sync.Mutex
	step  func() error
	// isOnLoop means that step is set. It changes under the mutex.
	isOnLoop atomic.Bool
	// isActive means queued or running, and hasWakeup that another step must follow.
	isActive, hasWakeup bool
	result              chan error
	// wakeups receives the wakeups while the handler is not on the loop.
	wakeups chan struct{}
}

// NewHandler returns a handler whose steps run on the process's loop.
func NewHandler() (*Handler, error) {
	r, err := getReactor()
	return &Handler{reactor: r}, err
}

// WatchDescriptor calls callback on the loop whenever descriptor signals input, and after each
// wakeup of the returned handler. The descriptor must never be closed.
func WatchDescriptor(descriptor int, callback func()) (*Handler, error) {
	r, err := getReactor()
	if err != nil {
		return nil, err
	}
	s := &Socket{descriptor: descriptor, reader: Handler{reactor: r}}
	s.reader.setStep(func() error {
		callback()
		return ErrWouldBlock
	})
	return &s.reader, r.addSocket(s, unix.EPOLLIN)
}

// RunSteps calls step now and after each wakeup. It returns the first result that is
// neither ErrWouldBlock nor BlockingWork.
func (h *Handler) RunSteps(step func() error) error {
	err := h.awaitResult(step)
	for {
		work, isBlocking := errors.AsType[BlockingWork](err)
		if !isBlocking {
			return err
		}
		if err = work(); err == nil {
			err = h.awaitResult(step)
		}
	}
}

func (h *Handler) awaitResult(step func() error) error {
	if h.reactor == nil {
		return h.repeatOnGoroutine(step)
	}
	h.result = make(chan error, 1)
	h.setStep(step)
	h.SendWakeup()
	return <-h.result
}

func (h *Handler) repeatOnGoroutine(step func() error) error {
	h.mutex.Lock()
	if h.wakeups == nil {
		h.wakeups = make(chan struct{}, 1)
	}
	h.mutex.Unlock()
	for {
		if err := step(); !errors.Is(err, ErrWouldBlock) {
			return err
		}
		<-h.wakeups
	}
}

func (h *Handler) setStep(step func() error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.step, h.isActive = step, false
	h.isOnLoop.Store(step != nil)
}

// SendWakeup causes a step that starts after this call. It never blocks, on any goroutine.
func (h *Handler) SendWakeup() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.step == nil:
		select {
		case h.wakeups <- struct{}{}:
		default:
		}
	case h.isActive:
		h.hasWakeup = true
	default:
		h.isActive = true
		h.reactor.enqueueHandler(h)
	}
}

func (h *Handler) runStep() {
	h.mutex.Lock()
	h.hasWakeup = false
	h.mutex.Unlock()
	if err := h.step(); !errors.Is(err, ErrWouldBlock) {
		h.setStep(nil)
		h.result <- err
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isActive = h.hasWakeup
	if h.isActive {
		h.reactor.enqueueHandler(h)
	}
}
