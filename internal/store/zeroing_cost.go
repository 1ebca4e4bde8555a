package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

const (
	// indexVersionBytes is what one version of a zeroed run counts for in a leaf.
	indexVersionBytes = 16
	// Zeroing a block that a pin retains may add this many versions without a charge. That happens
	// once for each block of data, so those versions stay below 1.2% of the data.
	unchargedVersionCount = 3
)

// HasData reports whether any of blocks has data at the sequence at, which is as in ReadBlocks.
func (s *Store) HasData(group GroupID, volume VolumeID, blocks BlockRange, at Sequence) (hasData bool, err error) {
	err = s.visitVisibleBlocks(group, volume, blocks, at, func(visibleBlock) bool {
		hasData = true
		return false
	})
	return hasData, err
}

// EstimateGrowthBytes returns by how much record would change the live bytes, if it followed the
// sequence at in a replica with pins. The result is negative if record frees space.
func (s *Store) EstimateGrowthBytes(group GroupID, record Record, pins []Sequence, at Sequence) (int64, error) {
	layout, lastPin := computeLayout(record.Kind, record.Offset, record.Length), Sequence(0)
	if len(pins) > 0 {
		lastPin = slices.Max(pins)
	}
	lastPin = max(lastPin, s.getLastBasePin(group))
	versionCount, err := s.countAddedVersions(group, record.Volume, record.GetZeroedBlocks(), lastPin)
	if err != nil {
		return 0, err
	}
	growthBytes := int64(layout.countDataBlocks() * BlockSizeBytes)
	err = s.visitVisibleBlocks(group, record.Volume, index.MakeRange(layout.start, layout.end), at, func(found visibleBlock) bool {
		if found.sequence > lastPin {
			growthBytes -= BlockSizeBytes
		} else {
			versionCount -= unchargedVersionCount
		}
		return true
	})
	// The run beside a replaced block is not bounded by the data, so it leaves the overshoot to overwrites.
	if layout.countDataBlocks() > 0 && growthBytes <= 0 && s.GetUsage().LiveBytes < s.GetUsableBytes() {
		versionCount -= unchargedVersionCount
	}
	return growthBytes + max(versionCount, 0)*indexVersionBytes, err
}

// countAddedVersions returns how many versions the index gains by zeroing blocks. An extent that a pin
// retains gains one, as does the gap after it, and is copied if an end of blocks divides it.
func (s *Store) countAddedVersions(group GroupID, volume VolumeID, blocks BlockRange, lastPin Sequence) (count int64, err error) {
	if blocks.Start == blocks.End {
		return 0, nil
	}
	walk, previousEnd := index.Walk{Blocks: blocks}, blocks.Start
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			oldest := &extent[len(extent)-1]
			if oldest.Sequence > lastPin {
				continue
			}
			count++
			if oldest.Block > previousEnd {
				count++
			}
			previousEnd = oldest.GetEnd()
			if !extent[0].HasData() && (oldest.Block == blocks.Start || previousEnd == blocks.End) {
				count += 2 * int64(len(extent))
			}
		}
		return bounds.End
	}
	for lastPin > 0 && walk.Blocks.Start < walk.Blocks.End && err == nil {
		walk.MaxLeafCount = denseStepLeafCount
		err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
			return view.reader.WalkTree(view.applied.findTree(volume), &walk)
		})
	}
	return count + 1, err
}

// visitVisibleBlocks calls visit with each of blocks that has data at the sequence at, until it returns false.
func (s *Store) visitVisibleBlocks(group GroupID, volume VolumeID, blocks BlockRange, at Sequence, visit func(visibleBlock) bool) error {
	for blocks.Start < blocks.End {
		var visible []visibleBlock
		query := visibleQuery{volume: volume, blocks: blocks, at: at, maxCount: stepBlockCount}
		err := s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) (err error) {
			visible, blocks.Start, err = listVisibleBlocks(view, query)
			return err
		})
		if err != nil || slices.ContainsFunc(visible, func(found visibleBlock) bool { return !visit(found) }) {
			return err
		}
	}
	return nil
}
