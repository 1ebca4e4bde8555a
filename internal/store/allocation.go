package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/index"
)

// findDenseEnd returns the end of a prefix of blocks that all have data at the sequence at. It uses
// only the summaries of subtrees, so it crosses a fully written volume without reading its leaves.
func findDenseEnd(view *replicaView, volume VolumeID, blocks index.Range, at Sequence) (uint64, error) {
	t, limit := view.applied.findTree(volume), view.getIndexLimit(at)
	if t == nil || containsVolume(view.deletedVolumes, volume) {
		return blocks.Start, nil
	}
	walk := index.Walk{
		Blocks: blocks, MaxLeafCount: 1, After: maxSequence,
		IncludesSubtree: func(summary index.Summary, bounds index.Range) bool {
			mayLackData := summary.HasPendingZeroRun || summary.IsStale || summary.MaxSequence > limit
			return summary.VisibleCount != bounds.End-bounds.Start || mayLackData
		},
		VisitLeaf: func(_ []index.Version, bounds index.Range) uint64 { return bounds.Start },
	}
	err := view.reader.WalkTree(t, &walk)
	end := walk.Blocks.Start
	for tail := view.tail[:countThrough(view.tail, at)]; len(tail) > 0 && end > blocks.Start; tail = tail[1:] {
		if layout := tail[0].getLayout(); tail[0].volume == volume && layout.zeroStart < layout.zeroEnd && layout.zeroEnd > blocks.Start {
			end = min(end, max(layout.zeroStart, blocks.Start))
		}
	}
	return end, err
}

// GetAllocation returns alternating runs that start at block. To bound its work it can cover
// fewer than blockCount blocks, but it covers at least one. at is as in ReadBlocks.
func (s *Store) GetAllocation(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) (runs []AllocationRun, err error) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil {
		return nil, fmt.Errorf("get allocation: %w", err)
	}
	extendRuns := func(end uint64, hasData bool) {
		if end == block {
			return
		}
		if len(runs) == 0 || runs[len(runs)-1].HasData != hasData {
			runs = append(runs, AllocationRun{HasData: hasData})
		}
		runs[len(runs)-1].BlockCount += end - block
		block = end
	}
	err = s.readReplica(group, requireState(at), func(view *replicaView, _ *readPlan) error {
		denseEnd, err := findDenseEnd(view, volume, blocks, at)
		if err != nil {
			return err
		}
		visible, end, err := listVisibleBlocks(view, visibleQuery{
			volume: volume, blocks: index.MakeRange(denseEnd, blocks.End), at: at, maxCount: stepBlockCount,
		})
		if err != nil {
			return err
		}
		extendRuns(denseEnd, true)
		for _, found := range visible {
			extendRuns(found.block, false)
			extendRuns(found.block+1, true)
		}
		extendRuns(end, false)
		return nil
	})
	return runs, err
}
