package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// stepLeafCount is how many leaves one step of a scan, or of another walk of the index, visits.
const stepLeafCount = 128

// GetPins implements index.Retention.
func (r *replica) GetPins() []Sequence { return r.retentionPins }

// GetDroppedThrough implements index.Retention. The sweep waits while a base needs the prefix.
func (r *replica) GetDroppedThrough() Sequence {
	if r.hasLayerPins {
		return 0
	}
	return r.droppedThrough
}

// FinishSweep implements index.Retention.
func (r *replica) FinishSweep() {
	if !r.isSweeping() && !r.hasLayerPins {
		r.droppedThrough = 0
	}
}

func (r *replica) isSweeping() bool { return slices.ContainsFunc(r.trees, (*index.Tree).IsSweeping) }

// deleteTrees removes r.trees[startIndex:endIndex]. The caller holds indexMutex for writing.
func (s *Store) deleteTrees(r *replica, startIndex, endIndex int) {
	for _, t := range r.trees[startIndex:endIndex] {
		if s.applied.layerPins[t] != nil {
			s.detachTree(t)
		} else {
			s.index.DeleteTree(t)
		}
	}
	r.trees = slices.Delete(r.trees, startIndex, endIndex)
}

// updateRetentionPins schedules a sweep if a pin or a prefix was removed.
// The caller holds indexMutex for writing.
func (s *Store) updateRetentionPins(r *replica) {
	oldPins := r.retentionPins
	r.retentionPins = s.computeAppliedPins(r)
	s.clearSharedPartialPins(r)
	s.startDropSweep(r)
	if !slices.ContainsFunc(oldPins, func(pin Sequence) bool { return index.FindNextPin(r.retentionPins, pin) != pin }) {
		return
	}
	for _, t := range r.trees {
		if t.GetSummary().ShadowedCount > 0 {
			s.index.StartSweep(t)
		}
	}
}

// cutIndex removes the versions above the replica's end. Their blocks are freed in the background.
func (s *Store) cutIndex(r *replica) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if r.getEnd() == 0 {
		s.deleteTrees(r, 0, len(r.trees))
	}
	for _, t := range r.trees {
		s.index.CutTree(t, r.getEnd())
	}
}
