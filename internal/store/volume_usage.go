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

// HasDataAfter reports whether each of the blocks has data at the sequence at, and was written
// after the sequence after. at is as in ReadBlocks.
func (s *Store) HasDataAfter(
	group GroupID, volume VolumeID, block, blockCount uint64, after, at Sequence,
) (bool, error) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil {
		return false, err
	}
	nextBlock := block
	err = s.visitVisibleBlocks(group, volume, blocks, at, func(found visibleBlock) bool {
		isNext := found.block == nextBlock && found.sequence > after
		if isNext {
			nextBlock++
		}
		return isNext
	})
	return nextBlock == blocks.End, err
}

// GetUsableBytes returns Usage.UsableBytes, which is constant.
func (s *Store) GetUsableBytes() uint64 { return s.limits.usableBytes }
