package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Each segment of frames has a bitmap of its live blocks. The bitmaps are not stored: the overwrites
// of one checkpoint interval change nearly all of them. After a restart, a walk of the index rebuilds
// them in the background, and also loads the inner nodes. Garbage collection waits for that walk, and
// writes use a reserve meanwhile. The functions of this file need maintenanceMutex.

// maxRebuildBatchCount bounds the batches of stepLeafCount leaves in one step of the rebuild.
const maxRebuildBatchCount = 16

// At least 1/reserveShareDivisor of what collection frees restores a used limits.restartBytes.
const reserveShareDivisor = 8

// The rebuild's budget is at least 1/minBudgetDivisor of limits.restartBytes. With less, the rebuild
// would cost each written block more than collection without bitmaps does.
const minBudgetDivisor = 4

// The bitmaps take at most 1/bitmapMemoryDivisor of Options.IndexMemoryBytes.
const bitmapMemoryDivisor = 2

// bitmapRebuild is the remainder of that walk: trees[0] from block on, and the other trees.
type bitmapRebuild struct {
	trees []*index.Tree
	block uint64
	// blocks is the array for those of one batch.
	blocks []log.BlockReference
	// visitedCount counts the blocks that the walk has found.
	visitedCount uint64
	// budgetBytes is the amount of log within which the walk should end.
	budgetBytes int64
	// creditBytes is the part of limits.restartBytes that collection need not keep free yet.
	creditBytes int64
	// deficitBytes is the last one in addRestartReserve, without the credit.
	deficitBytes int64
}

func (s *Store) isRebuildingBitmaps() bool { return len(s.applied.rebuild.trees) > 0 }

// addRestartReserve adds to deficitBytes the part of limits.restartBytes that is due. After a rebuild
// that part grows only as collection frees space, so it never stalls writers.
func (s *Store) addRestartReserve(deficitBytes int64) int64 {
	rebuild := &s.applied.rebuild
	deficitBytes += s.getLimits().restartBytes
	if !s.isRebuildingBitmaps() {
		rebuild.creditBytes -= max(rebuild.deficitBytes-deficitBytes, 0) / reserveShareDivisor
		rebuild.creditBytes = max(min(rebuild.creditBytes, deficitBytes-s.getLimits().maxDeficitBytes/2), 0)
	}
	rebuild.deficitBytes = deficitBytes
	return deficitBytes - rebuild.creditBytes
}

// setRebuildBudget follows recovery. The budget is what callers can write before collection must start,
// which is less than limits.restartBytes if an earlier restart has used some of that reserve.
func (s *Store) setRebuildBudget() {
	budgetBytes := max(-s.getCollectionDeficit(), s.limits.restartBytes/minBudgetDivisor)
	s.applied.rebuild.budgetBytes = min(budgetBytes, s.limits.restartBytes)
}

// isRebuildBehind reports whether writes have used a greater part of the budget than the walk
// has visited of the index.
func (s *Store) isRebuildBehind() bool {
	usedFraction := float64(s.counters.logBytes.Load()) / float64(s.applied.rebuild.budgetBytes)
	return float64(s.applied.rebuild.visitedCount) < usedFraction*float64(s.index.GetCounts().DataCount)
}

// createBitmap gives a segment a bitmap, unless it has one or the memory is used up.
func (s *Store) createBitmap(target *segment.Segment) {
	if target.LiveBlocks != nil {
		return
	}
	totalBytes := s.space.bitmapBytes.Load() + segment.ComputeBitmapBytes(s.options.SegmentBytes)
	if totalBytes <= s.options.IndexMemoryBytes/bitmapMemoryDivisor {
		target.LiveBlocks = segment.NewBitmap(s.options.SegmentBytes)
		s.setBitmapBytes(totalBytes)
	}
}

func (s *Store) deleteBitmap(target *segment.Segment) {
	if target.LiveBlocks != nil {
		target.LiveBlocks = nil
		s.setBitmapBytes(s.space.bitmapBytes.Load() - segment.ComputeBitmapBytes(s.options.SegmentBytes))
	}
}

// setBitmapBytes leaves the rest of the memory to the index.
func (s *Store) setBitmapBytes(totalBytes uint64) {
	s.space.bitmapBytes.Store(totalBytes)
	s.index.SetMemoryLimit(s.options.IndexMemoryBytes - totalBytes)
}

// startBitmapRebuild follows the loading of a checkpoint.
func (s *Store) startBitmapRebuild() {
	s.applied.rebuild = bitmapRebuild{trees: s.index.ListTrees(), creditBytes: s.limits.restartBytes}
	for _, open := range [...]*segment.Segment{s.applied.logEnd.Segment, s.applied.coldSegment} {
		if open != nil {
			s.createBitmap(open)
		}
	}
	for _, r := range s.listAppliedReplicas() {
		for _, e := range r.listEntries() {
			s.restoreLiveBlocks(e.blocks)
		}
	}
}

func (s *Store) restoreLiveBlocks(blocks []log.BlockReference) {
	var locations [segment.PrefetchBlockCount]segment.Location
	for chunk := range slices.Chunk(blocks, len(locations)) {
		for blockIndex, block := range chunk {
			locations[blockIndex] = block.Location
		}
		s.applied.prefetchSum += s.pool.PrefetchBitmaps(locations[:len(chunk)])
		for _, block := range chunk {
			target, err := s.pool.FindSegment(block.Location)
			if err != nil {
				panic(s.failStore(err))
			}
			s.createBitmap(target)
			if target.LiveBlocks != nil {
				target.LiveBlocks.SetLive(block.Location, block.Checksum, true)
			}
		}
	}
}

// rebuildBitmaps walks one batch of leaves, if any remain, and more to keep up with the writes.
func (s *Store) rebuildBitmaps() error {
	for range maxRebuildBatchCount {
		if err := s.rebuildFromNextLeaves(); err != nil || !s.isRebuildingBitmaps() || !s.isRebuildBehind() {
			return err
		}
	}
	return nil
}

func (s *Store) rebuildFromNextLeaves() error {
	rebuild := &s.applied.rebuild
	walk := makeLiveBlockWalk(func(version *index.Version) {
		rebuild.blocks = append(rebuild.blocks, version.GetReference())
	})
	for len(rebuild.trees) > 0 && walk.MaxLeafCount > 0 {
		if rebuild.block == maxBlockCount || rebuild.trees[0].IsDeleted() {
			rebuild.trees, rebuild.block = rebuild.trees[1:], 0
			continue
		}
		walk.Blocks.Start = rebuild.block
		if err := s.index.WalkTree(rebuild.trees[0], &walk); err != nil {
			return err
		}
		s.restoreLiveBlocks(rebuild.blocks)
		rebuild.visitedCount += uint64(len(rebuild.blocks))
		rebuild.block, rebuild.blocks = walk.Blocks.Start, rebuild.blocks[:0]
	}
	return nil
}

// makeLiveBlockWalk returns one step of a walk of all versions whose blocks count as live.
func makeLiveBlockWalk(visit func(*index.Version)) index.Walk {
	return index.Walk{
		Blocks: index.MakeRange(0, maxBlockCount), MaxLeafCount: stepLeafCount, IncludesGarbage: true,
		VisitLeaf: func(versions []index.Version, bounds index.Range) uint64 {
			for versionIndex := range versions {
				if version := &versions[versionIndex]; version.HasData() {
					visit(version)
				}
			}
			return bounds.End
		},
	}
}
