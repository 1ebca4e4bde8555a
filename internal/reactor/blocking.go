package reactor

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/futex.h.
const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
)

const spareWaitTime = 5 * time.Millisecond

// spare is the one goroutine that has finished blocking work and briefly waits for more.
var spare struct {
	mutex     sync.Mutex
	isWaiting bool
	work      func()
	// hasWork is the futex word.
	hasWork atomic.Uint32
}

// StartBlocking is `go work()` for work that recurs often, such as a commit. It wakes exactly
// one thread, where Go's scheduler wakes two or three and then grows a new stack.
func StartBlocking(work func()) {
	spare.mutex.Lock()
	isAccepted := spare.isWaiting && spare.work == nil
	if isAccepted {
		spare.work = work
		spare.hasWork.Store(1)
	}
	spare.mutex.Unlock()
	if isAccepted {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&spare.hasWork)), futexWakePrivate, 1)
		return
	}
	go func() {
		for next := work; next != nil; next = waitForWork() {
			next()
		}
	}()
}

// waitForWork returns nil if another goroutine waits already, or if no work comes within spareWaitTime.
func waitForWork() (work func()) {
	spare.mutex.Lock()
	if spare.isWaiting || !hasProcessorsToSpare() {
		spare.mutex.Unlock()
		return nil
	}
	spare.isWaiting = true
	spare.hasWork.Store(0)
	spare.mutex.Unlock()
	timeout := unix.NsecToTimespec(int64(spareWaitTime))
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&spare.hasWork)), futexWaitPrivate, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	spare.mutex.Lock()
	defer spare.mutex.Unlock()
	work, spare.work, spare.isWaiting = spare.work, nil, false
	return work
}
