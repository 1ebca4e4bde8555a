package store

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Garbage collection writes its copies into the free slots of cold segments where it can, which
// reclaims those slots without copying their neighbours (journal/garbage-collection.md). Such a
// segment is a target. Like a segment, a slot is free only once a checkpoint no longer needs it.

// minFreeSlotPercent of a target's slots must be free. A lower value shortens the writes. With a
// higher one, the cold segments of a nearly full store become victims before they can be targets.
const minFreeSlotPercent = 12

// reuseTarget is a segment with its live blocks at the last checkpoint.
type reuseTarget struct {
	*segment.Segment
	durableBlocks *segment.Bitmap
}

// slotWrite is the part of a relocation that goes into one target, with the new value for target.Table.
type slotWrite struct {
	target   *segment.Segment
	requests []vfs.Request
	table    segment.TableReference
}

// canBecomeTarget needs maintenanceMutex.
func (s *Store) canBecomeTarget(g *segment.Segment) bool {
	isInUse := g.SealNumber == 0 || g.IsTarget
	return g.IsCold && !isInUse && !g.IsCollected && g.LiveBytes > 0
}

// selectReuseTargets follows a durable checkpoint, and needs maintenanceMutex. It lists the targets with
// the most free slots, as many as collection can fill until the next checkpoint.
func (s *Store) selectReuseTargets() {
	var segments []*segment.Segment
	maxLiveBytes := s.limits.frameAreaBytes * (100 - minFreeSlotPercent) / 100
	for g := range s.pool.IterateSegments {
		if s.canBecomeTarget(g) && g.HasExactBitmap() && g.LiveBytes <= maxLiveBytes {
			segments = append(segments, g)
		}
	}
	slices.SortStableFunc(segments, func(a, b *segment.Segment) int {
		return cmp.Compare(a.LiveBytes, b.LiveBytes)
	})
	s.applied.reuseTargets = nil
	freeBytes := uint64(0)
	for _, g := range segments {
		if freeBytes >= 2*max(s.options.CheckpointIntervalBytes, s.options.SegmentBytes) {
			break
		}
		freeBytes += g.LengthBytes - g.LiveBytes
		s.applied.reuseTargets = append(s.applied.reuseTargets, reuseTarget{g, g.LiveBlocks.CloneBitmap()})
	}
	s.space.hasReuseTargets.Store(len(s.applied.reuseTargets) > 0)
}

// assignFreeSlots sets the copies and the slotWrites of r for as many of its copiedReads as targets
// have room for, and moves those to the front.
func (s *Store) assignFreeSlots(r *relocation) error {
	c, readCount := &s.collection, len(r.copiedReads)
	units := makeBlockUnits(r.copiedReads)
	r.copiedReads, r.copies, r.slotWrites = r.copiedReads[:0], make([]log.BlockReference, 0, readCount), nil
	for len(r.copies) < readCount {
		if err := s.openTarget(); err != nil {
			return err
		}
		if c.slotWriter == nil {
			r.copiedReads = append(r.copiedReads, units.listRemainingReads()...)
			return nil
		}
		for len(r.copies) < readCount && !c.slotWriter.IsFull() {
			r.assignUnit(c.slotWriter, &units)
		}
		requests, table := c.slotWriter.EncodeWrites()
		r.slotWrites = append(r.slotWrites, slotWrite{c.slotWriter.Segment, requests, table})
	}
	return nil
}

// assignUnit uses at least one slot of writer, which is not full.
func (r *relocation) assignUnit(writer *slot.Writer, units *blockUnits) {
	unit := units.takeUnit(writer.CountAdjacentSlots(maxUnitBlockCount))
	if unit == nil {
		writer.SkipSlot()
	}
	for _, read := range unit {
		if writer.IsFull() {
			units.singles = append(units.singles, read)
			continue
		}
		address := writer.AddBlock(read.BlockIdentity, getBlockData(r.buffer, read.bufferIndex))
		r.copiedReads, r.copies = append(r.copiedReads, read), append(r.copies, log.BlockReference{Location: address})
	}
}

// openTarget leaves collection.slotWriter either nil, if no target remains, or not full.
func (s *Store) openTarget() error {
	c := &s.collection
	for c.slotWriter == nil || c.slotWriter.IsFull() {
		c.slotWriter = nil
		target, err := s.takeTarget()
		if err != nil || target == nil {
			return err
		}
		c.openTargets = append(c.openTargets, target.Segment)
		c.slotWriter = target.writer.getValue()
	}
	return nil
}

