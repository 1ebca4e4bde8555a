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
	// waiters is sorted by priority, and then by arrival.
	waiters []sliceWaiter
}

type sliceWaiter struct {
	priority Priority
	wake     func()
}

// NewSlicer returns a Slicer without jobs.
func NewSlicer(loop Loop) *Slicer { return &Slicer{loop: loop} }

// AwaitTurn precedes each step of a long job. It returns at once while the present slice lasts and
// no job with an earlier priority waits. Otherwise it waits for a slice, and returns true: any state
// may have changed then.
func (s *Slicer) AwaitTurn(task *Task, priority Priority) (hasWaited bool) {
	now := s.loop.GetMonotonicTime()
	if !s.isOpen {
		s.isOpen, s.endTime = true, now+MinSliceTime
		s.loop.PostCallback(s.endSlice)
	}
	isOvertaken := len(s.waiters) > 0 && s.waiters[0].priority < priority
	if now < s.endTime && !isOvertaken && !s.YieldsAlways {
		return false
	}
	task.AwaitCallback(func(wake func()) {
		index, _ := slices.BinarySearchFunc(s.waiters, priority+1, func(w sliceWaiter, p Priority) int {
			return cmp.Compare(w.priority, p)
		})
		s.waiters = slices.Insert(s.waiters, index, sliceWaiter{priority, wake})
	})
	resumeTime := s.loop.GetMonotonicTime()
	otherTime := resumeTime - max(now, s.endTime)
	s.endTime = resumeTime + min(max(otherTime, MinSliceTime), maxSliceTime)
	return true
}

// endSlice gives the next slice to the first waiter.
func (s *Slicer) endSlice() {
	if len(s.waiters) == 0 {
		s.isOpen = false
		return
	}
	s.endTime = min(s.endTime, s.loop.GetMonotonicTime())
	s.waiters[0].wake()
	s.waiters = s.waiters[1:]
	s.loop.PostCallback(s.endSlice)
}
