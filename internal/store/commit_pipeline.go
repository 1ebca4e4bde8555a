package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// maxStartedCommitBytes bounds what StartCommit encodes on the caller's thread.
	maxStartedCommitBytes = 512 << 10
	// maxStartedCommitCount is part of the format: recovery verifies that many commits.
	maxStartedCommitCount = 2
)

// commitPipeline holds the commits of StartCommit. Their writes complete in any order, under these rules:
//
//   - A commit that starts beside another says so in its header, and thus proves nothing about that one.
//   - A log mark covers all earlier commits, so its write starts once all their frames are durable.
//   - One mark is written at a time, so that the other of its two blocks stays intact.
//   - A commit is published after its predecessor, without which recovery would drop it.
type commitPipeline struct {
	// waiterCount counts the threads in lockLog. No commit starts meanwhile, so the pipeline empties.
	waiterCount atomic.Int32

	mutex sync.Mutex
	// commits are oldest first. All are in target, which stays open for them.
	commits []*startedCommit
	target  *segment.Segment
}

type startedCommit struct {
	batch     commitBatch
	sizeBytes uint64
	done      func(Position, error)

	isWritingFrame, isWritingCopy, isWritingMark bool
	// needsMark means that the commit has no frame copy, and that the write of its mark has not started.
	needsMark bool
	// position and err are the arguments of done.
	position Position
	err      error
}

func (c *startedCommit) isWriting() bool {
	return c.isWritingFrame || c.isWritingCopy || c.isWritingMark
}

// findDueMark returns the commit whose mark may be written now, or nil.
func (p *commitPipeline) findDueMark() *startedCommit {
	for _, commit := range p.commits {
		if commit.isWritingFrame || commit.isWritingMark {
			return nil
		}
		if commit.needsMark {
			return commit
		}
	}
	return nil
}

// lockLog locks commitMutex, and so waits for the started commits.
func (s *Store) lockLog() {
	s.pipeline.waiterCount.Add(1)
	defer s.pipeline.waiterCount.Add(-1)
	if s.options.BeforeCommitWait != nil {
		s.options.BeforeCommitWait()
	}
	s.commitMutex.Lock()
}

// StartCommit is CommitMutations for an event loop: it never waits for the disk. It calls done, which
// must not block, on any goroutine once this commit and all earlier ones are durable. If it returns
// false it has done nothing, and the caller must use CommitMutations: the commit is empty or large,
// the log is busy or needs a new segment, or its file is not an open vfs.DurableWriter.
func (s *Store) StartCommit(done func(Position, error)) (isStarted bool) {
	p := &s.pipeline
	p.mutex.Lock()
	if !s.enterPipeline() {
		p.mutex.Unlock()
		return false
	}
	commit, frame := s.encodeStartedCommit(len(p.commits) > 0)
	if commit == nil {
		s.leavePipelineIfEmpty()
		p.mutex.Unlock()
		return false
	}
	isCopied := s.canCopyFrame(frame)
	commit.done, commit.isWritingFrame, commit.isWritingCopy, commit.needsMark = done, true, isCopied, !isCopied
	p.commits = append(p.commits, commit)
	end := commit.batch.end
	copyOffset := s.log.frameCopies.getSlotOffset(end.CommitNumber - 1)
	p.mutex.Unlock()

	frameOffset := end.Offset - uint64(frame.CountBytes())
	end.Segment.StartDurableWrite(frame, frameOffset, func(err error) { s.finishWrite(&commit.isWritingFrame, err) })
	if isCopied {
		s.startSuperblockWrite(frame, copyOffset, &commit.isWritingCopy)
	}
	return true
}

// CanOverlapCommit reports whether StartCommit would now start a commit beside a running one, and
// the disk has time for more commits. Another thread's call of CommitMutations can still prevent the start.
func (s *Store) CanOverlapCommit() bool {
	s.pipeline.mutex.Lock()
	defer s.pipeline.mutex.Unlock()
	if len(s.pipeline.commits) == 0 || s.isCollectionBehind() || !s.enterPipeline() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.canStartPendingMutations()
}

