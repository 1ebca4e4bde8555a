package eventloop

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// manualLoop is a Loop in virtual time.
type manualLoop struct {
	now    time.Duration
	events []timedEvent
}

type timedEvent struct {
	dueTime  time.Duration
	callback func()
}

func (l *manualLoop) GetMonotonicTime() time.Duration { return l.now }
func (l *manualLoop) GetWallTime() time.Time          { return time.Time{}.Add(l.now) }
func (l *manualLoop) PostCallback(callback func())    { l.PostAfter(0, callback) }
func (l *manualLoop) PostUrgent(callback func())      { l.PostAfter(0, callback) }

func (l *manualLoop) PostAfter(delay time.Duration, callback func()) {
	l.events = append(l.events, timedEvent{l.now + delay, callback})
	slices.SortStableFunc(l.events, func(a, b timedEvent) int { return cmp.Compare(a.dueTime, b.dueTime) })
}

func (l *manualLoop) RunBlocking(work, done func()) {
	work()
	l.PostCallback(done)
}

func (l *manualLoop) runUntilIdle() {
	for len(l.events) > 0 {
		event := l.events[0]
		l.now, l.events = event.dueTime, l.events[1:]
		event.callback()
	}
}

func TestRunnerKeepsTheOrderOfEachGoroutine(t *testing.T) {
	const goroutineCount, callbackCount = 4, 1000
	runner := NewRunner(&manualLoop{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var nextIndexes [goroutineCount]int // Unsynchronized, so that the race detector finds concurrent callbacks.
	remainingCount := goroutineCount * callbackCount
	var posters sync.WaitGroup
	for goroutineIndex := range goroutineCount {
		posters.Go(func() {
			for index := range callbackCount {
				runner.PostCallback(func() {
					if index != nextIndexes[goroutineIndex] {
						t.Errorf("goroutine %d: callback %d ran, expected %d", goroutineIndex, index, nextIndexes[goroutineIndex])
					}
					nextIndexes[goroutineIndex] = index + 1
					if remainingCount--; remainingCount == 0 {
						cancel()
					}
				})
			}
		})
	}
	runner.RunCallbacks(ctx)
	posters.Wait()
	if remainingCount != 0 {
		t.Errorf("%d callbacks did not run, expected 0", remainingCount)
	}
}

func TestRunnerServesCallbacksDuringBlockingWork(t *testing.T) {
	runner := NewRunner(&manualLoop{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var events []string
	timerFired := make(chan struct{})
	runner.PostCallback(func() {
		runner.RunBlocking(func() {
			select {
			case <-timerFired:
			case <-ctx.Done():
			}
		}, func() {
			events = append(events, "done")
			cancel()
		})
		runner.PostAfter(time.Millisecond, func() {
			events = append(events, "timer")
			close(timerFired)
		})
	})
	runner.RunCallbacks(ctx)
	if expected := []string{"timer", "done"}; !slices.Equal(events, expected) {
		t.Errorf("events=%v, expected %v", events, expected)
	}
}

func TestTaskResumesOnceAndAfterItsWakerReturns(t *testing.T) {
	loop := &manualLoop{}
	var events []string
	var wakeTask func()
	NewScheduler(loop).SpawnTask(func(task *Task) {
		task.AwaitCallback(func(wake func()) { wake() })
		events = append(events, "started")
		task.AwaitCallback(func(wake func()) { wakeTask = wake })
		events = append(events, "resumed")
		task.SleepFor(time.Second)
		if loop.now != time.Second {
			t.Errorf("the sleep ended at %s, expected 1s", loop.now)
		}
		events = append(events, "finished")
	})
	wakeTask()
	wakeTask()
	events = append(events, "woken")
	loop.runUntilIdle()
	if expected := []string{"started", "woken", "resumed", "finished"}; !slices.Equal(events, expected) {
		t.Errorf("events=%v, expected %v", events, expected)
	}
}

func TestWaitUntilEndsAtItsConditionOrTimeout(t *testing.T) {
	loop := &manualLoop{}
	scheduler := NewScheduler(loop)
	var signal Signal
	value := 0
	for step := 1; step <= 3; step++ {
		loop.PostAfter(time.Duration(step)*time.Second, func() {
			value = step
			signal.NotifyWaiters()
		})
	}
	type outcome struct {
		isSatisfied bool
		endTime     time.Duration
	}
	var outcomes []outcome
	for _, minValue := range []int{0, 2, 4} {
		scheduler.SpawnTask(func(task *Task) {
			isSatisfied := task.WaitUntil(&signal, time.Minute, func() bool { return value >= minValue })
			outcomes = append(outcomes, outcome{isSatisfied, loop.now})
		})
	}
	loop.runUntilIdle()
	if expected := []outcome{{true, 0}, {true, 2 * time.Second}, {false, time.Minute}}; !slices.Equal(outcomes, expected) {
		t.Errorf("outcomes=%v, expected %v", outcomes, expected)
	}
}

func TestRunParallelBoundsItsConcurrency(t *testing.T) {
	loop := &manualLoop{}
	var indexes []int
	var endTime time.Duration
	NewScheduler(loop).SpawnTask(func(task *Task) {
		task.RunParallel(0, 3, nil)
		task.RunParallel(7, 3, func(task *Task, index int) {
			task.SleepFor(time.Second)
			indexes = append(indexes, index)
		})
		endTime = loop.now
	})
	loop.runUntilIdle()
	if expected := []int{0, 1, 2, 3, 4, 5, 6}; !slices.Equal(indexes, expected) || endTime != 3*time.Second {
		t.Errorf("indexes=%v endTime=%s, expected %v and 3s", indexes, endTime, expected)
	}
}

func TestStopTasksRunsOnlyDeferredCalls(t *testing.T) {
	loop := &manualLoop{}
	scheduler := NewScheduler(loop)
	var events []string
	body := func(task *Task) {
		defer func() { events = append(events, "deferred") }()
		task.SleepFor(time.Second)
		events = append(events, "resumed")
	}
	scheduler.SpawnTask(body)
	scheduler.StopTasks()
	scheduler.SpawnTask(body)
	loop.runUntilIdle()
	if expected := []string{"deferred"}; !slices.Equal(events, expected) {
		t.Errorf("events=%v, expected %v", events, expected)
	}
}

func TestTaskPanicReachesTheLoop(t *testing.T) {
	defer func() {
		if message, _ := recover().(string); !strings.HasPrefix(message, "violated invariant") || !strings.Contains(message, t.Name()+".func2") {
			t.Errorf("recovered %q, expected the task's panic and its stack", message)
		}
	}()
	NewScheduler(&manualLoop{}).SpawnTask(func(*Task) { panic("violated invariant") })
}
