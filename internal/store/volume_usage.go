package store

// CountStoredBytes returns the data of all versions in the replica and in each of its volumes,
// including overwritten ones that the index has not found yet. It reads no index page.
func (s *Store) CountStoredBytes(group GroupID) (sizeBytes uint64, volumeBytes map[VolumeID]uint64, err error) {
	addBlocks := func(volume VolumeID, blockCount uint64) {
		sizeBytes += blockCount * BlockSizeBytes
		volumeBytes[volume] += blockCount * BlockSizeBytes
	}
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		sizeBytes, volumeBytes = 0, map[VolumeID]uint64{}
		for _, e := range view.tail {
			addBlocks(e.volume, e.getLayout().countDataBlocks())
		}
		if view.applied != nil {
			for _, t := range view.applied.trees {
				addBlocks(t.Volume, t.GetSummary().DataCount)
			}
		}
		return nil
	})
	return sizeBytes, volumeBytes, err
}

// FindMaxVolumeID returns the highest volume in the replica's tail or index, or 0. It reads no index page.
func (s *Store) FindMaxVolumeID(group GroupID) (volume VolumeID) {
	s.mutex.Lock()
	if r := s.replicas[group]; r != nil { // The tail is first, since its records move to the index.
		for _, e := range r.tail {
			volume = max(volume, e.volume)
		}
	}
	s.mutex.Unlock()
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	if r := s.applied.replicas[group]; r != nil && len(r.trees) > 0 {
		volume = max(volume, r.trees[len(r.trees)-1].Volume)
	}
	return volume
}

// FindOldestSequence returns the lowest sequence that has written one of the blocks as of the
// sequence at, or 0 if one of them has no data, or is a version that a base needs. at is as in
// ReadBlocks.
func (s *Store) FindOldestSequence(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) (Sequence, error) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil {
		return 0, err
	}
	nextBlock, oldest := block, maxSequence
	err = s.visitVisibleBlocks(group, volume, blocks, at, func(found visibleBlock) bool {
		isNext := found.block == nextBlock
		if isNext {
			nextBlock, oldest = nextBlock+1, min(oldest, found.sequence)
		}
		return isNext
	})
	if nextBlock < blocks.End || oldest <= s.getLastBasePin(group) {
		return 0, err
	}
	return oldest, err
}

// GetUsableBytes returns Usage.UsableBytes.
func (s *Store) GetUsableBytes() uint64 { return s.getLimits().usableBytes }