// enterPipeline reports whether another commit may start. For the first, it locks the log and its file.
func (s *Store) enterPipeline() bool {
	p := &s.pipeline
	if p.waiterCount.Load() > 0 || s.getFailure() != nil {
		return false
	}
	if len(p.commits) > 0 {
		return len(p.commits) < maxStartedCommitCount && s.log.version >= overlapFormatVersion
	}
	if !s.commitMutex.TryLock() {
		return false
	}
	// A durable write covers only its own range, so the log before it must have been synced.
	p.target = s.log.writer.Segment
	if !s.log.hasSynced || s.isFormatUpgradeDue() || !p.target.AcquireDurableWriter() {
		s.commitMutex.Unlock()
		return false
	}
	return true
}

func (s *Store) leavePipelineIfEmpty() {
	if p := &s.pipeline; len(p.commits) == 0 {
		p.target.ReleaseFile()
		s.commitMutex.Unlock()
	}
}

// canStartPendingMutations requires s.mutex. It estimates the size of their frame.
func (s *Store) canStartPendingMutations() bool {
	maxBytes, sizeBytes := min(maxStartedCommitBytes, s.limits.commitBytes), uint64(0)
	for index := 0; index < len(s.pendingMutations) && sizeBytes <= maxBytes; index++ {
		sizeBytes += s.pendingMutations[index].getSizeBytes()
	}
	return sizeBytes > 0 && sizeBytes <= maxBytes && s.log.writer.HasFrameRoom(sizeBytes+BlockSizeBytes)
}

// encodeStartedCommit takes the pending mutations, or returns nil unless they fit one frame.
func (s *Store) encodeStartedCommit(isOverlapping bool) (*startedCommit, vfs.Vector) {
	var mutations []mutation
	s.mutex.Lock()
	if s.canStartPendingMutations() {
		mutations = s.replacePendingMutations()
	}
	s.mutex.Unlock()
	if len(mutations) == 0 {
		return nil, nil
	}
	writer, sizeBytes := &s.log.writer, s.encodeMutations(mutations)
	frame := writer.EncodeCommit(s.log.payload, s.log.runs, isOverlapping)
	clear(s.log.runs)
	if frame == nil { // The header is larger than its estimate.
		s.mutex.Lock()
		s.pendingMutations = append(mutations, s.pendingMutations...)
		s.mutex.Unlock()
		return nil, nil
	}
	extents := []log.Extent{{Segment: writer.Segment, EndOffset: writer.Offset}}
	return &startedCommit{batch: s.createBatch(mutations, extents), sizeBytes: sizeBytes}, frame
}

// startSuperblockWrite writes a frame copy or a mark. All files of a filesystem have the same type.
func (s *Store) startSuperblockWrite(data vfs.Vector, offset int64, isWriting *bool) {
	s.counters.writtenBytes.Add(uint64(data.CountBytes()))
	file := s.superblockFile.(vfs.DurableWriter)
	file.StartDurableWrite(data, offset, func(err error) { s.finishWrite(isWriting, err) })
}

// finishWrite clears the field of a startedCommit at isWriting, and does what that permits.
func (s *Store) finishWrite(isWriting *bool, err error) {
	p := &s.pipeline
	p.mutex.Lock()
	*isWriting = false
	if err != nil {
		_ = s.failStore(fmt.Errorf("write a commit: %w", err)) // Each started commit returns it.
	}
	failure := s.getFailure()
	var markBlock []byte
	var markOffset int64
	marked := p.findDueMark()
	if marked != nil && failure == nil {
		marked.needsMark, marked.isWritingMark = false, true
		markBlock, markOffset = s.mark.advanceMark(marked.batch.end.CommitNumber, nil)
	}
	var finished [maxStartedCommitCount]*startedCommit
	finishedCount := s.removeFinishedCommits(finished[:], failure)
	p.mutex.Unlock()

	if markBlock != nil {
		s.startSuperblockWrite(vfs.Vector{markBlock}, markOffset, &marked.isWritingMark)
	}
	for _, commit := range finished[:finishedCount] {
		commit.done(commit.position, commit.err)
	}
}

// removeFinishedCommits moves the oldest commits without a write in flight to finished. It publishes
// them, unless the store has failed.
func (s *Store) removeFinishedCommits(finished []*startedCommit, failure error) (count int) {
	p := &s.pipeline
	for len(p.commits) > 0 && !p.commits[0].isWriting() {
		commit := p.commits[0]
		p.commits = slices.Delete(p.commits, 0, 1)
		if failure == nil {
			s.publishCommit(commit.batch, commit.sizeBytes)
		}
		commit.position, commit.err = Position(s.durablePosition.Load()), failure
		finished[count] = commit
		count++
	}
	s.leavePipelineIfEmpty()
	return count
}
