package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
)

// Two mutations free space in a replica that stays. Each gives up a property of its ranges.

// UnpinRanges stops retaining the state at the ends of the replica's ranges, until it has one range
// again. A range other than the last may then lack any version that is overwritten at or below the
// horizon. The caller must have pinned every snapshot through the start of the last range.
func (s *Store) UnpinRanges(group GroupID) {
	s.addMutation(mutation{kind: mutationUnpinRanges, group: group})
}

// HasUnpinnedRanges reports whether UnpinRanges is in effect.
func (s *Store) HasUnpinnedRanges(group GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[group]
	return r != nil && r.unpinnedThrough > 0
}

// DropPrefix removes the sequences (0, end] from the replica's ranges. end must not exceed the
// horizon. Their versions are freed by RunIndexStep or FreeDroppedVersions, unless a version of that
// prefix is inserted first.
func (s *Store) DropPrefix(group GroupID, end Sequence) {
	s.addMutation(mutation{kind: mutationDropPrefix, group: group, sequence: end})
}

// FreeDroppedVersions does one bounded step of the work that DropPrefix or a cut has left.
func (s *Store) FreeDroppedVersions(group GroupID) (isDone bool, err error) {
	if err := s.waitUntilApplied(s.GetPosition()); err != nil {
		return false, err
	}
	err = s.runMaintenance(func() error {
		r := s.applied.replicas[group]
		isDone = (r == nil || !r.isSweeping()) && len(s.index.ListDeletedTrees()) == 0
		if isDone {
			return nil
		}
		return s.runDeferredIndexWork()
	})
	return isDone, err
}

// reclamation is a replica's state for both mutations.
type reclamation struct {
	// unpinnedThrough is the start of the last range at the last UnpinRanges, or 0.
	unpinnedThrough Sequence
	// In the applied state, a sweep discards the versions through droppedThrough, and then resets it.
	droppedThrough Sequence
	needsDropSweep bool
}

// applyReclamation follows the rest of applyMutation.
func (r *replica) applyReclamation(m *mutation) {
	switch m.kind {
	case mutationUnpinRanges:
		r.unpinnedThrough = r.ranges[len(r.ranges)-1].Start
	case mutationDropPrefix:
		r.removeRangesThrough(m.sequence)
		r.droppedThrough, r.needsDropSweep = m.sequence, true
	case mutationInsertVersions:
		// The remaining versions are valid, like those of an interrupted backfill.
		isDropped := func(e *entry) bool { return e.sequence <= r.droppedThrough }
		if slices.ContainsFunc(m.details.entries, isDropped) {
			r.droppedThrough = 0
		}
	case mutationAddRange, mutationAttachBase, mutationCut:
		if len(r.ranges) == 1 {
			r.reclamation = reclamation{}
		}
	}
}

func (r *replica) removeRangesThrough(end Sequence) {
	previous := slices.Clone(r.ranges)
	r.setRanges([]Range{{}})
	for _, covered := range previous {
		if covered.End >= end {
			r.mergeRange(Range{max(covered.Start, end), covered.End})
		}
	}
}

// appendImplicitPins adds the pins that the ranges need. Among unpinned ranges, a later hole may
// contain snapshots that the caller does not know yet, so nothing after it overwrites anything.
func (r *replica) appendImplicitPins(pins []Sequence) []Sequence {
	for index, next := range r.ranges[1:] {
		if r.unpinnedThrough == 0 {
			pins = append(pins, r.ranges[index].End)
		} else if next.Start > r.unpinnedThrough {
			pins = append(pins, next.Start)
		}
	}
	return pins
}

// startDropSweep queues every tree of r after a DropPrefix.
func (s *Store) startDropSweep(r *replica) {
	if !r.needsDropSweep {
		return
	}
	r.needsDropSweep = false
	for _, t := range r.trees {
		s.index.StartSweep(t)
	}
	r.FinishSweep()
}

// appendManifestReclamation encodes unpinnedThrough and droppedThrough of each replica, as integers.
func appendManifestReclamation(buffer []byte, replicas []*replica) []byte {
	for _, r := range replicas {
		buffer = codec.AppendIntegers(buffer, uint64(r.unpinnedThrough), uint64(r.droppedThrough))
	}
	return buffer
}

// readManifestReclamation reads nothing from a manifest of format version 1.
func readManifestReclamation(d *codec.Decoder, replicas []*replica) {
	if len(d.Data) == 0 {
		return
	}
	for _, r := range replicas {
		r.unpinnedThrough, r.droppedThrough = Sequence(d.ReadInteger()), Sequence(d.ReadInteger())
	}
}
