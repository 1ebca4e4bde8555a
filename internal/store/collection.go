package store

import (
	"fmt"
	"math"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
)

// A step of garbage collection has three stages. The first, under collectionMutex, reads live blocks and
// assigns free slots to them. The second, under copyMutex, writes their copies. The third, under
// maintenanceMutex, installs those. Several callers therefore overlap the stages of consecutive steps.

// CollectionStageCount is the number of goroutines that garbage collection can use, with prefetchPlan.
const CollectionStageCount = 4

const (
	// minStepBytes is how much one step copies, in several requests, unless its requests are larger.
	minStepBytes = 1 << 20
	// idleStepBytes is how much an idle store copies for each poll.
	idleStepBytes = 4 << 20
)

// collectionState is guarded by Store.collectionMutex.
type collectionState struct {
	victim *segment.Segment
	liveSnapshot
	// blocks has all blocks of a victim with frames, and is nil once they are the candidates.
	blocks *lazyValue[blockList]
	// candidates is those that are not yet examined.
	candidates []log.StoredBlock
	// pageOffset is where the examination of a victim with pages continues.
	pageOffset uint64
	// openTargets has the segments with IsTarget that no relocation will close. slotWriter, unless it
	// is nil, fills the last one.
	openTargets []*segment.Segment
	slotWriter  *slot.Writer
	relocation  relocation
}

func (c *collectionState) startVictim(planned *plannedVictim) {
	c.victim, c.liveSnapshot, c.blocks = planned.Segment, planned.liveSnapshot, &planned.blocks
	c.candidates, c.pageOffset = nil, 0
}

// RunGarbageCollectionStep copies live blocks out of a segment with much garbage, and creates or
// removes spare segment files. Call it about every 20 ms, and again at once while it returns true.
// While IsCollectionBehind, CollectionStageCount goroutines should call it.
func (s *Store) RunGarbageCollectionStep() (hasMoreWork bool, err error) {
	s.prefetchPlan()
	hasMoreWork, err = s.startCollectionStep()
	// Any other holder of copyMutex writes the pending relocation, while this caller starts the next.
	if err == nil && s.copyMutex.TryLock() {
		err = s.writePendingCopies()
		s.copyMutex.Unlock()
	}
	if err == nil {
		err = s.finishCollectionStep(hasMoreWork && s.IsCollectionBehind())
	}
	return (hasMoreWork || s.queue.retries.countItems() > 0) && err == nil, err
}

// finishCollectionStep is the third stage. If canDefer, it leaves that to any other holder of
// maintenanceMutex, or to a later step.
func (s *Store) finishCollectionStep(canDefer bool) error {
	switch writtenCount := s.queue.written.countItems(); {
	case writtenCount == 0:
		return nil
	case !canDefer || writtenCount >= maxWrittenCount:
		s.maintenanceMutex.Lock()
	case !s.maintenanceMutex.TryLock():
		return nil
	}
	defer s.maintenanceMutex.Unlock()
	return s.updateAppliedState(func() error {
		if err := s.serveCollectionQueue(); err != nil {
			return err
		}
		if err := s.writeDueCheckpoint(); err != nil {
			return err
		}
		return s.limitIndexMemory()
	})
}

// IsCollectionBehind reports whether the deficit permits garbage collection more than its minimum
// of work in the disk's queue. It only loads atomic variables.
func (s *Store) IsCollectionBehind() bool {
	return s.getMaintenanceRequestBytes() > segment.BackgroundRequestBytes
}

