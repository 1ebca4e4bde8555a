package reactor

import (
	"container/heap"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timers calls functions after a delay, on the loop. A timer of Go's runtime wakes two or three other threads first.
type Timers struct {
	descriptor int
	startTime  time.Time

	mutex   sync.Mutex
	pending timerHeap
}

type timer struct {
	dueTime  time.Duration
	callback func()
}

// GetTimers returns the timers of the process.
var GetTimers = sync.OnceValues(func() (*Timers, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	t := &Timers{descriptor: descriptor, startTime: time.Now()}
	_, err = WatchDescriptor(descriptor, func() {
		for callback := t.popDueCallback(); callback != nil; callback = t.popDueCallback() {
			callback()
		}
	})
	return t, err
})

// StartTimer calls callback, which must not block, after delay.
func (t *Timers) StartTimer(delay time.Duration, callback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	dueTime := time.Since(t.startTime) + delay
	if len(t.pending) == 0 || dueTime < t.pending[0].dueTime {
		t.armDescriptor(delay)
	}
	heap.Push(&t.pending, timer{dueTime, callback})
}

// popDueCallback returns nil, and arms the descriptor for the next timer, if none is due.
func (t *Timers) popDueCallback() func() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) == 0 {
		return nil
	}
	if delay := t.pending[0].dueTime - time.Since(t.startTime); delay > 0 {
		t.armDescriptor(delay)
		return nil
	}
	return heap.Pop(&t.pending).(timer).callback
}

// armDescriptor also clears the descriptor's count of expirations, which is therefore never read.
func (t *Timers) armDescriptor(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))} // 0 would disarm it.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("timerfd_settime: delay=%s: %v", delay, errno))
	}
}

// timerHeap implements heap.Interface.
type timerHeap []timer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }
func (h *timerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(item any)      { *h = append(*h, item.(timer)) }

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = timer{}, (*h)[:lastIndex]
	return last
}
