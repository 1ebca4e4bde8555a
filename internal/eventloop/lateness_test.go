package eventloop

import (
	"testing"
	"time"
)

func TestObservedTimeOmitsOnlyTheLatePeriods(t *testing.T) {
	const blockedTime, slack = 5 * time.Second, TickInterval + tickTolerance
	loop := &manualLoop{}
	meter := StartLatenessMeter(NewScheduler(loop))
	expectObservedTime := func(start, end, expected time.Duration) {
		t.Helper()
		if actual := meter.GetObservedTime(start, end); actual < expected || actual > min(expected+2*slack, end-start) {
			t.Errorf("GetObservedTime(%s, %s) = %s, expected %s and the tolerance", start, end, actual, expected)
		}
	}
	for _, startTime := range []time.Duration{10 * time.Second, 20 * time.Second} {
		loop.PostAfter(startTime, func() {
			loop.now += blockedTime
			expectObservedTime(startTime-time.Second, loop.now, time.Second) // No tick has run yet.
		})
	}
	loop.runUntil(30 * time.Second)
	expectObservedTime(0, 10*time.Second, 10*time.Second)
	expectObservedTime(0, 30*time.Second, 20*time.Second)
	expectObservedTime(12*time.Second, 14*time.Second, 0)
	expectObservedTime(12*time.Second, 22*time.Second, 5*time.Second)
	expectObservedTime(25*time.Second, 30*time.Second, 5*time.Second)
}

// A timeout must still expire on a loop that is always late, and the meter must not grow.
func TestObservedTimeAdvancesOnALoopThatIsAlwaysLate(t *testing.T) {
	loop := &manualLoop{}
	scheduler := NewScheduler(loop)
	meter := StartLatenessMeter(scheduler)
	scheduler.SpawnTask(func(task *Task) {
		for {
			task.AwaitSignal(&meter.Ticked)
			loop.now += time.Second
		}
	})
	loop.runUntil(2 * time.Hour)
	actual := meter.GetObservedTime(loop.now-time.Minute, loop.now)
	if actual < 60*TickInterval || actual > 15*time.Second || len(meter.periods) > maxLatePeriodCount {
		t.Errorf("the last minute counts as %s, and the meter has %d periods", actual, len(meter.periods))
	}
	scheduler.StopTasks()
	if loop.runUntil(loop.now + time.Minute); len(loop.events) > 0 {
		t.Error("the meter ticks after StopTasks")
	}
}
