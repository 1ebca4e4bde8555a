package store

import "github.com/epochvol/epochvol/internal/store/index"

// VersionExtent is a Version without its data.
type VersionExtent struct {
	Volume   VolumeID
	Blocks   BlockRange
	Sequence Sequence
	HasData  bool
}

// ListExtents returns the extent of each of versions.
func ListExtents(versions []Version) []VersionExtent {
	extents := make([]VersionExtent, len(versions))
	for versionIndex, v := range versions {
		blocks := index.MakeRange(v.Block, v.Block+v.BlockCount)
		extents[versionIndex] = VersionExtent{v.Volume, blocks, v.Sequence, len(v.Checksums) > 0}
	}
	return extents
}

// ScanExtents returns the extents of what ScanVersions would return, about maxBytes in a message. It reads only the index.
func (s *Store) ScanExtents(group GroupID, r Range, cursor Cursor, maxBytes int) ([]VersionExtent, Cursor, bool, error) {
	versions, next, isDone, err := s.runScan(versionScan{
		group: group, sequences: r, cursor: cursor, readsOnlyIndex: true,
		remainingBytes: maxBytes / ZeroRunTransferBytes * BlockSizeBytes,
	})
	return ListExtents(versions), next, isDone, err
}

// EstimateInsertionBytes returns by how much the versions of extents, one result of ScanExtents, would
// change the live bytes of a replica that retains only the states at the sorted pins. It omits the tail.
func (s *Store) EstimateInsertionBytes(group GroupID, extents []VersionExtent, pins []Sequence) (int64, error) {
	var blockCount int64
	for extentIndex, extent := range extents {
		// A block's versions are adjacent, newest first. So only an extent's first blocks can have a
		// newer version in extents, and only its last blocks an older one.
		for blocks := extent.Blocks; blocks.Start < blocks.End; {
			part := insertedPart{VersionExtent: extent, nextSequence: maxSequence}
			part.Blocks = blocks
			hasOlder := extentIndex+1 < len(extents) && extents[extentIndex+1].containsBlock(extent.Volume, blocks.End-1)
			if extentIndex > 0 && extents[extentIndex-1].containsBlock(extent.Volume, blocks.Start) {
				newer := extents[extentIndex-1]
				part.nextSequence, part.Blocks.End = newer.Sequence, min(blocks.End, newer.Blocks.End)
			} else if hasOlder && blocks.Start < extents[extentIndex+1].Blocks.Start {
				part.Blocks.End = extents[extentIndex+1].Blocks.Start
			}
			part.isOldest = !hasOlder || part.Blocks.End < blocks.End
			addedCount, err := s.countInsertedBlocks(group, part, pins)
			if err != nil {
				return 0, err
			}
			blockCount += addedCount
			blocks.Start = part.Blocks.End
		}
	}
	return blockCount * (BlockSizeBytes + indexVersionBytes), nil
}

func (e VersionExtent) containsBlock(volume VolumeID, block uint64) bool {
	return e.Volume == volume && e.Blocks.Start <= block && block < e.Blocks.End
}

// insertedPart is blocks that have the same other versions in an insertion.
type insertedPart struct {
	VersionExtent
	// nextSequence is that of the next newer version in the insertion, or maxSequence.
	nextSequence Sequence
	// Only the oldest version in the insertion counts the replica's versions that are freed.
	isOldest bool
}

// isRetained reports whether pins keep the version of sequence that nextSequence overwrites.
func isRetained(pins []Sequence, sequence, nextSequence Sequence) bool {
	return nextSequence == maxSequence || index.FindNextPin(pins, sequence) < nextSequence
}

// countInsertedBlocks returns the blocks of data that inserted adds, minus those that are freed in its range.
func (s *Store) countInsertedBlocks(group GroupID, inserted insertedPart, pins []Sequence) (count int64, err error) {
	if inserted.HasData {
		count = int64(inserted.Blocks.End - inserted.Blocks.Start)
	}
	walk := index.Walk{Blocks: inserted.Blocks}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			held := index.GetFirstExtent(versions)
			versions = versions[len(held):]
			count -= countDiscardedBlocks(held, inserted, pins)
		}
		return bounds.End
	}
	for walk.Blocks.Start < walk.Blocks.End && err == nil {
		walk.MaxLeafCount = denseStepLeafCount
		err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
			return view.reader.WalkTree(view.applied.findTree(inserted.Volume), &walk)
		})
	}
	return count, err
}

// countDiscardedBlocks counts the data of the extent held, and of inserted there, that their merge discards.
func countDiscardedBlocks(held []index.Version, inserted insertedPart, pins []Sequence) (count int64) {
	nextSequence, insertedNextSequence, isDuplicate := maxSequence, inserted.nextSequence, false
	for _, version := range held {
		switch {
		case version.Sequence > inserted.Sequence:
			insertedNextSequence = version.Sequence
		case version.Sequence == inserted.Sequence:
			isDuplicate = true
		default:
			nextSequence = min(nextSequence, inserted.Sequence)
		}
		if inserted.isOldest && version.HasData() && !isRetained(pins, version.Sequence, nextSequence) {
			count++
		}
		nextSequence = version.Sequence
	}
	if inserted.HasData && (isDuplicate || !isRetained(pins, inserted.Sequence, insertedNextSequence)) {
		count += int64(held[0].GetEnd() - held[0].Block)
	}
	return count
}

// FreeOverwrittenBlocks does one step toward exact live bytes. It is done once their error is below
// 1/256 of the usable bytes, or does not decrease.
func (s *Store) FreeOverwrittenBlocks() (isDone bool, err error) {
	err = s.runMaintenance(func() (err error) {
		pendingCount := s.index.GetCounts().PendingBlockCount
		if s.getPendingBytes() > s.getLimits().usableBytes/256 && s.canMergeBuffers() {
			err = s.index.MergePendingBlocks()
		}
		isDone = s.index.GetCounts().PendingBlockCount >= pendingCount
		return err
	})
	return isDone, err
}
