package eventloop

import (
	"cmp"
	"slices"
	"time"
)

const (
	// TickInterval is the time from one tick of a LatenessMeter until the next is due.
	TickInterval = 100 * time.Millisecond
	// tickTolerance is the delay of a tick that does not count as lateness.
	tickTolerance = 50 * time.Millisecond
	// maxLatePeriodCount covers at least 10 minutes. Older periods count as observed.
	maxLatePeriodCount = 4096
)

// LatenessMeter records the periods in which a loop was late: a callback was long, the queue was
// long, or the process did not run. The loop could neither send a request nor see a reply then, so
// that time says nothing about another process.
type LatenessMeter struct {
	// Ticked is notified after each tick.
	Ticked Signal

	scheduler *Scheduler
	// deadline is the time from which the next tick is late.
	deadline time.Duration
	periods  []latePeriod
	// totalLateness is the sum over all periods, the forgotten ones included.
	totalLateness time.Duration
}

type latePeriod struct {
	start, end time.Duration
	// earlierLateness is the sum over the periods before this one.
	earlierLateness time.Duration
}

// StartLatenessMeter returns a meter that ticks until scheduler is stopped.
func StartLatenessMeter(scheduler *Scheduler) *LatenessMeter {
	m := &LatenessMeter{scheduler: scheduler}
	m.scheduleTick(scheduler.GetMonotonicTime())
	return m
}

func (m *LatenessMeter) scheduleTick(now time.Duration) {
	m.deadline = now + TickInterval + tickTolerance
	m.scheduler.PostAfter(TickInterval, m.runTick)
}

func (m *LatenessMeter) runTick() {
	if m.scheduler.isStopped {
		return
	}
	now := m.scheduler.GetMonotonicTime()
	if now > m.deadline {
		if len(m.periods) == maxLatePeriodCount {
			m.periods = m.periods[1:]
		}
		m.periods = append(m.periods, latePeriod{m.deadline, now, m.totalLateness})
		m.totalLateness += now - m.deadline
	}
	m.scheduleTick(now)
	m.Ticked.NotifyWaiters()
}

// GetObservedTime returns end - start without the loop's lateness between them, including that of
// the callback that is running. It never exceeds end - start, so a timeout that it measures can only
// expire later. A nil meter has no lateness.
func (m *LatenessMeter) GetObservedTime(start, end time.Duration) time.Duration {
	if m == nil || end <= start {
		return end - start
	}
	return m.ConvertTime(end) - m.ConvertTime(start)
}

// ConvertTime returns monotonicTime on a clock that stands still while the loop is late.
func (m *LatenessMeter) ConvertTime(monotonicTime time.Duration) time.Duration {
	return monotonicTime - m.sumLateness(monotonicTime)
}

// sumLateness returns the lateness from the meter's start until endTime.
func (m *LatenessMeter) sumLateness(endTime time.Duration) time.Duration {
	if len(m.periods) == 0 || endTime >= m.periods[len(m.periods)-1].end {
		return m.totalLateness + max(0, endTime-m.deadline)
	}
	index, _ := slices.BinarySearchFunc(m.periods, endTime, func(p latePeriod, t time.Duration) int {
		return cmp.Compare(p.end, t)
	})
	period := m.periods[index]
	return period.earlierLateness + max(0, endTime-period.start)
}