// startCollectionStep is the first stage. It leaves the second to the next call of writePendingCopies.
func (s *Store) startCollectionStep() (hasMoreWork bool, err error) {
	s.collectionMutex.Lock()
	defer s.collectionMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return false, err
	}
	hasMoreWork, err = s.adjustSpareFiles()
	if err == nil && s.space.isIdle.Load() {
		err = s.runAfterCopies(s.closeIdleTargets)
	}
	if s.getCollectionDeficit() <= 0 {
		s.space.isExhausted.Store(false)
	} else if err == nil {
		var hasCollectionWork bool
		hasCollectionWork, err = s.collectGarbage()
		hasMoreWork = hasMoreWork || hasCollectionWork
	}
	if err != nil {
		return false, s.failStore(fmt.Errorf("collect garbage: %w", err))
	}
	return hasMoreWork, nil
}

func (s *Store) collectGarbage() (hasMoreWork bool, err error) {
	c := &s.collection
	canProceed := s.takePlannedVictim()
	if !canProceed {
		err = s.runMaintenance(func() error {
			err := s.serveCollectionQueue()
			// The pending relocation may still take some of the free segments.
			canProceed = err == nil && !s.isCheckpointDue(false) && s.prepareVictim(s.countReservedSegments())
			return err
		})
	}
	if err == nil && !canProceed {
		err = s.runAfterCopies(func() (err error) {
			canProceed, hasMoreWork, err = s.prepareExclusiveStep()
			return err
		})
	}
	switch {
	case err != nil || !canProceed:
		return hasMoreWork, err
	case c.victim.HoldsPages:
		return true, s.collectPages()
	case c.blocks != nil:
		return true, s.listCandidates()
	case s.space.isIdle.Load() && s.getFreeDeficit() <= 0:
		err = s.startRelocation(idleStepBytes, segment.BackgroundRequestBytes)
		return c.victim == nil, err
	}
	requestBytes := s.getMaintenanceRequestBytes()
	return true, s.startRelocation(max(requestBytes, minStepBytes), requestBytes)
}

// prepareExclusiveStep needs copyMutex and no pending relocation. It lets the step use the segments
// reserved for relocation, writes a checkpoint that is due, and detects that collection is blocked.
func (s *Store) prepareExclusiveStep() (canProceed, hasMoreWork bool, err error) {
	err = s.runMaintenance(func() error {
		reservedCount := s.countCheckpointSegments(0)
		if s.applied.emptyCount < reservedCount { // A checkpoint may take more segments than it releases.
			reservedCount = s.getOverdraftFreeCount()
		}
		canProceed = s.prepareVictim(reservedCount)
		if s.collection.victim == nil {
			s.closeAllTargets() // They can be the only segments with enough garbage.
			canProceed = s.prepareVictim(reservedCount)
		}
		hasMoreWork = canProceed
		if s.isCheckpointDue(!canProceed) {
			hasMoreWork = true
			if err := s.writeCheckpoint(); err != nil {
				return err
			}
		}
		s.setCollectionBlocked(!hasMoreWork)
		return nil
	})
	return canProceed, hasMoreWork, err
}

// prepareVictim needs maintenanceMutex. It reports whether more than reservedCount segments are
// free and collection has a victim, which it selects if necessary.
func (s *Store) prepareVictim(reservedCount int64) (canProceed bool) {
	c := &s.collection
	if c.victim != nil && c.victim.IsEmpty() {
		c.victim = nil
	}
	if s.pool.GetFreeCount() <= reservedCount {
		return false
	}
	for c.victim == nil && s.queue.victims.countItems() > 0 {
		if planned, _ := s.queue.victims.popItem(); !planned.IsEmpty() {
			c.startVictim(planned)
		}
	}
	if c.victim != nil {
		c.liveSnapshot = s.captureLiveBlocks(c.victim)
	} else {
		victim := s.selectVictim(s.options.SegmentBytes / 2)
		if victim == nil && s.getFreeDeficit() > 0 {
			// Pages cost more to copy than blocks. But the limits count them once, so they must not keep twice their size.
			victim = s.selectVictim(s.options.SegmentBytes / 8 * 7)
		}
		if victim == nil {
			return false
		}
		c.startVictim(s.planVictim(victim))
	}
	s.setCollectionBlocked(false)
	return true
}

