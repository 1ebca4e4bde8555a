package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// A source that is overwritten during the copy of a base would need space for three versions of a
// block. The store therefore frees the source's replaced data behind the cursor of that copy.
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
			s.index.ReleasePinBelow(t, layer.sequence, index.MaxBlockCount)
		case t.Volume == cursor.Volume && cursor.Block > 0:
			s.index.ReleasePinBelow(t, layer.sequence, cursor.Block)
		}
		isSweeping = isSweeping || layer.tree.IsSweeping()
	}
	return isSweeping
}

// listExclusiveLayers returns the layers of group whose pin nothing else needs. The caller holds indexMutex.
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
// It omits the volumes that their sources have deleted.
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
