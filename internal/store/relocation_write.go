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
	// misreadBlocks are the reads whose copies failed their checksums.
	misreadBlocks []blockRead
	// unreadableSegments are the victims that stay allocated for an unreadable block.
	unreadableSegments []*segment.Segment
	// writer appends to the cold segments, apart from the log, whose blocks are mostly short-lived.
	writer log.Writer
	runs   []log.BlockRun
}

// runAfterCopies finishes the pending relocation, and then calls run, both under copyMutex.
func (s *Store) runAfterCopies(run func() error) error {
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	if err := s.finishPendingRelocation(); err != nil {
		return err
	}
	return run()
}

// finishPendingRelocation needs copyMutex.
func (s *Store) finishPendingRelocation() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if s.copying.victim != nil {
		if err := s.finishRelocation(); err != nil {
			return s.failStore(fmt.Errorf("collect garbage: %w", err))
		}
		s.copying.victim = nil
	}
	return nil
}

func (s *Store) finishRelocation() error {
	for {
		extents, err := s.writeCopies()
		if err == nil {
			err = s.runMaintenance(func() error { return s.installRelocation(extents) })
		}
		if err != nil || len(s.copying.misreadBlocks) == 0 {
			return err
		}
		if err := s.rereadMisreadBlocks(); errors.Is(err, errSegmentReleased) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// installRelocation adds all that writeCopies wrote to the applied state.
func (s *Store) installRelocation(extents []log.Extent) error {
	c := &s.copying
	if _, err := s.recordExtents(s.applied.coldSegment, extents); err != nil {
		return err
	}
	for _, extent := range extents {
		s.applied.coldSegment, extent.Segment.NeedsSync = extent.Segment, true
		extent.Segment.IsCold = true
	}
	for _, written := range c.slotWrites {
		written.target.Table, written.target.NeedsSync = written.table, true
	}
	// If the victim was released meanwhile, its locations can already name other blocks.
	if !c.victim.IsReleased.Load() {
		if err := s.installCopies(); err != nil {
			return err
		}
	}
	s.closeTargets(c.finishedTargets)
	if c.nextOffset > 0 {
		s.applied.victim, s.applied.collectedBytes = c.victim, c.nextOffset
	} else if len(c.misreadBlocks) == 0 {
		s.finishVictim()
	}
	return nil
}

// rereadMisreadBlocks replaces copying.reads by the misread blocks, whose checksums are known.
//
// The second copy of a corrupt block keeps its bytes, so it is still reported and can be repaired.
// An unreadable block may be intact. It stays in the victim until it is repaired or overwritten.
func (s *Store) rereadMisreadBlocks() error {
	c := &s.copying
	c.reads, c.misreadBlocks = append(c.reads[:0], c.misreadBlocks...), nil
	c.copies, c.slotWrites, c.finishedTargets = c.copies[:0], nil, nil
	plan := c.planReads()
	if err := s.executePlan(plan); err != nil {
		return err
	}
	if _, err := rereadInvalidBlocks(plan); err != nil {
		return err
	}
	c.reads = slices.DeleteFunc(c.reads, func(read blockRead) bool { return read.isUnreadable })
	if len(c.reads) < len(plan.reads) {
		return c.retainVictim()
	}
	return nil
}

// retainVictim records that the victim has an unreadable block.
func (c *copyState) retainVictim() error {
	c.unreadableSegments = slices.DeleteFunc(c.unreadableSegments, func(listed *segment.Segment) bool {
		return listed == c.victim || listed.IsReleased.Load()
	})
	c.unreadableSegments = append(c.unreadableSegments, c.victim)
	if count := len(c.unreadableSegments); count > maxUnreadableSegmentCount {
		return fmt.Errorf("%w: segmentCount=%d segments have unreadable blocks", ErrUnreadable, count)
	}
	return nil
}

// writeCopies writes the blocks of copying.reads, and sets copying.copies. It appends those for
// which no slot is free to the cold segments, and returns the extents of those.
func (s *Store) writeCopies() ([]log.Extent, error) {
	c, reads := &s.copying, s.copying.reads
	writtenCount := len(c.copies)
	c.copies, c.runs = slices.Grow(c.copies, len(reads)-writtenCount)[:len(reads)], c.runs[:0]
	s.counters.relocatedBytes.Add(uint64(len(reads) * BlockSizeBytes))
	for _, write := range c.slotWrites {
		if err := write.target.WriteBatch(write.requests, c.requestBytes); err != nil {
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
			c.runs = append(c.runs, log.BlockRun{BlockIdentity: first.BlockIdentity, Data: c.buffer[first.bufferIndex*BlockSizeBytes:][:count*BlockSizeBytes], References: c.copies[start:end]})
			start = end
		}
	}
	return c.writer.WriteFrames(nil, c.runs, c.requestBytes, func() (*segment.Segment, error) {
		return s.pool.AllocateSegment(false, -s.limits.overdraftCount)
	})
}

// installCopies replaces the blocks of copying.reads by copying.copies. Only the blocks that
// the bitmap does not verify need a lookup.
func (s *Store) installCopies() error {
	c := &s.copying
	var uncertainIndexes []int
	c.moves = c.moves[:0]
	s.visitLiveReads(&c.relocation, func(readIndex int, isVerified bool) {
		if isVerified {
			c.moves = append(c.moves, referenceMove{s.findOnlyReference(&c.reads[readIndex]), c.copies[readIndex].Location})
		} else {
			uncertainIndexes = append(uncertainIndexes, readIndex)
		}
	})
	if err := s.verifyByLookup(uncertainIndexes); err != nil {
		return err
	}
	return s.moveReferences(c.moves)
}

// verifyByLookup adds some of copying.reads to copying.moves. A block with another checksum
// than its reference is not replaced, but added to copying.misreadBlocks with the reference's.
func (s *Store) verifyByLookup(readIndexes []int) error {
	c := &s.copying
	blocks := make([]log.StoredBlock, len(readIndexes))
	for blockIndex, readIndex := range readIndexes {
		blocks[blockIndex].BlockIdentity = c.reads[readIndex].BlockIdentity
	}
	err := s.findReferences(blocks, func(blockIndex int, found heldReference) {
		readIndex := readIndexes[blockIndex]
		switch read := c.reads[readIndex]; {
		case found.Location != read.Location:
		case isCopyValid(found.BlockReference, read.Checksum):
			c.moves = append(c.moves, referenceMove{found, c.copies[readIndex].Location})
		default:
			read.Checksum = found.Checksum
			c.misreadBlocks = append(c.misreadBlocks, read)
		}
	})
	sortReads(c.misreadBlocks)
	c.misreadBlocks = slices.Compact(c.misreadBlocks)
	return err
}

func isCopyValid(stored log.BlockReference, copiedChecksum uint32) bool {
	return stored.Checksum == copiedChecksum
}
