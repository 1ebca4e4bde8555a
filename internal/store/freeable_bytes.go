package store

// FreeableBytes divides the live bytes at one moment. Its parts are upper bounds.
type FreeableBytes struct {
	LiveBytes uint64
	// ImminentBytes is the data that has been discarded, and one overwritten block for each in a tail.
	ImminentBytes uint64
	// PendingBytes is one overwritten block for each in a buffer of the index. A busy store keeps
	// them until FreeOverwrittenBlocks.
	PendingBytes uint64
	// CatchUpBytes is the older versions of the replicas that have a hole or are being swept, and the
	// data of the groups with LifetimeCatchUp.
	CatchUpBytes uint64
}

// Lifetime says for how long the caller expects to keep a replica.
type Lifetime uint8

const (
	// LifetimeUnbounded is the default.
	LifetimeUnbounded Lifetime = iota
	// LifetimeCatchUp ends once another replica has returned and caught up.
	LifetimeCatchUp
	// LifetimeEnding counts as discarded.
	LifetimeEnding
)

// MeasureFreeableBytes reads no index page.
func (s *Store) MeasureFreeableBytes(lifetimes map[GroupID]Lifetime) (result FreeableBytes, err error) {
	err = s.runMaintenance(func() error {
		result.LiveBytes = s.applied.liveBytes + s.index.GetDirtyBytes()
		for _, t := range s.index.ListDeletedTrees() {
			result.ImminentBytes += t.GetSummary().DataCount * BlockSizeBytes
		}
		for group, r := range s.applied.replicas {
			isDiscarded := lifetimes[group] == LifetimeEnding || r.droppedThrough > 0 || s.hasUnappliedDiscard(group)
			result.ImminentBytes += r.countTailBytes()
			for _, t := range r.trees {
				summary := t.GetSummary()
				pendingCount := min(summary.DataCount, summary.PendingBlockCount)
				switch {
				case isDiscarded:
					result.ImminentBytes += summary.DataCount * BlockSizeBytes
					continue
				case lifetimes[group] == LifetimeCatchUp:
					result.CatchUpBytes += (summary.DataCount - pendingCount) * BlockSizeBytes
				case t.IsSweeping() || len(r.ranges) > 1 && r.ranges[0].End > 0:
					result.CatchUpBytes += min(summary.ShadowedCount, summary.DataCount-pendingCount) * BlockSizeBytes
				}
				result.PendingBytes += pendingCount * BlockSizeBytes
			}
		}
		return nil
	})
	return result, err
}

// hasUnappliedDiscard reports whether a cut or a deletion of the replica is not applied yet.
func (s *Store) hasUnappliedDiscard(group GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[group]
	return r == nil || r.resetPosition > Position(s.appliedPosition.Load())
}

// CountTailBytes returns the part of CountStoredBytes that is not in the index yet.
func (s *Store) CountTailBytes(group GroupID) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r := s.replicas[group]; r != nil {
		return r.countTailBytes()
	}
	return 0
}

func (r *replica) countTailBytes() (sizeBytes uint64) {
	for _, e := range r.tail {
		sizeBytes += e.getLayout().countDataBlocks() * BlockSizeBytes
	}
	return sizeBytes
}
