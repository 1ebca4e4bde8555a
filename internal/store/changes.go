package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/index"
)

// maxChangedRangeCount bounds one result of GetChanges.
const maxChangedRangeCount = 1024

// BlockRange is the blocks [Start, End).
type BlockRange = index.Range

// GetChanges returns, sorted, the blocks that were written or zeroed in span. It covers the blocks
// before end, which may be fewer than blockCount but at least one. span.End is like at in ReadBlocks.
// span.Start needs no pin. It reads only the leaves that hold a version above span.Start, and no data.
func (s *Store) GetChanges(
	group GroupID, volume VolumeID, block, blockCount uint64, span Range,
) (changed []BlockRange, end uint64, err error) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil {
		return nil, 0, fmt.Errorf("get changes: %w", err)
	}
	var versions []index.Version
	err = s.readReplica(group, requireState(span.End), func(view *replicaView, _ *readPlan) error {
		versions, end, err = listChanges(view, span, volume, blocks)
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	for _, version := range versions {
		switch lastIndex := len(changed) - 1; {
		case lastIndex >= 0 && changed[lastIndex].End == version.Block:
			changed[lastIndex].End = version.GetEnd()
		case len(changed) == maxChangedRangeCount:
			return changed, version.Block, nil
		default:
			changed = append(changed, index.MakeRange(version.Block, version.GetEnd()))
		}
	}
	return changed, end, nil
}

// listChanges returns the versions above span.Start that are visible at span.End, for the blocks from
// blocks.Start up to the returned end.
func listChanges(view *replicaView, span Range, volume VolumeID, blocks index.Range) (changes []index.Version, end uint64, err error) {
	if containsVolume(view.deletedVolumes, volume) {
		return nil, maxBlockCount, nil
	}
	limit := view.getIndexLimit(span.End)
	walk := index.Walk{Blocks: blocks, MaxLeafCount: stepLeafCount, After: span.Start}
	walk.SkipsUnchanged = true
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			if version := findVisibleVersion(extent, limit); version != nil && version.Sequence > span.Start {
				changes = append(changes, *version)
			}
		}
		return bounds.End
	}
	if err := view.reader.WalkTree(view.applied.findTree(volume), &walk); err != nil {
		return nil, 0, err
	}
	end = walk.Blocks.Start
	var tailVersions []index.Version
	for _, e := range view.tail[:countThrough(view.tail, span.End)] {
		layout := e.getLayout()
		if e.volume != volume || e.sequence <= span.Start || layout.start >= end || layout.end <= blocks.Start {
			continue
		}
		if layout.zeroStart < layout.zeroEnd {
			tailVersions = append(tailVersions, index.MakeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence))
		}
		for dataIndex := range int(layout.countDataBlocks()) {
			reference := e.getBlockSource(dataIndex).BlockReference
			tailVersions = append(tailVersions, index.MakeVersion(layout.getBlock(dataIndex), e.sequence, reference))
		}
	}
	return index.OverlayVersions(changes, tailVersions, index.MakeRange(blocks.Start, end)), end, nil
}
