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
