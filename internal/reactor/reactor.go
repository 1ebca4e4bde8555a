// Package reactor is a process's run-to-completion loop for sockets, timers and disk completions.
//
// Go's scheduler wakes another thread for nearly every goroutine that becomes runnable, and in a
// virtual machine a wakeup costs more than a 4 KiB request's own work. Here one thread polls and
// calls the ready handlers in order. More threads join only under sustained saturation.
// journal/socket-io.md and journal/wakeups.md have the measurements.
package reactor

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A busy worker polls the sockets at least every pollInterval.
	pollInterval = 100 * time.Microsecond
	// The loop may have a second worker if its handlers used secondWorkerUtilization of a thread
	// during the last utilizationInterval. At 0.8, large writes were slower.
	secondWorkerUtilization = 0.4
	utilizationInterval     = 20 * time.Millisecond
	// After a step of minLongStepTime, the next step of that handler is expected to be long too.
	minLongStepTime = 100 * time.Microsecond
	// If no step starts for a whole watchdogInterval, the workers within one are replaced.
	watchdogInterval = 40 * time.Millisecond
)

// reactor is the process's loop.
type reactor struct {
	pollDescriptor, signalDescriptor int
	maxWorkerCount                   int
	startTime                        time.Time
	idleWaiter                       idleWaiter

	socketsMutex sync.RWMutex
	sockets      []*Socket // By descriptor.
	// lastGeneration distinguishes the sockets that have had one descriptor.
	lastGeneration int32

	mutex sync.Mutex
	ready readyQueue
	// hasReadyHandler is !ready.isEmpty(), for a worker that polls without the mutex.
	hasReadyHandler atomic.Bool
	// activeCount is the workers that will look at the queue again soon: neither asleep nor stuck.
	activeCount int
	// pollingCount is the workers within pollSockets, of which sleepingCount are asleep.
	pollingCount, sleepingCount int
	// isSignaled means that the eventfd has an event that will end a poll.
	isSignaled    bool
	lastPollTime  time.Duration
	isWatchdogSet bool
	// steppingCount is the active workers that are within a step. Each step sets hasProgressed.
	// When the watchdog finds it unset, it increments stallCount, and those workers are stuck.
	steppingCount, stallCount int
	hasProgressed             bool
	// longStepCount is the part of steppingCount whose steps are expected to be long.
	longStepCount int
	// busyTime is the duration of the steps since intervalStartTime.
	busyTime, intervalStartTime time.Duration
	workerLimit                 int
}

var getReactor = sync.OnceValues(func() (*reactor, error) {
	r, err := newReactor()
	if err == nil {
		go r.runWorker()
	}
	return r, err
})

// newReactor counts one active worker, which the caller must start.
func newReactor() (*reactor, error) {
	r := &reactor{
		maxWorkerCount: max(1, min(runtime.GOMAXPROCS(0)-3, runtime.NumCPU())),
		startTime:      time.Now(), activeCount: 1, workerLimit: 1,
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
	return r, nil
}

// watchDescriptor puts generation in Pad, which is the upper half of the data that each event returns.
func (r *reactor) watchDescriptor(descriptor int, generation int32, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor), Pad: generation}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(r.pollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (r *reactor) enqueueHandler(entry *queueEntry) {
	entry.readyTime = time.Since(r.startTime)
	r.mutex.Lock()
	if r.ready.isEmpty() {
		r.hasReadyHandler.Store(true)
	}
	r.ready.pushHandler(entry)
	r.unlockAndAddWorker(r.activeCount == 0 || !entry.isLong && r.needsWorkerForShortSteps())
}

// needsWorkerForShortSteps reports whether each active worker is within a long step, and the loop
// may have another. It requires the mutex.
func (r *reactor) needsWorkerForShortSteps() bool {
	return r.longStepCount == r.activeCount && r.activeCount < r.workerLimit
}

// unlockAndAddWorker releases the mutex. If isNeeded is true, it wakes the worker that sleeps or starts another.
func (r *reactor) unlockAndAddWorker(isNeeded bool) {
	shouldSignal := isNeeded && r.sleepingCount > 0 && !r.isSignaled
	shouldStart := isNeeded && r.sleepingCount == 0
	r.isSignaled = r.isSignaled || shouldSignal
	if shouldStart {
		r.activeCount++
	}
	r.mutex.Unlock()
	if shouldSignal {
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(r.signalDescriptor), uintptr(unsafe.Pointer(new(uint64(1)))), 8)
	} else if shouldStart {
		go r.runWorker()
	}
}

