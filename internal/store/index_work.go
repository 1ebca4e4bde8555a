package store

// The functions of this file decide when the index does its deferred work, and need maintenanceMutex.

// maxExcessMergeCount bounds the batches that one chunk of insertions waits for.
const maxExcessMergeCount = 8

// canMergeBuffers reports whether new leaves may take free segments. The leaves that they replace are
// free only after a checkpoint, so garbage collection goes first while it can make progress.
func (s *Store) canMergeBuffers() bool {
	if s.isCollectionStalled() {
		return s.pool.GetFreeCount() >= s.getOverdraftFreeCount()
	}
	return s.pool.GetFreeCount() >= s.countCheckpointSegments(0)+relocationSegmentCount
}

func (s *Store) isCollectionStalled() bool {
	return s.space.isCollectionBlocked.Load() && s.getFreeDeficit() > 0
}

// getPendingBytes bounds the live bytes that the buffered updates have overwritten.
func (s *Store) getPendingBytes() uint64 {
	return min(s.index.GetCounts().PendingBlockCount, s.applied.liveBytes/BlockSizeBytes) * BlockSizeBytes
}

// needsPendingBytes reports whether the store is so full that it must find the overwritten blocks.
func (s *Store) needsPendingBytes() bool {
	pendingBytes := s.getPendingBytes()
	isNearlyFull := s.applied.liveBytes+s.index.GetDirtyBytes()+pendingBytes > s.getLimits().usableBytes
	return pendingBytes > 0 && (isNearlyFull || s.isCollectionStalled())
}

func (s *Store) hasDeferredIndexWork() bool {
	hasMerges := s.index.HasDueWork() || s.needsPendingBytes()
	return len(s.index.ListDeletedTrees()) > 0 || hasMerges && s.canMergeBuffers()
}

// runDeferredIndexWork does one batch of each kind. An idle store also empties its buffers, at one
// batch for each poll, which makes its live bytes and the digests of its subtrees exact.
func (s *Store) runDeferredIndexWork() (err error) {
	dataCount := s.index.GetCounts().DataCount
	if len(s.index.ListDeletedTrees()) > 0 {
		err = s.index.FreeDeletedTrees()
	}
	if err == nil && s.index.HasDueWork() && s.canMergeBuffers() {
		err = s.index.RunStep()
	}
	mergesPending := s.needsPendingBytes() || s.space.isIdle.Load() && s.getPendingBytes() > 0
	if err == nil && mergesPending && s.canMergeBuffers() {
		err = s.index.MergePendingBlocks()
	}
	if s.index.GetCounts().DataCount < dataCount {
		s.applied.victimCount = 0
	}
	return err
}

// limitIndexMemory follows each chunk of changes. It merges buffers at twice the rate of the changes
// while they exceed their memory, and evicts pages. It writes the dirty nodes if they alone are too many.
func (s *Store) limitIndexMemory() error {
	if err := s.index.ShrinkOverfullBuffers(); err != nil {
		return err
	}
	updateCount := s.index.GetCounts().UpdateCount
	for count := 0; count < maxExcessMergeCount && s.index.HasExcessUpdates() && s.canMergeBuffers(); count++ {
		if err := s.index.MergeExcessUpdates(); err != nil {
			return err
		}
		if s.index.GetCounts().UpdateCount+2*foldChunkBlockCount <= updateCount {
			break
		}
	}
	// Pages that are written now free their predecessors only at the next checkpoint.
	if s.index.EvictNodes() || s.pool.GetFreeCount() <= s.countReservedSegments() {
		return nil
	}
	if err := s.index.WriteDirtyNodes(); err != nil {
		return err
	}
	s.index.EvictNodes()
	return nil
}
