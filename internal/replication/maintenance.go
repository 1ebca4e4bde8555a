package replication

import (
	"github.com/epochvol/epochvol/internal/eventloop"
)

// startMaintenance starts the store's background work.
func (e *Engine) startMaintenance() {
	for _, runStep := range []func() (bool, error){e.store.RunIndexStep, e.store.RunGarbageCollectionStep} {
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			interval := maintenanceInterval
			for {
				var hasMoreWork bool
				var err error
				position := e.store.GetPosition()
				task.RunBlocking(func() { hasMoreWork, err = runStep() })
				if err != nil {
					e.failStore(err)
					return
				}
				if !hasMoreWork {
					task.SleepFor(interval)
				}
				if interval = maintenanceInterval; e.store.GetPosition() == position {
					interval = tickInterval
				}
			}
		})
	}
	if e.options.ScrubBytesPerSecond > 0 {
		e.scheduler.SpawnTask(e.runScrubber)
	}
}
