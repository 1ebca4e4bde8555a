package store

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
)

// The writer of the applied state holds maintenanceMutex during the index's disk requests. Collection
// that is behind does not wait for it, but exchanges work with it through a collectionQueue: the
// writer selects victims and targets in advance, and installs the copies that have been written.

const (
	// maxPlannedBytes of victims, or 1/plannedCapacityDivisor of the capacity, last for one RunIndexStep.
	maxPlannedBytes        = 64 << 20
	plannedCapacityDivisor = 128
	// With maxWrittenCount relocations in the queue, collection waits for their installation.
	maxWrittenCount = 8
	// A step reads the lists of maxPrefetchCount segments, which is more than it uses.
	maxPrefetchedVictimCount, maxPrefetchCount = 1, 6
)

type collectionQueue struct {
	// victims have IsCollected, and targets have IsTarget.
	victims sharedQueue[*plannedVictim]
	targets sharedQueue[*plannedTarget]
	// written are installed in order, and leave the queue only afterwards.
	written sharedQueue[*relocation]
	// retries are the blocks that an installation could not replace.
	retries sharedQueue[*relocation]
}

type plannedVictim struct {
	*segment.Segment
	liveSnapshot
	blocks lazyValue[blockList]
}

type plannedTarget struct {
	*segment.Segment
	writer lazyValue[*slot.Writer]
}

func (s *Store) planVictim(victim *segment.Segment) *plannedVictim {
	planned := &plannedVictim{Segment: victim, liveSnapshot: s.captureLiveBlocks(victim)}
	planned.blocks.load = func() blockList { return s.readBlockList(victim) }
	return planned
}

func (s *Store) planTarget(target reuseTarget) *plannedTarget {
	planned := &plannedTarget{Segment: target.Segment}
	planned.writer.load = func() *slot.Writer { return s.createSlotWriter(target) }
	return planned
}

// prefetchPlan reads the lists of blocks of the planned victims and targets, beside the stages.
func (s *Store) prefetchPlan() {
	if !s.IsCollectionBehind() {
		return
	}
	count := 0
	for _, victim := range s.queue.victims.listItems() {
		if count < maxPrefetchedVictimCount && victim.blocks.prefetchValue() {
			count++
		}
	}
	for _, target := range s.queue.targets.listItems() {
		if count < maxPrefetchCount && target.writer.prefetchValue() {
			count++
		}
	}
}

// liveSnapshot selects the blocks to copy. It can be old, since a victim gains no live block and
// installCopies verifies each copy.
type liveSnapshot struct {
	// liveBlocks is nil unless the victim had an exact bitmap.
	liveBlocks     *segment.Bitmap
	deletedVolumes map[volumeKey]bool
}

// captureLiveBlocks needs maintenanceMutex.
func (s *Store) captureLiveBlocks(victim *segment.Segment) liveSnapshot {
	if !victim.HasExactBitmap() {
		return liveSnapshot{}
	}
	return liveSnapshot{victim.LiveBlocks.CloneBitmap(), s.listDeletedVolumes()}
}

// serveCollectionQueue needs maintenanceMutex, and an applied state between two commits.
func (s *Store) serveCollectionQueue() error {
	if err := s.installWrittenCopies(); err != nil {
		return err
	}
	if s.publishSpaceGauges(); s.IsCollectionBehind() && !s.isRebuildingBitmaps() {
		s.planCollection()
	}
	return nil
}

func (s *Store) installWrittenCopies() error {
	for _, written := range s.queue.written.listItems() {
		if err := s.installRelocation(written); err != nil {
			return err
		}
		s.queue.written.popItem()
	}
	return nil
}

// planCollection adds victims to the queue, and targets for their live blocks.
func (s *Store) planCollection() {
	plannedBytes := min(s.getLimits().capacityBytes/plannedCapacityDivisor, maxPlannedBytes)
	for s.queue.victims.countItems() < int(codec.DivideRoundingUp(plannedBytes, s.options.SegmentBytes)) {
		victim := s.selectVictim(s.options.SegmentBytes / 2)
		if victim == nil {
			break
		}
		s.queue.victims.pushItem(s.planVictim(victim))
	}
	if s.queue.victims.countItems() > 0 {
		s.planTargets()
	}
}

func (s *Store) planTargets() {
	// The current victim needs targets too, and tables and short runs leave some free slots unused.
	missingBytes := int64(s.options.SegmentBytes)
	for _, victim := range s.queue.victims.listItems() {
		missingBytes += int64(victim.LiveBytes + victim.LiveBytes/4)
	}
	for _, target := range s.queue.targets.listItems() {
		missingBytes -= int64(target.LengthBytes - target.LiveBytes)
	}
	for missingBytes > 0 {
		target := s.reserveTarget()
		if target == nil {
			return
		}
		s.queue.targets.pushItem(target)
		missingBytes -= int64(target.LengthBytes - target.LiveBytes)
	}
}

// takePlannedVictim is prepareVictim without maintenanceMutex, for collection that is behind.
// Only prepareVictim can end a blocked state.
func (s *Store) takePlannedVictim() (canProceed bool) {
	c := &s.collection
	if !s.IsCollectionBehind() || s.space.isCollectionBlocked.Load() || s.pool.GetFreeCount() <= s.space.reservedCount.Load() {
		return false
	}
	for c.victim == nil || c.victim.IsReleased.Load() {
		planned, exists := s.queue.victims.popItem()
		if !exists {
			return false
		}
		c.startVictim(planned)
	}
	return true
}