// runWorker returns when the other workers suffice.
func (r *reactor) runWorker() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.activeCount <= r.workerLimit {
		now := time.Since(r.startTime)
		r.updateWorkerLimit(now)
		residentCount := min(r.workerLimit, getPolicy().residentWorkerCount)
		isSurplus := r.activeCount+r.sleepingCount > residentCount
		if isSurplus && r.pollingCount > 0 && r.ready.isEmpty() {
			break
		}
		if r.ready.isEmpty() || r.pollingCount == 0 && now-r.lastPollTime > pollInterval {
			r.pollSockets(now)
		} else {
			r.runNextHandler(now)
		}
	}
	r.activeCount--
}

// updateWorkerLimit requires the mutex.
func (r *reactor) updateWorkerLimit(now time.Duration) {
	if elapsed := now - r.intervalStartTime; elapsed >= utilizationInterval {
		utilization := float64(r.busyTime) / float64(elapsed)
		r.workerLimit = min(getPolicy().computeWorkerLimit(utilization), r.maxWorkerCount)
		r.busyTime, r.intervalStartTime = 0, now
	}
}

// runNextHandler releases the mutex during the step.
func (r *reactor) runNextHandler(now time.Duration) {
	entry, isBulk := r.ready.popHandler(now)
	if r.ready.isEmpty() {
		r.hasReadyHandler.Store(false)
	}
	stallCount := r.stallCount
	isLong := entry.isLong
	r.steppingCount++
	if isLong {
		r.longStepCount++
	}
	r.hasProgressed = true
	if !r.isWatchdogSet {
		r.isWatchdogSet = true
		time.AfterFunc(r.idleWaiter.getWatchdogDelay(), r.replaceStuckWorkers)
	}
	isQueueLate := r.ready.getDelay(now) > getPolicy().maxQueueDelay
	// A bulk step is long, so another worker should watch for small requests meanwhile.
	needsPoller := isBulk && r.steppingCount == r.activeCount && r.pollingCount == 0
	if r.pollingCount == 0 || r.ready.head != nil {
		needsPoller = needsPoller || r.needsWorkerForShortSteps()
	}
	r.unlockAndAddWorker((isQueueLate || needsPoller) && r.activeCount < r.workerLimit)
	entry.handler.RunStep()
	r.mutex.Lock()
	stepTime := time.Since(r.startTime) - now
	entry.isLong = stepTime >= minLongStepTime && !entry.isInternal
	r.busyTime += stepTime
	if stallCount == r.stallCount {
		r.steppingCount--
		if isLong {
			r.longStepCount--
		}
	} else {
		r.activeCount++
	}
}

// replaceStuckWorkers keeps a handler that blocks on a lock, or computes for long, from stopping the others.
func (r *reactor) replaceStuckWorkers() {
	r.mutex.Lock()
	r.isWatchdogSet, r.hasProgressed = r.hasProgressed, false
	if r.isWatchdogSet {
		time.AfterFunc(r.idleWaiter.getWatchdogDelay(), r.replaceStuckWorkers)
	} else {
		r.activeCount -= r.steppingCount
		r.steppingCount, r.longStepCount = 0, 0
		r.stallCount++
	}
	r.unlockAndAddWorker(r.activeCount == 0 && (!r.ready.isEmpty() || r.pollingCount == 0))
}
