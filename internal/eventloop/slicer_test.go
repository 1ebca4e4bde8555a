package eventloop

import (
	"slices"
	"testing"
	"time"
)

// runUntil runs the callbacks that are due by endTime. They may advance the time themselves.
func (l *manualLoop) runUntil(endTime time.Duration) {
	for len(l.events) > 0 && l.events[0].dueTime <= endTime {
		event := l.events[0]
		l.now, l.events = max(l.now, event.dueTime), l.events[1:]
		event.callback()
	}
	l.now = max(l.now, endTime)
}

// spawnJob starts a job of stepCount steps of 1 ms, and calls finish after the last.
func spawnJob(loop *manualLoop, slicer *Slicer, priority Priority, stepCount int, finish func()) {
	NewScheduler(loop).SpawnTask(func(task *Task) {
		for range stepCount {
			slicer.AwaitTurn(task, priority)
			loop.now += time.Millisecond
		}
		finish()
	})
}

func TestDelayOfACallbackDoesNotGrowWithTheNumberOfJobs(t *testing.T) {
	const jobCount = 50
	loop, finishedCount := &manualLoop{}, 0
	slicer := NewSlicer(loop)
	for range jobCount {
		loop.PostCallback(func() { spawnJob(loop, slicer, 0, 100, func() { finishedCount++ }) })
	}
	var maxDelay time.Duration
	for dueTime := time.Duration(0); dueTime < 5*time.Second; dueTime += 7 * time.Millisecond {
		loop.PostAfter(dueTime, func() { maxDelay = max(maxDelay, loop.now-dueTime) })
	}
	loop.runUntil(6 * time.Second)
	if finishedCount != jobCount || maxDelay > 2*MinSliceTime {
		t.Errorf("finishedCount=%d maxDelay=%s, expected %d and at most %s", finishedCount, maxDelay, jobCount, 2*MinSliceTime)
	}
}

func TestLaterPrioritiesTakeATenthOfTheSlices(t *testing.T) {
	loop := &manualLoop{}
	slicer := NewSlicer(loop)
	var order []Priority
	var firstEndTime time.Duration
	for _, priority := range []Priority{2, 1, 1, 0} {
		spawnJob(loop, slicer, priority, 200, func() {
			if order = append(order, priority); len(order) == 1 {
				firstEndTime = loop.now
			}
		})
	}
	loop.runUntil(time.Second)
	if !slices.Equal(order, []Priority{0, 1, 1, 2}) || firstEndTime > 200*time.Millisecond+3*MinSliceTime {
		t.Errorf("the jobs ended in the order %v, and the first at %s", order, firstEndTime)
	}
}

func TestJobOfTheLastPriorityEndsBesideEndlessWork(t *testing.T) {
	loop, endTime := &manualLoop{}, time.Duration(0)
	slicer := NewSlicer(loop)
	spawnJob(loop, slicer, 0, 10_000, func() {})
	spawnJob(loop, slicer, 1, 100, func() { endTime = loop.now })
	if loop.runUntil(20 * time.Second); endTime == 0 || endTime > 1100*time.Millisecond {
		t.Errorf("a job of 0.1 s ended at %s, expected about 1 s", endTime)
	}
}

func TestJobGetsALargePartOfASaturatedLoop(t *testing.T) {
	loop, endTime := &manualLoop{}, time.Duration(0)
	var runOtherWork func()
	runOtherWork = func() {
		loop.now += 30 * time.Millisecond
		loop.PostCallback(runOtherWork)
	}
	loop.PostCallback(runOtherWork)
	spawnJob(loop, NewSlicer(loop), 0, 1000, func() { endTime = loop.now })
	if loop.runUntil(10 * time.Second); endTime == 0 || endTime > 2200*time.Millisecond {
		t.Errorf("a job of 1 s ended at %s, expected about 2 s", endTime)
	}
}