// takeTarget returns nil if no target remains.
func (s *Store) takeTarget() (target *plannedTarget, err error) {
	target, isPlanned := s.queue.targets.popItem()
	if !isPlanned && s.space.hasReuseTargets.Load() {
		err = s.runMaintenance(func() error {
			target = s.reserveTarget()
			return nil
		})
	}
	return target, err
}

// reserveTarget needs maintenanceMutex. It returns nil if no target remains.
func (s *Store) reserveTarget() *plannedTarget {
	for len(s.applied.reuseTargets) > 0 {
		target := s.applied.reuseTargets[0]
		s.applied.reuseTargets = s.applied.reuseTargets[1:]
		if s.canBecomeTarget(target.Segment) {
			target.IsTarget = true
			target.ReuseCheckpoint.Store(s.counters.checkpointCount.Load())
			return s.planTarget(target)
		}
	}
	s.space.hasReuseTargets.Store(false)
	return nil
}

// createSlotWriter returns nil if the target has too few free slots, or no readable list of its blocks.
// That is no failure: as a victim, it can still be collected through the index.
func (s *Store) createSlotWriter(target reuseTarget) *slot.Writer {
	blocks, dataSlots, err := s.listDataSlots(target.Segment)
	if err != nil {
		return nil
	}
	keptBlocks := slices.DeleteFunc(blocks, func(block log.StoredBlock) bool {
		return !target.durableBlocks.IsLive(block.Location)
	})
	freeSlots := slices.DeleteFunc(dataSlots, func(dataSlot uint32) bool {
		return target.durableBlocks.IsLive(slot.GetLocation(target.Segment, dataSlot))
	})
	return slot.NewWriter(target.Segment, keptBlocks, freeSlots)
}

// listDataSlots returns the blocks of source, and its slots except those that name the blocks: a
// restart before the next checkpoint needs the same frame headers or table.
func (s *Store) listDataSlots(source *segment.Segment) (blocks []log.StoredBlock, dataSlots []uint32, err error) {
	if !source.HasTable() {
		blocks, err = s.listFramedBlocks(source)
		for _, block := range blocks {
			dataSlots = append(dataSlots, slot.GetSlot(block.Location))
		}
		return blocks, dataSlots, err
	}
	table, err := slot.ReadTable(s.options.Filesystem, source)
	if err != nil {
		return nil, nil, err
	}
	for number := uint32(1); number < uint32(source.LengthBytes/BlockSizeBytes); number++ {
		if !table.OwnSlots[number] {
			dataSlots = append(dataSlots, number)
		}
	}
	return table.Blocks, dataSlots, nil
}

// takeFinishedTargets removes the open targets other than that of collection.slotWriter.
func (s *Store) takeFinishedTargets() []*segment.Segment {
	c := &s.collection
	count := len(c.openTargets)
	if c.slotWriter != nil {
		count--
	}
	finished := c.openTargets[:count]
	c.openTargets = c.openTargets[count:]
	return finished
}

// closeTargets needs maintenanceMutex, and that all copies in targets are installed. It makes them
// eligible for collection and release again.
func (s *Store) closeTargets(targets []*segment.Segment) {
	for _, closed := range targets {
		s.applied.lastSealNumber++
		closed.IsTarget, closed.SealNumber = false, s.applied.lastSealNumber
		s.applied.emptyCount += int64(codec.ConvertToInteger(closed.IsEmpty()))
	}
}

// closeAllTargets needs maintenanceMutex and no pending relocation. It leaves the remaining slots of
// collection.slotWriter unused.
func (s *Store) closeAllTargets() {
	s.collection.slotWriter = nil
	s.closeTargets(s.takeFinishedTargets())
	for s.queue.targets.countItems() > 0 {
		planned, _ := s.queue.targets.popItem()
		planned.writer.cancelLoad() // It reads Table, which can change from now on.
		s.closeTargets([]*segment.Segment{planned.Segment})
	}
}

// closeIdleTargets lets an idle store reclaim the target that it will not finish.
func (s *Store) closeIdleTargets() error {
	if len(s.collection.openTargets)+s.queue.targets.countItems() == 0 || !s.space.isIdle.Load() || s.getCollectionDeficit() > 0 {
		return nil
	}
	return s.runMaintenance(func() error {
		s.closeAllTargets()
		return nil
	})
}