// setCollectionBlocked needs maintenanceMutex.
func (s *Store) setCollectionBlocked(isBlocked bool) {
	s.space.isCollectionBlocked.Store(isBlocked)
	s.space.isExhausted.Store(isBlocked && !s.hasDeferredIndexWork())
}

// selectVictim sets IsCollected of the segment that frees the most space for each byte copied, weighted by
// its age: garbage in an old segment grows slowly, so waiting gains little. A segment of pages
// qualifies up to maxLivePageBytes.
func (s *Store) selectVictim(maxLivePageBytes uint64) (victim *segment.Segment) {
	if s.applied.victimCount > 2*s.limits.segmentCount {
		return nil // Only the garbage that collection itself creates is left.
	}
	segmentBytes, bestScore := s.options.SegmentBytes, 0.0
	for candidate := range s.pool.IterateSegments {
		maxLiveBytes := segmentBytes - s.limits.minGainBytes
		if candidate.HoldsPages {
			maxLiveBytes = min(maxLiveBytes, maxLivePageBytes)
		}
		if candidate.SealNumber == 0 || candidate.IsCollected || candidate.IsTarget || candidate.LiveBytes == 0 || candidate.LiveBytes > maxLiveBytes {
			continue
		}
		age := float64(s.applied.lastSealNumber - candidate.SealNumber + 1)
		if s.options.usesGreedySelection {
			age = 1
		}
		if score := float64(segmentBytes-candidate.LiveBytes) / float64(candidate.LiveBytes) * math.Sqrt(age); score > bestScore {
			victim, bestScore = candidate, score
		}
	}
	if victim != nil {
		victim.IsCollected = true
	}
	return victim
}

// finishVictim needs maintenanceMutex. What is still live in the victim belongs to deleted trees
// or to the manifest, and is freed without being copied.
func (s *Store) finishVictim() {
	s.applied.victim = nil
	s.applied.victimCount++
}

// collectPages relocates the live pages in the next part of the victim, as one batch.
func (s *Store) collectPages() error {
	c := &s.collection
	windowStart := c.pageOffset - c.pageOffset%BlockSizeBytes
	windowEnd := min(windowStart+uint64(s.getMaintenanceRequestBytes()), c.victim.LengthBytes)
	window := segment.ExtendBuffer(c.relocation.buffer[:0], int(min(windowEnd+index.MaxPageBytes, c.victim.LengthBytes)-windowStart))
	c.relocation.buffer = window
	readErr := c.victim.ReadValidRange(window, windowStart, segment.AcceptAnyData)
	relocatePages := func() error {
		if c.victim.IsReleased.Load() {
			return nil
		}
		if readErr != nil {
			return readErr
		}
		var pages []index.StoredPage
		for c.pageOffset < windowEnd {
			// An invalid page is padding or is corrupt. If it is live, reading it reports that.
			page, isValid := index.DecodePage(window[c.pageOffset-windowStart:])
			if !isValid {
				c.pageOffset += index.PageAlignmentBytes
				continue
			}
			if page.Kind != index.KindManifest {
				s.iterateTrees(page.Group, page.Volume, func(t *index.Tree) {
					pages = append(pages, index.StoredPage{Page: page, Tree: t, Location: segment.MakeLocation(c.victim.Number, c.pageOffset)})
				})
			}
			c.pageOffset += codec.RoundUp(uint64(index.PageHeaderBytes+len(page.Body)), index.PageAlignmentBytes)
		}
		if err := s.index.RelocatePages(pages); err != nil {
			return err
		}
		s.applied.victim, s.applied.collectedBytes = c.victim, c.pageOffset
		if c.pageOffset >= c.victim.LengthBytes {
			c.victim = nil
			s.finishVictim()
		}
		return s.limitIndexMemory()
	}
	return s.runAfterCopies(func() error { return s.runMaintenance(relocatePages) })
}
