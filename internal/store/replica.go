package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store/index"
)

// replica is one group's current or applied state. Elements of tail, pins, deletedVolumes and
// archives are not overwritten while a reader holds Store.indexMutex, so it needs no Store.mutex for
// its copy of the slice.
type replica struct {
	group  GroupID
	ranges []Range
	// singleRange is the array of ranges until it has several, which saves a cache miss.
	singleRange [1]Range
	horizon     Sequence
	// horizonUnixNanoseconds is the time of the record before the tail, or 0 if it is unknown.
	horizonUnixNanoseconds int64
	// tail holds consecutive records up to the end. In the applied state it starts after the
	// horizon. In the current state it also keeps the earlier records that are not yet in the index.
	tail []*entry
	// inlineTail is the array of a short tail.
	inlineTail     [4]*entry
	pins           []Sequence
	deletedVolumes []VolumeID
	archives       []*archive
	metadata       []byte
	receipts       receipt.Table
	reclamation
	// baseSources is nil unless the replica has a base. It is never modified.
	baseSources []baseSource

	// The following fields belong to the current state.

	overlay *overlay
	// resetPosition is the last mutation after which the tail does not continue the old index.
	// indexPosition is the last mutation that a reader can see only through the index.
	resetPosition, indexPosition Position
	baseProgress                 baseProgress
	// sourceStates is empty, or includes each result of Store.listSourceStates for this replica.
	sourceStates []Sequence

	// The following fields belong to the applied state.

	// trees is sorted by volume.
	trees []*index.Tree
	// retentionPins is pins, the implicit pins and those of other replicas' layers, sorted.
	retentionPins []Sequence
	hasLayerPins  bool
	// baseLayers is sorted by volume.
	baseLayers []baseLayer
}

type archive struct {
	ArchiveState
	entries []*entry
}

func newReplica(group GroupID) *replica {
	r := &replica{group: group}
	r.setRanges([]Range{{}})
	return r
}

// setRanges stores a copy of ranges.
func (r *replica) setRanges(ranges []Range) { r.ranges = append(r.singleRange[:0], ranges...) }

func newArchive(epoch Epoch, entries []*entry) *archive {
	a := &archive{entries: entries}
	a.Epoch, a.Range = epoch, Range{entries[0].sequence - 1, entries[len(entries)-1].sequence}
	for _, e := range entries {
		if e.kind != KindMarker {
			a.WriteCount++
			a.ByteCount += e.length
		}
	}
	return a
}

func (r *replica) getEnd() Sequence { return r.ranges[len(r.ranges)-1].End }

// countThrough returns how many of the consecutive records in tail are at or below sequence.
func countThrough(tail []*entry, sequence Sequence) int {
	if len(tail) == 0 || sequence < tail[0].sequence {
		return 0
	}
	return int(min(sequence-tail[0].sequence+1, Sequence(len(tail))))
}

// searchEntries returns the index of the first entry at or above sequence, and whether it is at it.
func searchEntries(entries []*entry, sequence Sequence) (int, bool) {
	return slices.BinarySearchFunc(entries, sequence, func(e *entry, sequence Sequence) int { return cmp.Compare(e.sequence, sequence) })
}

func searchArchives(archives []*archive, epoch Epoch) (int, bool) {
	return slices.BinarySearchFunc(archives, epoch, func(a *archive, epoch Epoch) int { return cmp.Compare(a.Epoch, epoch) })
}

func (r *replica) dropTailPrefix(entryCount int) {
	if entryCount > 0 {
		r.horizonUnixNanoseconds = r.tail[entryCount-1].unixNanoseconds
	}
	if r.tail = r.tail[entryCount:]; len(r.tail) == 0 {
		r.tail, r.overlay = nil, nil
	}
}

// dropFoldedPrefix is dropTailPrefix for a tail of which no reader has a copy.
func (r *replica) dropFoldedPrefix(entryCount int) {
	r.dropTailPrefix(entryCount)
	if len(r.tail) == 0 {
		clear(r.inlineTail[:])
		r.tail = r.inlineTail[:0]
	}
}

func (r *replica) isCovered(sequence Sequence) bool {
	return slices.ContainsFunc(r.ranges, func(covered Range) bool { return covered.Start < sequence && sequence <= covered.End })
}

