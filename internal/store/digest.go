package store

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// stepBlockCount and stepReadBlockCount bound the blocks with data in one step.
	stepBlockCount     = 8192
	stepReadBlockCount = 1024
)

// visibleBlock is a block with data at some sequence.
type visibleBlock struct {
	block uint64
	blockSource
}

// listVisibleBlocks returns, sorted, at most maxCount blocks of a volume that have data at the
// sequence at. They are all such blocks from blocks.start up to the returned end.
func (s *Store) listVisibleBlocks(view *replicaView, volume VolumeID, blocks blockRange, at Sequence, maxCount int) ([]visibleBlock, uint64, error) {
	if blocks.start >= blocks.end || containsVolume(view.deletedVolumes, volume) {
		return nil, blocks.end, nil
	}
	var visible []visibleBlock
	var zeroRuns []indexVersion
	t, limit := view.applied.findTree(volume), view.getIndexLimit(at)
	walk := leafWalk{
		blocks: blocks, maxLeafCount: stepLeafCount,
		includesNode: func(n *node, _ blockRange) bool { return n.dataCount > 0 },
		visitLeaf: func(versions []indexVersion, bounds blockRange) uint64 {
			for len(versions) > 0 && versions[0].block < bounds.end {
				extent := getFirstExtent(versions)
				versions = versions[len(extent):]
				if version := findVisibleVersion(extent, limit); version != nil && version.hasData() {
					if len(visible) == maxCount {
						return version.block
					}
					visible = append(visible, visibleBlock{version.block, version.getBlockSource()})
				}
			}
			return bounds.end
		},
	}
	if err := s.walkTree(t, &walk); err != nil {
		return nil, 0, err
	}
	blocks.end = walk.blocks.start
	if t != nil {
		zeroRuns = slices.DeleteFunc(slices.Clone(t.pendingZeroRuns), func(run indexVersion) bool { return run.sequence > limit })
	}
	for _, e := range view.tail[:countThrough(view.tail, at)] {
		layout := e.getLayout()
		if e.volume != volume || layout.start >= blocks.end || layout.end <= blocks.start {
			continue
		}
		if layout.zeroStart < layout.zeroEnd {
			zeroRuns = append(zeroRuns, makeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence))
		}
		for dataIndex := range int(layout.countDataBlocks()) {
			if block := layout.getBlock(dataIndex); block >= blocks.start && block < blocks.end {
				visible = append(visible, visibleBlock{block, e.getBlockSource(dataIndex)})
			}
		}
	}
	if visible = keepNewestBlocks(visible, zeroRuns); len(visible) > maxCount {
		return visible[:maxCount], visible[maxCount].block, nil
	}
	return visible, blocks.end, nil
}

// keepNewestBlocks sorts blocks, and removes those that another block or a zeroed run overwrites.
func keepNewestBlocks(blocks []visibleBlock, zeroRuns []indexVersion) []visibleBlock {
	slices.SortFunc(blocks, func(a, b visibleBlock) int {
		return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(b.sequence, a.sequence))
	})
	blocks = slices.CompactFunc(blocks, func(a, b visibleBlock) bool { return a.block == b.block })
	for _, run := range zeroRuns {
		index, _ := slices.BinarySearchFunc(blocks, run.block, func(a visibleBlock, block uint64) int { return cmp.Compare(a.block, block) })
		for ; index < len(blocks) && blocks[index].block < run.getEnd(); index++ {
			if blocks[index].sequence < run.sequence {
				blocks[index].blockSource = run.getBlockSource()
			}
		}
	}
	return slices.DeleteFunc(blocks, func(a visibleBlock) bool { return !a.hasData() })
}

// findDenseEnd returns the end of a prefix of blocks that all have data at the sequence at. It uses
// only the summaries of subtrees, so it crosses a fully written volume without reading its leaves.
func (s *Store) findDenseEnd(view *replicaView, volume VolumeID, blocks blockRange, at Sequence) (uint64, error) {
	t, limit := view.applied.findTree(volume), view.getIndexLimit(at)
	if t == nil || blocks.start == blocks.end || len(t.pendingZeroRuns) > 0 || containsVolume(view.deletedVolumes, volume) {
		return blocks.start, nil
	}
	walk := leafWalk{
		blocks: blocks, maxLeafCount: 1,
		includesNode: func(n *node, bounds blockRange) bool {
			return n.dataCount != bounds.end-bounds.start || n.shadowedCount > 0 || n.maxSequence > limit
		},
		visitLeaf: func(_ []indexVersion, bounds blockRange) uint64 { return bounds.start },
	}
	err := s.walkTree(t, &walk)
	end := walk.blocks.start
	for tail := view.tail[:countThrough(view.tail, at)]; len(tail) > 0 && end > blocks.start; tail = tail[1:] {
		if layout := tail[0].getLayout(); tail[0].volume == volume && layout.zeroStart < layout.zeroEnd && layout.zeroEnd > blocks.start {
			end = min(end, max(layout.zeroStart, blocks.start))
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
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		denseEnd, err := s.findDenseEnd(view, volume, blocks, at)
		if err != nil {
			return err
		}
		visible, end, err := s.listVisibleBlocks(view, volume, blockRange{denseEnd, blocks.end}, at, stepBlockCount)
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

// ComputeDigest hashes the next blocks of cursor.Volume that have data at the sequence at, which
// must be pinned or stay at or above the horizon. The sums of all steps add up to the same value
// on every replica. If readsData is true, it also reads the blocks and verifies their checksums.
func (s *Store) ComputeDigest(group GroupID, at Sequence, cursor Cursor, readsData bool) (digest Digest, err error) {
	maxCount := stepBlockCount
	if readsData {
		maxCount = stepReadBlockCount
	}
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, plan *readPlan) error {
		visible, end, err := s.listVisibleBlocks(view, cursor.Volume, blockRange{cursor.Block, maxBlockCount}, at, maxCount)
		digest = Digest{BlockCount: uint64(len(visible)), Next: Cursor{cursor.Volume, end}, IsDone: end == maxBlockCount}
		for _, found := range visible {
			digest.Sum += hashBlock(cursor.Volume, found.block, found.sequence, found.checksum)
			if readsData && found.data == nil {
				plan.addBlock(blockIdentity{group, cursor.Volume, found.block, found.sequence}, found.blockSource, len(plan.reads))
			}
		}
		plan.allocateBuffer(len(plan.reads))
		plan.queueBytes = scanQueueBytes
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	return digest, nil
}

// hashBlock chains the SplitMix64 finalizer. Nodes compare its sums, so it is part of the wire format.
func hashBlock(volume VolumeID, block uint64, sequence Sequence, checksum uint32) (hash uint64) {
	for _, value := range [...]uint64{uint64(volume)<<32 | uint64(checksum), block, uint64(sequence)} {
		hash += value + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}
