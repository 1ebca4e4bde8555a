package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
)

// A store that has been unchanged for idleStoreInterval gets no step until it changes, or for that
// long again. It measures time in steps, so it then gets the omitted ones in one batch.
const idleStoreInterval = 3 * time.Second

// startMaintenance starts the store's background work.
func (e *Engine) startMaintenance() {
	for _, runStep := range []func() (bool, error){e.store.RunIndexStep, e.store.RunGarbageCollectionStep} {
		e.scheduler.SpawnTask(func(task *eventloop.Task) { e.failStore(e.repeatStep(task, runStep)) })
	}
	if e.options.ScrubBytesPerSecond > 0 {
		e.scheduler.SpawnTask(e.runScrubber)
	}
}

// repeatStep returns the first error of runStep.
func (e *Engine) repeatStep(task *eventloop.Task, runStep func() (hasMoreWork bool, err error)) error {
	version, changeTime := e.getStoreVersion(), e.getTime()
	isStoreChanged := func() bool { return e.getStoreVersion() != version }
	for {
		stepCount := 1
		if e.getTime()-changeTime > idleStoreInterval &&
			!task.WaitUntil(&e.stateChanged, idleStoreInterval, isStoreChanged) {
			stepCount += int(idleStoreInterval / tickInterval)
		}
		var hasMoreWork bool
		var err error
		position := e.store.GetPosition()
		task.RunBlocking(func() {
			for ; stepCount > 0 && !hasMoreWork && err == nil; stepCount-- {
				hasMoreWork, err = runStep()
			}
		})
		if err != nil {
			return err
		}
		interval := tickInterval
		if position != version.position {
			interval = maintenanceInterval
		}
		if hasMoreWork || isStoreChanged() {
			version, changeTime = e.getStoreVersion(), e.getTime()
			version.position = position // The step may have missed a later mutation.
		}
		if !hasMoreWork {
			task.SleepFor(interval)
		}
	}
}
