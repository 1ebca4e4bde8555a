package eventloop

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// Scheduler runs tasks on a Loop. Its methods, and those of its tasks, are called only on that loop.
type Scheduler struct {
	Loop
	tasks     map[*Task]struct{}
	isStopped bool
}

// Task is a coroutine: a multi-step procedure that runs on the loop and gives it up only while it waits.
// Any state may change during a wait.
type Task struct {
	scheduler *Scheduler
	resume    func() (struct{}, bool)
	stop      func()
	suspend   func(struct{}) bool
	isUrgent  bool
}

// taskStopped unwinds the stack of a task whose scheduler was stopped.
type taskStopped struct{}

// NewScheduler returns a scheduler without tasks.
func NewScheduler(loop Loop) *Scheduler {
	return &Scheduler{Loop: loop, tasks: map[*Task]struct{}{}}
}

// SpawnTask runs body as a task, until its first wait. It does nothing after StopTasks.
func (s *Scheduler) SpawnTask(body func(*Task)) {
	if s.isStopped {
		return
	}
	task := &Task{scheduler: s}
	task.resume, task.stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer func() {
			delete(s.tasks, task)
			if value := recover(); value != nil && value != (taskStopped{}) {
				// iter.Pull raises the panic again on the loop's stack, which does not show its origin.
				panic(fmt.Sprintf("%v\n\nstack of the task: %s", value, debug.Stack()))
			}
		}()
		task.suspend = suspend
		body(task)
	})
	s.tasks[task] = struct{}{}
	task.resume()
}

// StopTasks ends every task at its present wait; deferred calls run. It must not be called from a task.
func (s *Scheduler) StopTasks() {
	s.isStopped = true
	for task := range s.tasks {
		task.stop()
	}
}

// SetUrgent selects whether the task, and those of its RunParallel, resume ahead of a backlog of callbacks.
func (t *Task) SetUrgent(isUrgent bool) { t.isUrgent = isUrgent }

// AwaitCallback calls start and waits until the function that it passed to start is first called.
func (t *Task) AwaitCallback(start func(wake func())) { t.awaitWakeup(start, t.isUrgent) }

func (t *Task) awaitWakeup(start func(wake func()), isUrgent bool) {
	isWoken, isSuspended := false, false
	start(func() {
		if isWoken {
			return
		}
		isWoken = true
		if isSuspended {
			// Resuming through the queue keeps the waker's own state consistent until it returns.
			t.postResumption(isUrgent)
		}
	})
	if isWoken {
		return
	}
	isSuspended = true
	if !t.suspend(struct{}{}) {
		panic(taskStopped{})
	}
}

func (t *Task) postResumption(isUrgent bool) {
	resumeTask := func() { t.resume() }
	if isUrgent {
		t.scheduler.PostUrgent(resumeTask)
	} else {
		t.scheduler.PostCallback(resumeTask)
	}
}

// SleepFor waits for about delay.
func (t *Task) SleepFor(delay time.Duration) {
	t.AwaitCallback(func(wake func()) { t.scheduler.PostAfter(delay, wake) })
}

// RunBlocking runs work outside the loop and waits for it. The task resumes ahead of a backlog of
// callbacks, since the store's maintenance is idle between two such calls.
func (t *Task) RunBlocking(work func()) {
	t.awaitWakeup(func(wake func()) { t.scheduler.RunBlocking(work, wake) }, true)
}

// RunParallel runs body for each index below count, in at most concurrency tasks, and waits for all.
func (t *Task) RunParallel(count, concurrency int, body func(task *Task, index int)) {
	if count == 0 {
		return
	}
	t.AwaitCallback(func(wake func()) {
		nextIndex, finishedCount := 0, 0
		for range min(count, concurrency) {
			t.scheduler.SpawnTask(func(task *Task) {
				task.isUrgent = t.isUrgent
				for nextIndex < count {
					index := nextIndex
					nextIndex++
					body(task, index)
					if finishedCount++; finishedCount == count {
						wake()
					}
				}
			})
		}
	})
}

// Signal wakes the tasks that wait for a change of state. The zero value is ready to use.
type Signal struct{ waiters []func() }

// NotifyWaiters wakes every task that waits for s.
func (s *Signal) NotifyWaiters() {
	waiters := s.waiters
	s.waiters = nil
	for _, wake := range waiters {
		wake()
	}
}

// AwaitSignal waits for the next notification of signal.
func (t *Task) AwaitSignal(signal *Signal) {
	t.AwaitCallback(func(wake func()) { signal.waiters = append(signal.waiters, wake) })
}

// WaitUntil evaluates condition now and after each notification of signal. It returns
// true once condition holds, and false if timeout passes first.
func (t *Task) WaitUntil(signal *Signal, timeout time.Duration, condition func() bool) bool {
	if condition() {
		return true
	}
	hasTimedOut := false
	t.scheduler.PostAfter(timeout, func() {
		hasTimedOut = true
		signal.NotifyWaiters()
	})
	for !hasTimedOut {
		t.AwaitSignal(signal)
		if condition() {
			return true
		}
	}
	return false
}
