// Package reactor runs blocking-style socket code as coroutines on as few threads as the load needs.
//
// Go's scheduler wakes another thread for nearly every goroutine that becomes runnable, and in a virtual
// machine a wakeup costs more than a 4 KiB request's own work. Here one thread polls the sockets and runs
// whatever is ready, in order; more threads join only when ready work has to wait. journal/socket-io.md
// has the measurements.
package reactor

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A busy worker polls the sockets at least every pollInterval.
	pollInterval = 100 * time.Microsecond
	// Another worker starts when a fiber has been ready for maxQueueDelay, and more are ready behind it.
	maxQueueDelay = 250 * time.Microsecond
	// A worker that stays in one fiber for a whole watchdogInterval no longer counts, and is replaced.
	watchdogInterval = 40 * time.Millisecond
	// For rawWaitMilliseconds an idle worker waits without telling Go's scheduler, whose monitor thread would
	// otherwise wake every 20 µs after each pause. That occupies one of GOMAXPROCS, so it needs minRawWaitProcessorCount.
	rawWaitMilliseconds      = 1000
	minRawWaitProcessorCount = 6
	maxEventCount            = 256
)

// reactor is the process's scheduler of fibers.
type reactor struct {
	pollDescriptor, signalDescriptor int
	maxWorkerCount                   int
	startTime                        time.Time
	// events belongs to the worker that polls.
	events [maxEventCount]unix.EpollEvent

	socketsMutex sync.RWMutex
	sockets      []*Socket // By descriptor.
	// lastGeneration distinguishes the sockets that have had one descriptor.
	lastGeneration int32

	sparesMutex sync.Mutex
	spares      []*spare

	mutex      sync.Mutex
	head, tail *Fiber
	workers    []*worker
	// activeCount is the workers that will look at the queue again soon: neither asleep nor stuck.
	activeCount                       int
	isPolling, isSleeping, isSignaled bool
	lastPollTime                      time.Duration
	isWatchdogSet                     bool
	// deferredJob is what the next worker that leaves a fiber runs.
	deferredJob *job
}

type worker struct {
	// hasProgressed is set whenever the worker takes a fiber, and cleared by the watchdog.
	isInFiber, hasProgressed, isStuck bool
}

var hasProcessorsToSpare = sync.OnceValue(func() bool { return runtime.GOMAXPROCS(0) >= minRawWaitProcessorCount })

var getReactor = sync.OnceValues(func() (*reactor, error) {
	processorCount := runtime.GOMAXPROCS(0)
	r := &reactor{
		maxWorkerCount: max(1, min(processorCount-3, runtime.NumCPU())),
		startTime:      time.Now(), activeCount: 1,
	}
	var err error
	if r.pollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		if r.signalDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
			// Edge-triggered, an eventfd reports every write, so its counter is never read.
			err = r.watchDescriptor(r.signalDescriptor, 0, unix.EPOLLIN)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("start the socket poller: %w", err)
	}
	r.startThread(nil)
	return r, nil
})