// checkMutation returns an error if m violates a precondition that depends on the replica's state.
func (r *replica) checkMutation(m *mutation) error {
	switch m.kind {
	case mutationAppend:
		if m.entry.sequence != r.getEnd()+1 {
			return fmt.Errorf("append record: group=%d sequence=%d does not follow end=%d", r.group, m.entry.sequence, r.getEnd())
		}
	case mutationAddRange:
		start := Sequence(m.argument)
		if start > m.sequence || m.sequence > r.horizon && (start != m.sequence || start <= r.getEnd()) {
			return fmt.Errorf("add range (%d, %d]: group=%d: it must end at or below horizon=%d, or be empty and above end=%d",
				start, m.sequence, r.group, r.horizon, r.getEnd())
		}
	case mutationAttachBase:
		if r.ranges[0].End > 0 {
			return fmt.Errorf("attach base: group=%d already has the range (0, %d]", r.group, r.ranges[0].End)
		}
	case mutationDropPrefix:
		if m.sequence > r.horizon {
			return fmt.Errorf("drop prefix: group=%d end=%d exceeds horizon=%d", r.group, m.sequence, r.horizon)
		}
	case mutationInsertVersions:
		for _, e := range m.details.entries {
			if e.sequence == 0 || e.sequence > r.horizon {
				return fmt.Errorf("insert version: group=%d sequence=%d is not in (0, horizon=%d]", r.group, e.sequence, r.horizon)
			}
		}
	}
	return nil
}

// mutationEffect is what a mutation leaves for the index and the live-block accounting to do.
type mutationEffect struct {
	foldedEntries, droppedEntries []*entry
	// isTailReset means that the tail was emptied, and the horizon moved to the new end.
	isTailReset bool
}

// applyMutation performs the part of m that the current and the applied state have in common.
func (r *replica) applyMutation(m *mutation) (effect mutationEffect) {
	switch m.kind {
	case mutationAppend:
		if len(r.tail) == cap(r.tail) {
			r.tail = slices.Grow(r.tail, min(1+len(r.tail)*8, 8+len(r.tail))) // A short, moving tail would allocate at every append.
		}
		r.tail = append(r.tail, m.entry)
		r.ranges[len(r.ranges)-1].End++
		r.receipts.AddWrite(m.entry.origin, uint64(m.entry.epoch), uint64(m.entry.sequence))
	case mutationMergeReceipts:
		r.receipts.MergeTable(m.details.receipts)
	case mutationSetHorizon:
		if horizon := min(m.sequence, r.getEnd()); horizon > r.horizon {
			effect.foldedEntries = r.tail[len(r.tail)-int(r.getEnd()-r.horizon):][:horizon-r.horizon]
			r.horizon = horizon
		}
	case mutationAddRange:
		if m.sequence > r.horizon {
			effect.foldedEntries, effect.isTailReset = r.resetTail(m.sequence), true
		}
		r.mergeRange(Range{Sequence(m.argument), m.sequence})
	case mutationAttachBase:
		r.horizon = max(r.horizon, BaseSequence)
		r.mergeRange(Range{End: BaseSequence})
	case mutationSetPins:
		r.pins = m.details.pins
	case mutationCut:
		effect.droppedEntries, effect.isTailReset = r.cutReplica(m.sequence)
		r.receipts = r.receipts.CopyRange(0, uint64(r.getEnd()))
		if m.argument != 0 && len(effect.droppedEntries) > 0 {
			effect.droppedEntries = r.archiveEntries(Epoch(m.argument), effect.droppedEntries)
		}
	case mutationDeleteArchive:
		if index, exists := searchArchives(r.archives, Epoch(m.argument)); exists {
			effect.droppedEntries = r.archives[index].entries
			r.archives = slices.Concat(r.archives[:index], r.archives[index+1:])
		}
	case mutationDeleteVolume:
		if index, exists := slices.BinarySearch(r.deletedVolumes, VolumeID(m.argument)); !exists {
			r.deletedVolumes = slices.Insert(slices.Clip(r.deletedVolumes), index, VolumeID(m.argument))
		}
	case mutationRestoreVolume:
		r.deletedVolumes = slices.DeleteFunc(slices.Clone(r.deletedVolumes), func(volume VolumeID) bool { return volume == VolumeID(m.argument) })
	case mutationDeleteReplica:
		effect.droppedEntries = r.listEntries()
	case mutationSetMetadata:
		r.metadata = m.details.metadata
	}
	r.applyReclamation(m)
	return effect
}

