package reactor

import (
	"sync/atomic"
	"time"
)

// policy trades CPU time for latency, within the loop's limit of workers.
type policy struct {
	// A worker starts when a handler has been ready for maxQueueDelay.
	maxQueueDelay time.Duration
	// residentWorkerCount workers poll while the queue is empty, so that an event need not wait
	// for another worker's step. Further workers end.
	residentWorkerCount int
	// A worker polls for busyPollTime before it sleeps.
	busyPollTime time.Duration
	// Each worker after the second needs furtherWorkerUtilization of a thread more. A worker that is
	// mostly idle costs wakeups, and moves the handlers' state between caches (journal/cpu.md).
	furtherWorkerUtilization float64
}

// computeWorkerLimit returns the workers for handlers that use utilization threads.
func (p policy) computeWorkerLimit(utilization float64) int {
	if utilization < secondWorkerUtilization {
		return 1
	}
	return 2 + int((utilization-secondWorkerUtilization)/p.furtherWorkerUtilization)
}

var isBusyPolling atomic.Bool

// SetBusyPolling selects whether the process's workers keep polling between events. In a load
// generator, that removes 0.4 ms of its own delays from a commit (journal/wakeups.md). It is off
// by default because it occupies up to three cores, and has no effect on a small machine.
func SetBusyPolling(isEnabled bool) { isBusyPolling.Store(isEnabled && hasProcessorsToSpare()) }

func getPolicy() policy {
	if isBusyPolling.Load() {
		return policy{
			maxQueueDelay: 30 * time.Microsecond, residentWorkerCount: 3,
			busyPollTime: 2 * time.Millisecond, furtherWorkerUtilization: 0.4,
		}
	}
	return policy{maxQueueDelay: 250 * time.Microsecond, residentWorkerCount: 2, furtherWorkerUtilization: 0.8}
}
