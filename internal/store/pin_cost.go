package store

import "github.com/epochvol/epochvol/internal/store/index"

// maxPinCostStepCount bounds the steps of EstimatePinnedBytes in one volume.
const maxPinCostStepCount = 8

// EstimatePinnedBytes returns the data of volume that pin retains, and none of the sorted otherPins.
// It reads a bounded number of the leaves that have changed since pin, and counts every shadowed version of the rest.
func (s *Store) EstimatePinnedBytes(group GroupID, volume VolumeID, pin Sequence, otherPins []Sequence) (uint64, error) {
	var pinnedCount, visitedCount, shadowedCount uint64
	walk := index.Walk{Blocks: index.MakeRange(0, maxBlockCount)}
	walk.IncludesSubtree = func(summary index.Summary, _ index.Range) bool {
		return summary.MaxSequence > pin && summary.ShadowedCount+summary.PendingBlockCount > 0
	}
	walk.VisitSkipped = func(summary index.Summary) { visitedCount += summary.ShadowedCount }
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for versionIndex := 1; versionIndex < len(versions); versionIndex++ {
			version, next := &versions[versionIndex], &versions[versionIndex-1]
			if version.Block != next.Block {
				continue
			}
			visitedCount++
			isPinned := version.HasData() && version.Sequence <= pin && pin < next.Sequence
			if isPinned && !isRetained(otherPins, version.Sequence, next.Sequence) {
				pinnedCount++
			}
		}
		return bounds.End
	}
	for range maxPinCostStepCount {
		walk.MaxLeafCount = stepLeafCount
		err := s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
			tree := view.applied.findTree(volume)
			if tree != nil {
				shadowedCount = tree.GetSummary().ShadowedCount
			}
			return view.reader.WalkTree(tree, &walk)
		})
		if err != nil || walk.Blocks.Start == walk.Blocks.End {
			return pinnedCount * BlockSizeBytes, err
		}
	}
	return (pinnedCount + shadowedCount - min(shadowedCount, visitedCount)) * BlockSizeBytes, nil
}
