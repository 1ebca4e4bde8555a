package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// A store that has been unchanged for idleStoreInterval gets no step until it changes, or for that
// long again. It measures time in steps, so it then gets the omitted ones in one batch.
const idleStoreInterval = 3 * time.Second

// startMaintenance starts the store's background work.
func (e *Engine) startMaintenance() {
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		e.failStore(e.repeatStep(task, e.store.RunIndexStep, (*eventloop.Task).SleepFor, func() {}))
	})
	e.scheduler.SpawnTask(e.runCollector)
	if e.options.ScrubBytesPerSecond > 0 {
		e.scheduler.SpawnTask(e.runScrubber)
	}
}

// runCollector collects garbage in turn with the clients' reads. While collection is behind, the
// writers depend on it, so it waits for no turn and keeps a task running for each stage.
func (e *Engine) runCollector(task *eventloop.Task) {
	taskCount := 1
	e.failStore(e.repeatStep(task, e.store.RunGarbageCollectionStep, e.sleepUntilThrottled, func() {
		if !e.store.IsCollectionBehind() {
			e.awaitReadTurn(task, maintenanceStepBytes)
			return
		}
		e.addCollectionTasks(&taskCount)
	}))
}

// addCollectionTasks starts the tasks that taskCount lacks. Their number is fixed in advance, since
// each ends at once if collection has just caught up.
func (e *Engine) addCollectionTasks(taskCount *int) {
	for range store.CollectionStageCount - *taskCount {
		*taskCount++
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			if err := e.collectWhileBehind(task); err != nil {
				e.failStore(err)
			}
			*taskCount--
		})
	}
}

func (e *Engine) collectWhileBehind(task *eventloop.Task) (err error) {
	for hasMoreWork := true; hasMoreWork && e.store.IsCollectionBehind(); {
		task.RunBlocking(func() { hasMoreWork, err = e.store.RunGarbageCollectionStep() })
	}
	return err
}

// repeatStep calls onMoreWork after each runStep that returns true, and sleep after any other.
// It returns the first error.
func (e *Engine) repeatStep(
	task *eventloop.Task, runStep func() (bool, error), sleep func(*eventloop.Task, time.Duration), onMoreWork func(),
) error {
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
		if hasMoreWork {
			onMoreWork()
		} else {
			sleep(task, interval)
		}
	}
}
