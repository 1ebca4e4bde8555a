package store

import (
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Each segment of frames has a bitmap of its live blocks. The bitmaps are not stored: the overwrites
// of one checkpoint interval change nearly all of them. After a restart, a walk of the index rebuilds
// them in the background, and also loads the inner nodes. The functions of this file need
// maintenanceMutex.

// The bitmaps take at most 1/bitmapMemoryDivisor of Options.IndexMemoryBytes.
const bitmapMemoryDivisor = 2

// bitmapRebuild is the remainder of that walk: trees[0] from block on, and the other trees.
type bitmapRebuild struct {
	trees []*index.Tree
	block uint64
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
	s.applied.rebuild = bitmapRebuild{trees: s.index.ListTrees()}
	for _, open := range [...]*segment.Segment{s.applied.logEnd.Segment, s.applied.coldSegment} {
		if open != nil {
			s.createBitmap(open)
		}
	}
	for _, r := range s.listAppliedReplicas() {
		for _, e := range r.listEntries() {
			for _, block := range e.blocks {
				s.restoreLiveBlock(block)
			}
		}
	}
}

func (s *Store) restoreLiveBlock(block log.BlockReference) {
	target := s.addLiveBytes(block.Location, 0)
	s.createBitmap(target)
	if target.LiveBlocks != nil {
		target.LiveBlocks.SetLive(block.Location, block.Checksum, true)
	}
}

// rebuildBitmaps walks the next stepLeafCount leaves, if any remain.
func (s *Store) rebuildBitmaps() error {
	rebuild := &s.applied.rebuild
	walk := makeLiveBlockWalk(func(version *index.Version) { s.restoreLiveBlock(version.GetReference()) })
	for len(rebuild.trees) > 0 && walk.MaxLeafCount > 0 {
		if rebuild.block == maxBlockCount || rebuild.trees[0].IsDeleted() {
			rebuild.trees, rebuild.block = rebuild.trees[1:], 0
			continue
		}
		walk.Blocks.Start = rebuild.block
		if err := s.index.WalkTree(rebuild.trees[0], &walk); err != nil {
			return err
		}
		rebuild.block = walk.Blocks.Start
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
