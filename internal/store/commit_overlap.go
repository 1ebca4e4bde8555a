package store

import (
	"sync"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/vfs"
)

// This prototype has the timing of overlapping commits, for the comparison in journal/frame-copy.md.
// It is unsafe: it publishes a commit before its mark, and writes zeros instead of that mark.

// overlappedMarks holds the commits whose frames are durable, until a mark covers them.
var overlappedMarks struct {
	sync.Mutex
	callbacks []func()
	isRunning bool
}

var overlappedMarkBlock = vfs.AllocateBuffer(BlockSizeBytes)

// StartOverlappedCommit is StartCommit, but calls onFrameDurable once the next commit may start.
func (s *Store) StartOverlappedCommit(onFrameDurable func(), done func(Position, error)) (isStarted bool) {
	if !s.commitMutex.TryLock() {
		return false
	}
	writer := &s.log.writer
	target := writer.Segment
	if s.getFailure() != nil || !s.log.hasSynced || !target.AcquireDurableWriter() {
		s.commitMutex.Unlock()
		return false
	}
	releaseLog := func() Position {
		defer s.commitMutex.Unlock()
		target.ReleaseFile()
		return Position(s.durablePosition.Load())
	}
	mutations := s.takePendingMutations(min(maxStartedCommitBytes, s.limits.commitBytes))
	if len(mutations) == 0 {
		releaseLog()
		return false
	}
	sizeBytes := s.encodeMutations(mutations)
	frame := writer.EncodeCommit(s.log.payload, s.log.runs)
	if frame == nil {
		go func() {
			err := s.writeEncoded(mutations, sizeBytes)
			done(releaseLog(), err)
		}()
		return true
	}
	extents := []log.Extent{{Segment: target, EndOffset: writer.Offset}}
	target.StartDurableWrite(frame, writer.Offset-uint64(len(frame)), func(err error) {
		err = s.finishCommit(mutations, sizeBytes, extents, err)
		position := releaseLog()
		onFrameDurable()
		overlappedMarks.Lock()
		defer overlappedMarks.Unlock()
		overlappedMarks.callbacks = append(overlappedMarks.callbacks, func() { done(position, err) })
		s.startOverlappedMark()
	})
	return true
}

// startOverlappedMark requires the mutex of overlappedMarks.
func (s *Store) startOverlappedMark() {
	m := &overlappedMarks
	callbacks := m.callbacks
	if m.isRunning || len(callbacks) == 0 {
		return
	}
	m.callbacks, m.isRunning = nil, true
	s.superblockFile.(vfs.DurableWriter).StartDurableWrite(overlappedMarkBlock, superblockFileBytes, func(error) {
		for _, callback := range callbacks {
			callback()
		}
		m.Lock()
		defer m.Unlock()
		m.isRunning = false
		s.startOverlappedMark()
	})
}
