package store

// FreeableBytes divides the live bytes at one moment. Its parts are upper bounds.
type FreeableBytes struct {
	LiveBytes uint64
	// ImminentBytes is the data that has been discarded, and one overwritten block for each in a tail.
	ImminentBytes uint64
	// PendingBytes is one overwritten block for each in a buffer of the index. A busy store keeps
	// them until FreeOverwrittenBlocks.
	PendingBytes uint64
}

// MeasureFreeableBytes counts all data of expendableGroups as discarded. It reads no index page.
func (s *Store) MeasureFreeableBytes(expendableGroups map[GroupID]bool) (result FreeableBytes, err error) {
	err = s.runMaintenance(func() error {
		result.LiveBytes = s.applied.liveBytes + s.index.GetDirtyBytes()
		for _, t := range s.index.ListDeletedTrees() {
			result.ImminentBytes += t.GetSummary().DataCount * BlockSizeBytes
		}
		for group, r := range s.applied.replicas {
			isDiscarded := expendableGroups[group] || r.droppedThrough > 0 || s.hasUnappliedDiscard(group)
			result.ImminentBytes += r.countTailBytes()
			for _, t := range r.trees {
				if summary := t.GetSummary(); isDiscarded {
					result.ImminentBytes += summary.DataCount * BlockSizeBytes
				} else {
					result.PendingBytes += min(summary.DataCount, summary.PendingBlockCount) * BlockSizeBytes
				}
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
