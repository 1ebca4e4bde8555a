package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// A source that is overwritten during the copy of a base would need space for three versions of a
// block. The store therefore frees the source's replaced data behind the cursor of that copy, and
// ahead of it where the replica has overwritten the base. All data of a detached tree counts as replaced.
//
// A layer then shows an older version of such a block, or none. No reader gets that far: the replica
// has its own version of each block that had data there, and so has any state of it that a later base
// uses. The zeroed runs stay, so every other block still reads as zeros. Nothing of this is logged.

// baseProgress says that the mutations through position have copied the base up to cursor.
type baseProgress struct {
	cursor   Cursor
	position Position
}

// NoteBaseProgress says that the replica has each version that a scan of (0, BaseSequence] returns
// before cursor.
func (s *Store) NoteBaseProgress(group GroupID, cursor Cursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r := s.replicas[group]; r.hasBase() {
		r.baseProgress = baseProgress{cursor, s.position}
	}
}

// FreeCopiedBase does one bounded step of freeing what only the base retains before the cursor of
// NoteBaseProgress.
func (s *Store) FreeCopiedBase(group GroupID) (isDone bool, err error) {
	if err := s.waitUntilApplied(s.getBaseProgress(group).position); err != nil {
		return false, err
	}
	err = s.runMaintenance(func() error {
		progress := s.getBaseProgress(group)
		if progress.position > Position(s.appliedPosition.Load()) {
			return nil
		}
		if isDone = !s.releaseCopiedLayers(group, progress.cursor); isDone {
			return nil
		}
		return s.runDeferredIndexWork()
	})
	return isDone, err
}

func (s *Store) getBaseProgress(group GroupID) baseProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r := s.replicas[group]; r.hasBase() {
		return r.baseProgress
	}
	return baseProgress{}
}

// releaseCopiedLayers reports whether the tree of a layer has an unfinished sweep.
func (s *Store) releaseCopiedLayers(group GroupID, cursor Cursor) (isSweeping bool) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for _, layer := range s.listExclusiveLayers(group) {
		switch t := layer.tree; {
		case t.Volume < cursor.Volume:
			s.index.ReleasePinBelow(t, s.getReleasedPin(layer), index.MaxBlockCount)
		case t.Volume == cursor.Volume && cursor.Block > 0:
			s.index.ReleasePinBelow(t, s.getReleasedPin(layer), cursor.Block)
		}
		isSweeping = isSweeping || layer.tree.IsSweeping()
	}
	return isSweeping
}

// FreeOverwrittenBase does one bounded step of freeing, from cursor on, what only the base retains of
// the blocks that the replica has overwritten in each of its states.
func (s *Store) FreeOverwrittenBase(group GroupID, cursor Cursor) (next Cursor, isDone bool, err error) {
	next = cursor
	err = s.runMaintenance(func() (err error) {
		layers := s.listExclusiveLayers(group)
		if slices.ContainsFunc(layers, func(layer baseLayer) bool { return layer.tree.IsSweeping() }) {
			return s.runDeferredIndexWork()
		}
		layers = slices.DeleteFunc(layers, func(layer baseLayer) bool { return layer.tree.Volume < cursor.Volume })
		r := s.applied.replicas[group]
		if isDone = len(layers) == 0 || r.unpinnedThrough > 0; isDone {
			return nil
		}
		if volume := layers[0].tree.Volume; volume > cursor.Volume {
			next = Cursor{Volume: volume}
		}
		layers = slices.DeleteFunc(layers, func(layer baseLayer) bool { return layer.tree.Volume > next.Volume })
		if next.Block, err = s.releaseOverwrittenRanges(r, layers, next); next.Block >= maxBlockCount {
			next = Cursor{Volume: next.Volume + 1}
		}
		return err
	})
	return next, isDone, err
}