// watchDescriptor puts generation in Pad, which is the upper half of the data that each event returns.
func (r *reactor) watchDescriptor(descriptor int, generation int32, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor), Pad: generation}
	return unix.EpollCtl(r.pollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

func (r *reactor) enqueueFiber(f *Fiber) {
	f.readyTime = time.Since(r.startTime)
	r.mutex.Lock()
	if r.tail == nil {
		r.head = f
	} else {
		r.tail.next = f
	}
	r.tail = f
	r.unlockAndAddWorker(r.activeCount == 0)
}

// unlockAndAddWorker releases the mutex. If isNeeded is true, it wakes the worker that sleeps or starts another.
func (r *reactor) unlockAndAddWorker(isNeeded bool) {
	shouldSignal, shouldStart := isNeeded && r.isSleeping && !r.isSignaled, isNeeded && !r.isSleeping
	r.isSignaled = r.isSignaled || shouldSignal
	if shouldStart {
		r.activeCount++
	}
	r.mutex.Unlock()
	if shouldSignal {
		r.signalSleeper()
	} else if shouldStart {
		r.startThread(nil)
	}
}

func (r *reactor) signalSleeper() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(r.signalDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// runWorker returns when nothing is ready and another worker polls, or with a job that this thread must run.
func (r *reactor) runWorker() (taken *job) {
	w := &worker{}
	r.mutex.Lock()
	r.workers = append(r.workers, w)
	for r.deferredJob == nil {
		now := time.Since(r.startTime)
		if !r.isPolling && (r.head == nil || now-r.lastPollTime > pollInterval) {
			r.pollSockets()
			continue
		}
		f := r.head
		if f == nil {
			break
		}
		if r.head, f.next = f.next, nil; r.head == nil {
			r.tail = nil
		}
		w.isInFiber, w.hasProgressed = true, true
		if !r.isWatchdogSet {
			r.isWatchdogSet = true
			time.AfterFunc(watchdogInterval, r.replaceStuckWorkers)
		}
		r.unlockAndAddWorker(r.head != nil && now-r.head.readyTime > maxQueueDelay && r.activeCount < r.maxWorkerCount)
		f.runSlice()
		r.mutex.Lock()
		if w.isInFiber = false; w.isStuck {
			w.isStuck = false
			r.activeCount++
		}
	}
	r.activeCount--
	r.workers = slices.DeleteFunc(r.workers, func(other *worker) bool { return other == w })
	taken, r.deferredJob = r.deferredJob, nil
	r.unlockAndAddWorker(r.lacksWorker())
	return taken
}

// lacksWorker reports whether a ready fiber or the sockets would otherwise wait. It requires the mutex.
func (r *reactor) lacksWorker() bool {
	return r.activeCount == 0 && (r.head != nil || r.deferredJob != nil || !r.isPolling)
}

// replaceStuckWorkers keeps a fiber that blocks on a lock, or computes for long, from stopping the others.
func (r *reactor) replaceStuckWorkers() {
	r.mutex.Lock()
	r.isWatchdogSet = false
	for _, w := range r.workers {
		if w.isInFiber && !w.hasProgressed && !w.isStuck {
			w.isStuck = true
			r.activeCount--
		}
		r.isWatchdogSet = r.isWatchdogSet || w.hasProgressed
		w.hasProgressed = false
	}
	if r.isWatchdogSet {
		time.AfterFunc(watchdogInterval, r.replaceStuckWorkers)
	}
	r.unlockAndAddWorker(r.lacksWorker())
}

// pollSockets wakes the fibers of the sockets that have changed, and sleeps if no fiber is ready.
// It releases the mutex meanwhile.
func (r *reactor) pollSockets() {
	shouldSleep := r.head == nil
	r.isPolling, r.isSleeping = true, shouldSleep
	if shouldSleep {
		r.activeCount--
	}
	r.mutex.Unlock()
	eventCount := r.waitForEvents(shouldSleep)
	if shouldSleep {
		r.mutex.Lock()
		r.isSleeping, r.isSignaled = false, false
		r.activeCount++
		r.mutex.Unlock()
	}
	r.socketsMutex.RLock()
	for _, event := range r.events[:eventCount] {
		// The descriptor may have been closed and reused since the event, and EPOLLRDHUP would make the new reader spin.
		if descriptor := int(event.Fd); descriptor < len(r.sockets) && r.sockets[descriptor] != nil && r.sockets[descriptor].generation == event.Pad {
			r.sockets[descriptor].applyEvents(event.Events)
		}
	}
	r.socketsMutex.RUnlock()
	r.mutex.Lock()
	r.isPolling, r.lastPollTime = false, time.Since(r.startTime)
}

func (r *reactor) waitForEvents(shouldSleep bool) int {
	timeoutMilliseconds := 0
	if shouldSleep && hasProcessorsToSpare() {
		timeoutMilliseconds = rawWaitMilliseconds
	}
	// The runtime's preemption signal ends this call with EINTR, so it never delays the garbage collector.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.pollDescriptor), uintptr(unsafe.Pointer(&r.events[0])), maxEventCount, uintptr(timeoutMilliseconds), 0, 0)
	eventCount, err := int(count), error(nil)
	if errno != 0 {
		err = errno
	} else if eventCount == 0 && shouldSleep {
		eventCount, err = unix.EpollWait(r.pollDescriptor, r.events[:], -1)
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("epoll_wait: %v", err))
	}
	return max(eventCount, 0)
}
