package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const (
	// scrubPeriodShare is the part of the period that a pass may need. The rest covers downtime.
	scrubPeriodShare = 0.8
	// scrubSaveInterval bounds the work that a restart repeats.
	scrubSaveInterval = 10 * time.Second
	// scrubYieldInterval is how often a scrub that yields to garbage collection checks whether it can continue.
	scrubYieldInterval = time.Second
)

// scrubSchedule decides when and how fast the store is scrubbed. It uses the wall clock, because
// a pass outlives the process.
type scrubSchedule struct {
	store.ScrubProgress
	period            time.Duration
	minBytesPerSecond uint64
}

func (s *scrubSchedule) getPassAge(now time.Time) time.Duration {
	return now.Sub(time.Unix(0, s.StartUnixNanoseconds))
}

func (s *scrubSchedule) isRunning() bool { return s.StartUnixNanoseconds != 0 && !s.IsComplete }

func (s *scrubSchedule) isOverdue(now time.Time) bool {
	return s.isRunning() && s.getPassAge(now) > s.period
}

// beginPassIfDue begins a pass one period after the start of the previous one.
func (s *scrubSchedule) beginPassIfDue(now time.Time) {
	s.StartUnixNanoseconds = min(s.StartUnixNanoseconds, now.UnixNano()) // The clock can be set back.
	if s.StartUnixNanoseconds == 0 || s.IsComplete && s.getPassAge(now) >= s.period {
		s.ScrubProgress = store.ScrubProgress{StartUnixNanoseconds: now.UnixNano()}
	}
}

// getStepInterval returns the time from the start of a step of readBytes to the start of the next.
// A busy node reads only as fast as the period requires.
func (s *scrubSchedule) getStepInterval(readBytes, liveBytes uint64, isBusy bool) time.Duration {
	rate := float64(max(liveBytes, readBytes, 1)) / (s.period.Seconds() * scrubPeriodShare)
	if !isBusy {
		rate = max(rate, float64(s.minBytesPerSecond))
	}
	return time.Duration(float64(readBytes) / rate * float64(time.Second))
}

// getCompletedRatio estimates the finished part of the latest pass.
func (s *scrubSchedule) getCompletedRatio(liveBytes uint64) float64 {
	if s.IsComplete {
		return 1
	}
	return float64(s.ReadBytes) / float64(max(liveBytes, s.ReadBytes+1))
}

// runScrubber reads the whole store once in each period, and repairs what is corrupt.
func (e *Engine) runScrubber(task *eventloop.Task) {
	var progress store.ScrubProgress
	var err error
	task.RunBlocking(func() { progress, err = e.store.ResumeScrub() })
	if err != nil {
		e.logger.Error("read the scrub's progress; a new pass begins", "error", err)
	}
	e.scrub = scrubSchedule{progress, e.options.ScrubPeriod, e.options.ScrubBytesPerSecond}
	task.SleepFor(LossWindow)
	for nextSaveTime := e.getTime(); ; {
		e.scrub.beginPassIfDue(e.scheduler.GetWallTime())
		if !e.scrub.isRunning() {
			task.SleepFor(scrubSaveInterval)
			continue
		}
		startTime := e.getTime()
		interval, busyInterval := e.runScrubStep(task)
		if e.scrub.IsComplete || e.getTime() >= nextSaveTime {
			e.saveScrubProgress(task)
			nextSaveTime = e.getTime() + scrubSaveInterval
		}
		task.SleepFor(max(startTime+interval-e.getTime(), time.Millisecond))
		for e.scrub.isRunning() && e.store.IsCollectionBehind() && e.getTime() < startTime+busyInterval {
			task.SleepFor(min(startTime+busyInterval-e.getTime(), scrubYieldInterval))
		}
	}
}

// runScrubStep returns the time from its start to the next step, without and with the need to yield.
func (e *Engine) runScrubStep(task *eventloop.Task) (interval, busyInterval time.Duration) {
	var result store.ScrubResult
	var err error
	e.awaitReadTurn(task, maintenanceStepBytes)
	task.RunBlocking(func() { result, err = e.store.RunScrubStep() })
	if e.checkStoreError(err) != nil {
		e.logger.Error("scrub the store", "error", err)
		return time.Minute, time.Minute
	}
	for _, corruption := range result.Corruptions {
		if e.repairScrubbedArchive(task, corruption) {
			continue
		}
		if g := e.groups[corruption.Group]; g != nil {
			g.transfer.RepairScrubbedBlock(task, corruption)
		}
	}
	e.metrics.ScrubbedBytes += result.ReadBytes
	e.scrub.ReadBytes += result.ReadBytes
	e.scrub.IsComplete = result.IsPassComplete
	liveBytes := e.store.GetUsage().LiveBytes
	return e.scrub.getStepInterval(result.ReadBytes, liveBytes, false), e.scrub.getStepInterval(result.ReadBytes, liveBytes, true)
}

func (e *Engine) saveScrubProgress(task *eventloop.Task) {
	progress := e.scrub.ScrubProgress
	var err error
	task.RunBlocking(func() { err = e.store.SaveScrubProgress(progress) })
	if err != nil {
		e.logger.Error("save the scrub's progress", "error", err)
	}
}
