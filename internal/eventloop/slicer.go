package eventloop

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MinSliceTime is the length of a slice on a loop that has little else to do.
	MinSliceTime = 10 * time.Millisecond
	// A slice lasts as long as the other callbacks before it have, up to maxSliceTime. So the long
	// jobs get half of a saturated loop.
	maxSliceTime = 100 * time.Millisecond
	// After maxOvertakeCount slices of earlier priorities, a job of the last one gets a slice. So it
	// ends even beside work that never does.
	maxOvertakeCount = 9
)

// Priority orders the jobs of a Slicer. The lowest value is first.
type Priority int

// Slicer divides long jobs into short slices. All jobs share one slice, and every other queued
// callback runs before the next. So the loop's delay does not grow with the number of jobs.
type Slicer struct {
	// YieldsAlways ends the slice at each AwaitTurn. It is for tests in virtual time, in which no
	// slice would end otherwise (journal/recovery-first.md).
	YieldsAlways bool

	loop Loop
	// isOpen means that endSlice is queued.
	isOpen  bool
	endTime time.Duration
	// holder is the task that has waited for the present slice, or nil.
	holder        *Task
	overtakeCount int
	// waiters is sorted by priority, and then by arrival.
	waiters []sliceWaiter
}

type sliceWaiter struct {
	priority Priority
	wake     func()
}

// NewSlicer returns a Slicer without jobs.
func NewSlicer(loop Loop) *Slicer { return &Slicer{loop: loop} }

// AwaitTurn precedes each step of a long job. It returns at once while the present slice lasts,
// unless that would overtake a job with an earlier priority. Otherwise it waits for a slice, and
// returns true: any state may have changed then.
func (s *Slicer) AwaitTurn(task *Task, priority Priority) (hasWaited bool) {
	now := s.loop.GetMonotonicTime()
	if !s.isOpen {
		s.isOpen, s.endTime = true, now+MinSliceTime
		s.loop.PostCallback(s.endSlice)
	}
	isOvertaking := task != s.holder && len(s.waiters) > 0 && s.waiters[0].priority < priority
	if now < s.endTime && !isOvertaking && !s.YieldsAlways {
		return false
	}
	task.AwaitCallback(func(wake func()) {
		s.waiters = slices.Insert(s.waiters, s.findFirstWaiter(priority+1), sliceWaiter{priority, wake})
	})
	resumeTime := s.loop.GetMonotonicTime()
	otherTime := resumeTime - max(now, s.endTime)
	s.holder, s.endTime = task, resumeTime+min(max(otherTime, MinSliceTime), maxSliceTime)
	return true
}

// findFirstWaiter returns the index of the first waiter whose priority is not earlier than priority.
func (s *Slicer) findFirstWaiter(priority Priority) int {
	index, _ := slices.BinarySearchFunc(s.waiters, priority, func(w sliceWaiter, p Priority) int {
		return cmp.Compare(w.priority, p)
	})
	return index
}

// endSlice gives the next slice to a waiter.
func (s *Slicer) endSlice() {
	s.holder = nil
	if len(s.waiters) == 0 {
		s.isOpen = false
		return
	}
	index := s.findFirstWaiter(s.waiters[len(s.waiters)-1].priority)
	if index > 0 && s.overtakeCount < maxOvertakeCount {
		index = 0
		s.overtakeCount++
	} else {
		s.overtakeCount = 0
	}
	s.endTime = min(s.endTime, s.loop.GetMonotonicTime())
	s.waiters[index].wake()
	s.waiters = slices.Delete(s.waiters, index, index+1)
	s.loop.PostCallback(s.endSlice)
}