// releaseOverwrittenRanges handles layers, which belong to cursor.Volume, from cursor up to the returned end.
func (s *Store) releaseOverwrittenRanges(r *replica, layers []baseLayer, cursor Cursor) (end uint64, err error) {
	ranges, end, err := s.listOverwrittenRanges(r, cursor)
	if err != nil || len(ranges) == 0 {
		return end, err
	}
	for _, layer := range layers {
		pin := s.getReleasedPin(layer)
		isFound, layerEnd, err := s.index.FindReleasableData(layer.tree, pin, ranges, stepLeafCount)
		if err != nil {
			return 0, err
		}
		if layerEnd < ranges[len(ranges)-1].End {
			end = min(end, layerEnd)
		}
		if isFound {
			s.indexMutex.Lock()
			s.index.ReleasePinRanges(layer.tree, pin, ranges)
			s.indexMutex.Unlock()
		}
	}
	return end, nil
}

// listOverwrittenRanges returns the blocks from cursor up to end for which the oldest state of r has a
// version of its own.
func (s *Store) listOverwrittenRanges(r *replica, cursor Cursor) (ranges []index.Range, end uint64, err error) {
	oldestState := min(index.FindNextPin(r.retentionPins, BaseSequence), r.ranges[0].End)
	walk := index.Walk{Blocks: index.MakeRange(cursor.Block, maxBlockCount), MaxLeafCount: stepLeafCount}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			blocks := index.MakeRange(max(extent[0].Block, bounds.Start, cursor.Block), min(extent[0].GetEnd(), bounds.End))
			if blocks.Start < blocks.End && findVisibleVersion(extent, oldestState) != nil {
				ranges = append(ranges, blocks)
			}
		}
		return bounds.End
	}
	err = s.index.WalkTree(r.findTree(cursor.Volume), &walk)
	return ranges, walk.Blocks.Start, err
}

func (s *Store) getReleasedPin(layer baseLayer) index.ReleasedPin {
	isDetached := s.findHolder(layer.tree) != s.applied.replicas[layer.tree.Group]
	return index.ReleasedPin{Sequence: layer.sequence, IsTreeDetached: isDetached}
}

// listExclusiveLayers returns the layers of group whose pin nothing else needs. The caller holds
// indexMutex or maintenanceMutex.
func (s *Store) listExclusiveLayers(group GroupID) []baseLayer {
	r := s.applied.replicas[group]
	if r == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.baseLayers), func(layer baseLayer) bool {
		return !s.isPinExclusive(s.findHolder(layer.tree), layer)
	})
}

func (s *Store) isPinExclusive(holder *replica, layer baseLayer) bool {
	pins := s.applied.layerPins[layer.tree]
	firstIndex := slices.Index(pins, layer.sequence)
	return firstIndex >= 0 && !slices.Contains(pins[firstIndex+1:], layer.sequence) &&
		!slices.Contains(holder.computeRetentionPins(), layer.sequence)
}

// clearSharedPartialPins follows each change of the pins of r.
func (s *Store) clearSharedPartialPins(r *replica) {
	for _, t := range r.trees {
		if pin := t.GetPartialPin(); pin > 0 && !s.isPinExclusive(r, baseLayer{t, pin}) {
			t.ClearPartialPin()
		}
	}
}

// EstimateFreeableBaseBytes returns the data that FreeCopiedBase would free by the end of the copy.
// It omits a detached tree that another layer refers to.
func (s *Store) EstimateFreeableBaseBytes(group GroupID) (totalBytes uint64, err error) {
	type query struct {
		key       volumeKey
		pin       Sequence
		otherPins []Sequence
	}
	var queries []query
	s.indexMutex.RLock()
	for _, layer := range s.listExclusiveLayers(group) {
		if holder := s.findHolder(layer.tree); holder == s.applied.replicas[layer.tree.Group] {
			otherPins := slices.DeleteFunc(slices.Clone(holder.retentionPins), func(pin Sequence) bool { return pin == layer.sequence })
			queries = append(queries, query{getVolumeKey(layer.tree), layer.sequence, otherPins})
		} else if len(s.applied.layerPins[layer.tree]) == 1 {
			totalBytes += layer.tree.GetSummary().DataCount * BlockSizeBytes
		}
	}
	s.indexMutex.RUnlock()
	for _, q := range queries {
		pinnedBytes, err := s.EstimatePinnedBytes(q.key.group, q.key.volume, q.pin, q.otherPins)
		if err != nil {
			return 0, err
		}
		totalBytes += pinnedBytes
	}
	return totalBytes, nil
}