// listEntries returns the records of the archives and of the tail.
func (r *replica) listEntries() []*entry {
	var entries []*entry
	for _, archive := range r.archives {
		entries = append(entries, archive.entries...)
	}
	return append(entries, r.tail...)
}

// resetTail empties the tail, moves the horizon, and returns the records above the old horizon.
func (r *replica) resetTail(horizon Sequence) []*entry {
	entries := r.tail[countThrough(r.tail, r.horizon):]
	r.dropTailPrefix(len(r.tail))
	r.horizon, r.horizonUnixNanoseconds = horizon, 0
	return entries
}

func (r *replica) mergeRange(added Range) {
	ranges := slices.Concat(r.ranges, []Range{added})
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	r.ranges = ranges[:1]
	for _, next := range ranges[1:] {
		switch last := &r.ranges[len(r.ranges)-1]; {
		case next.Start <= last.End:
			last.End = max(last.End, next.End)
		case last.Start == last.End && last.Start != 0: // Only the first and the last range can be empty.
			*last = next
		default:
			r.ranges = append(r.ranges, next)
		}
	}
	r.setRanges(r.ranges)
}

// cutReplica returns the removed tail records, and whether the cut reached below the horizon.
func (r *replica) cutReplica(sequence Sequence) (removed []*entry, isBelowHorizon bool) {
	if sequence >= r.getEnd() {
		return nil, false
	}
	if sequence >= r.horizon {
		keptCount := countThrough(r.tail, sequence)
		removed = r.tail[keptCount:]
		r.tail, r.overlay = r.tail[:keptCount:keptCount], nil
		r.ranges[len(r.ranges)-1].End = sequence
		return removed, false
	}
	end := r.findIndexCutEnd(sequence)
	r.ranges = slices.DeleteFunc(r.ranges, func(covered Range) bool { return covered.Start != 0 && covered.Start >= end })
	r.ranges[len(r.ranges)-1].End = end
	return r.resetTail(end), true
}

// findIndexCutEnd returns the replica's end after a cut to sequence, which is below the horizon.
func (r *replica) findIndexCutEnd(sequence Sequence) Sequence {
	end := Sequence(0)
	for _, pin := range r.computeRetentionPins() {
		if pin <= sequence && r.isCovered(pin) && r.unpinnedThrough == 0 {
			end = pin
		}
	}
	if r.unpinnedThrough > 0 && r.checkStateHeld(sequence) == nil {
		end = sequence
	}
	return end
}

// archiveEntries adds entries to an archive, and returns those whose sequence it already has.
func (r *replica) archiveEntries(epoch Epoch, entries []*entry) (duplicates []*entry) {
	index, exists := searchArchives(r.archives, epoch)
	if !exists {
		r.archives = slices.Insert(slices.Clip(r.archives), index, newArchive(epoch, slices.Clone(entries)))
		return nil
	}
	existing := r.archives[index].entries
	merged := slices.Clone(existing)
	for _, e := range entries {
		if _, isDuplicate := searchEntries(existing, e.sequence); isDuplicate {
			duplicates = append(duplicates, e)
		} else {
			merged = append(merged, e)
		}
	}
	slices.SortFunc(merged, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	r.archives = slices.Clone(r.archives)
	r.archives[index] = newArchive(epoch, merged)
	return duplicates
}

func (r *replica) computeRetentionPins() []Sequence {
	pins := r.appendImplicitPins(slices.Clone(r.pins))
	slices.Sort(pins)
	return slices.Compact(pins)
}

// searchTrees returns the index of the first tree at or above volume, and whether it is at it.
func (r *replica) searchTrees(volume VolumeID) (int, bool) {
	return slices.BinarySearchFunc(r.trees, volume, func(t *index.Tree, volume VolumeID) int { return cmp.Compare(t.Volume, volume) })
}

// findTree returns nil if r is nil or has no index for volume.
func (r *replica) findTree(volume VolumeID) *index.Tree {
	if r == nil {
		return nil
	}
	if index, exists := r.searchTrees(volume); exists {
		return r.trees[index]
	}
	return nil
}

func containsVolume(sortedVolumes []VolumeID, volume VolumeID) bool {
	_, exists := slices.BinarySearch(sortedVolumes, volume)
	return exists
}
