package store

import (
	"cmp"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/log"
)

// maxStartedCommitBytes bounds what StartCommit encodes on the caller's thread.
const maxStartedCommitBytes = 512 << 10

// StartCommit is CommitMutations for an event loop: it never waits for the disk. It calls done,
// which must not block, on any goroutine. If it returns false it has done nothing, and the caller
// must use CommitMutations: the commit is empty or large, the log is busy, or its file is not an
// open vfs.DurableWriter.
func (s *Store) StartCommit(done func(Position, error)) (isStarted bool) {
	if !s.commitMutex.TryLock() {
		return false
	}
	// A durable write covers only its own range, so the log before it must have been synced.
	target := s.log.writer.Segment
	if s.getFailure() != nil || !s.log.hasSynced || !target.AcquireDurableWriter() {
		s.commitMutex.Unlock()
		return false
	}
	mutations := s.takePendingMutations(min(maxStartedCommitBytes, s.limits.commitBytes))
	if len(mutations) == 0 {
		target.ReleaseFile()
		s.commitMutex.Unlock()
		return false
	}
	s.startWrite(mutations, func(err error) {
		position := Position(s.durablePosition.Load())
		target.ReleaseFile()
		s.commitMutex.Unlock()
		done(position, err)
	})
	return true
}

func (s *Store) startWrite(mutations []mutation, done func(error)) {
	writer := &s.log.writer
	sizeBytes := s.encodeMutations(mutations)
	frame := writer.EncodeCommit(s.log.payload, s.log.runs)
	if frame == nil { // The allocation of the next segment may block.
		go func() { done(s.writeEncoded(mutations, sizeBytes)) }()
		return
	}
	extents := []log.Extent{{Segment: writer.Segment, EndOffset: writer.Offset}}
	finish := func(err error) { done(s.finishCommit(mutations, sizeBytes, extents, err)) }
	offset := writer.Offset - uint64(frame.CountBytes())
	if s.canCopyFrame(frame) {
		finishFrame, finishCopy := joinCompletions(finish)
		writer.Segment.StartDurableWrite(frame, offset, finishFrame)
		s.startFrameCopy(frame, finishCopy)
		return
	}
	writer.Segment.StartDurableWrite(frame, offset, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		s.startLogMark(finish)
	})
}

// joinCompletions returns two callbacks. The later of their calls passes any error of either to done.
func joinCompletions(done func(error)) (first, second func(error)) {
	var state struct {
		errs           [2]error
		completedCount atomic.Int32
	}
	recordResult := func(index int, err error) {
		state.errs[index] = err
		if state.completedCount.Add(1) == 2 {
			done(cmp.Or(state.errs[:]...))
		}
	}
	return func(err error) { recordResult(0, err) }, func(err error) { recordResult(1, err) }
}
