package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// This file is the second stage of a step of garbage collection. The copies are not logged: until the
// next checkpoint, recovery uses the victim, which that checkpoint releases.

// maxUnreadableSegmentCount bounds the space that unreadable blocks keep allocated. Above it, the
// store fails.
const maxUnreadableSegmentCount = 4

// copyState is guarded by Store.copyMutex.
type copyState struct {
	// relocation is pending unless its victim is nil.
	relocation
	// unreadableSegments are the victims that stay allocated for an unreadable block.
	unreadableSegments []*segment.Segment
	// writer appends to the cold segments, apart from the log, whose blocks are mostly short-lived.
	writer log.Writer
	runs   []log.BlockRun
}

// runAfterCopies writes and installs all relocations, and then calls run, both under copyMutex.
func (s *Store) runAfterCopies(run func() error) error {
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	for {
		if err := s.writePendingCopies(); err != nil {
			return err
		}
		// An installation adds its retry before it leaves the queue, so the order of these counts matters.
		if s.queue.written.countItems() == 0 && s.queue.retries.countItems() == 0 {
			return run()
		}
		if err := s.runMaintenance(s.installWrittenCopies); err != nil {
			return err
		}
	}
}

// writePendingCopies needs copyMutex. It adds the pending relocation and the retries to queue.written.
func (s *Store) writePendingCopies() error {
	err := s.getFailure()
	if err != nil {
		return err
	}
	if c := &s.copying; c.victim != nil {
		pending := c.relocation
		c.relocation = relocation{buffer: c.buffer}
		err = s.writeRelocation(&pending)
	}
	for err == nil && s.queue.retries.countItems() > 0 {
		retry, _ := s.queue.retries.popItem()
		if err = s.rereadBlocks(retry); err == nil {
			err = s.writeRelocation(retry)
		} else if errors.Is(err, errSegmentReleased) {
			err = nil
		}
	}
	if err != nil {
		return s.failStore(fmt.Errorf("collect garbage: %w", err))
	}
	return nil
}

func (s *Store) writeRelocation(r *relocation) (err error) {
	if r.extents, err = s.writeCopies(r); err == nil {
		r.buffer = nil
		s.queue.written.pushItem(r)
	}
	return err
}

// rereadBlocks reads the blocks of a retry, whose checksums are known.
//
// The second copy of a corrupt block keeps its bytes, so it is still reported and can be repaired.
// An unreadable block may be intact. It stays in the victim until it is repaired or overwritten.
func (s *Store) rereadBlocks(r *relocation) error {
	plan := r.planReads()
	if err := s.executePlan(plan); err != nil {
		return err
	}
	if _, err := rereadInvalidBlocks(plan); err != nil {
		return err
	}
	r.reads = slices.DeleteFunc(r.reads, func(read blockRead) bool { return read.isUnreadable })
	if r.copiedReads = r.reads; len(r.reads) < len(plan.reads) {
		return s.copying.retainVictim(r.victim)
	}
	return nil
}

// retainVictim records that the victim has an unreadable block.
func (c *copyState) retainVictim(victim *segment.Segment) error {
	c.unreadableSegments = slices.DeleteFunc(c.unreadableSegments, func(listed *segment.Segment) bool {
		return listed == victim || listed.IsReleased.Load()
	})
	c.unreadableSegments = append(c.unreadableSegments, victim)
	if count := len(c.unreadableSegments); count > maxUnreadableSegmentCount {
		return fmt.Errorf("%w: segmentCount=%d segments have unreadable blocks", ErrUnreadable, count)
	}
	return nil
}

// writeCopies writes r.copiedReads, and completes r.copies. It appends the blocks for which no slot is
// free to the cold segments, and returns the extents of those.
func (s *Store) writeCopies(r *relocation) ([]log.Extent, error) {
	c, reads, writtenCount := &s.copying, r.copiedReads, len(r.copies)
	r.copies, c.runs = slices.Grow(r.copies, len(reads)-writtenCount)[:len(reads)], c.runs[:0]
	s.counters.relocatedBytes.Add(uint64(len(reads) * BlockSizeBytes))
	for _, write := range r.slotWrites {
		if err := write.target.WriteBatch(write.requests, r.requestBytes); err != nil {
			return nil, err
		}
	}
	if writtenCount == len(reads) {
		return nil, nil
	}
	for start, end := writtenCount, writtenCount+1; start < len(reads); end++ {
		first, count := &reads[start], end-start
		next := first.BlockIdentity
		if next.Block += uint64(count); end == len(reads) || reads[end].BlockIdentity != next || reads[end].bufferIndex != first.bufferIndex+count {
			c.runs = append(c.runs, log.BlockRun{BlockIdentity: first.BlockIdentity, Data: r.buffer[first.bufferIndex*BlockSizeBytes:][:count*BlockSizeBytes], References: r.copies[start:end]})
			start = end
		}
	}
	return c.writer.WriteFrames(nil, c.runs, r.requestBytes, func() (*segment.Segment, error) {
		return s.pool.AllocateSegment(false, -s.limits.overdraftCount)
	})
}
