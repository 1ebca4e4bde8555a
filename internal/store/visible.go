package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/epochvol/epochvol/internal/store/index"
)

// visibleBlock is a block with data at some sequence.
type visibleBlock struct {
	block uint64
	blockSource
}

// visibleQuery selects at most maxCount of the blocks of a volume that have data at the sequence at.
type visibleQuery struct {
	volume   VolumeID
	blocks   index.Range
	at       Sequence
	maxCount int
	// visitSummary, unless it is nil, gets the VisibleCount and the Digest instead of the blocks of each
	// subtree or leaf that the tail does not change. maxCount must then be unlimited.
	visitSummary func(index.Summary)
}

// listVisibleBlocks returns, sorted, all the selected blocks from q.blocks.Start up to the returned end.
func listVisibleBlocks(view *replicaView, q visibleQuery) ([]visibleBlock, uint64, error) {
	if q.blocks.Start >= q.blocks.End || containsVolume(view.deletedVolumes, q.volume) {
		return nil, q.blocks.End, nil
	}
	if layers := view.listLayers(q.volume, q.at); len(layers) > 0 {
		return listBlocksWithBase(view, q, layers)
	}
	return listOwnBlocks(view, q)
}

// listOwnBlocks is listVisibleBlocks without the base.
func listOwnBlocks(view *replicaView, q visibleQuery) ([]visibleBlock, uint64, error) {
	var tail []*entry
	for _, e := range view.tail[:countThrough(view.tail, q.at)] {
		if layout := e.getLayout(); e.volume == q.volume && layout.start < q.blocks.End && layout.end > q.blocks.Start {
			tail = append(tail, e)
		}
	}
	visible, end, err := listIndexedBlocks(view, q, tail)
	if err != nil {
		return nil, 0, err
	}
	var zeroRuns []index.Version
	for _, e := range tail {
		layout := e.getLayout()
		if layout.start >= end {
			continue
		}
		if layout.zeroStart < layout.zeroEnd {
			zeroRuns = append(zeroRuns, index.MakeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence))
		}
		for dataIndex := range int(layout.countDataBlocks()) {
			if block := layout.getBlock(dataIndex); block >= q.blocks.Start && block < end {
				visible = append(visible, visibleBlock{block, e.getBlockSource(dataIndex)})
			}
		}
	}
	if visible = keepNewestBlocks(visible, zeroRuns); len(visible) > q.maxCount {
		return visible[:q.maxCount], visible[q.maxCount].block, nil
	}
	return visible, end, nil
}

// listIndexedBlocks is listVisibleBlocks for the index alone. It summarizes no subtree that tail changes.
func listIndexedBlocks(view *replicaView, q visibleQuery, tail []*entry) (visible []visibleBlock, end uint64, err error) {
	limit := view.getIndexLimit(q.at)
	var changedRanges []index.Range
	if q.visitSummary != nil {
		changedRanges = listChangedRanges(tail)
	}
	walk := index.Walk{Blocks: q.blocks, MaxLeafCount: denseStepLeafCount, VisitSkipped: q.visitSummary}
	walk.IncludesSubtree = func(summary index.Summary, bounds index.Range) bool {
		isCurrent := isSummaryCurrent(summary, limit)
		isWhole := bounds.Start >= q.blocks.Start && bounds.End <= q.blocks.End
		isSummarized := q.visitSummary != nil && isCurrent && isWhole && !overlapsAny(changedRanges, bounds)
		return summary.DataCount > 0 && !isSummarized
	}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		isSummarized, summary := q.visitSummary != nil && !overlapsAny(changedRanges, bounds), index.Summary{}
		for len(versions) > 0 {
			extent := index.GetFirstExtent(versions)
			versions = versions[len(extent):]
			switch version := findVisibleVersion(extent, limit); {
			case version == nil || !version.HasData():
			case isSummarized:
				summary.VisibleCount++
				summary.Digest += index.HashBlock(q.volume, version.Block, version.Sequence, version.GetReference().Checksum)
			case len(visible) == q.maxCount:
				return version.Block
			default:
				visible = append(visible, visibleBlock{version.Block, getVersionSource(version)})
			}
		}
		if isSummarized {
			q.visitSummary(summary)
		}
		return bounds.End
	}
	err = view.reader.WalkTree(view.applied.findTree(q.volume), &walk)
	return visible, walk.Blocks.Start, err
}

// isSummaryCurrent reports whether summary describes the versions that are visible at limit.
func isSummaryCurrent(summary index.Summary, limit Sequence) bool {
	return !summary.IsStale && summary.PendingBlockCount == 0 && summary.MaxSequence <= limit
}

// listChangedRanges returns the blocks that entries change, with both starts and ends in order.
func listChangedRanges(entries []*entry) []index.Range {
	ranges := make([]index.Range, 0, len(entries))
	for _, e := range entries {
		layout := e.getLayout()
		ranges = append(ranges, index.MakeRange(layout.start, layout.end))
	}
	slices.SortFunc(ranges, func(a, b index.Range) int { return cmp.Compare(a.Start, b.Start) })
	for next := 1; next < len(ranges); next++ {
		ranges[next].End = max(ranges[next].End, ranges[next-1].End)
	}
	return ranges
}

func overlapsAny(ranges []index.Range, bounds index.Range) bool {
	first := sort.Search(len(ranges), func(rangeIndex int) bool { return ranges[rangeIndex].End > bounds.Start })
	return first < len(ranges) && ranges[first].Start < bounds.End
}

// keepNewestBlocks sorts blocks, and removes those that another block or a zeroed run overwrites.
func keepNewestBlocks(blocks []visibleBlock, zeroRuns []index.Version) []visibleBlock {
	slices.SortFunc(blocks, func(a, b visibleBlock) int {
		return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(b.sequence, a.sequence))
	})
	blocks = slices.CompactFunc(blocks, func(a, b visibleBlock) bool { return a.block == b.block })
	for _, run := range zeroRuns {
		index, _ := slices.BinarySearchFunc(blocks, run.Block, func(a visibleBlock, block uint64) int { return cmp.Compare(a.block, block) })
		for ; index < len(blocks) && blocks[index].block < run.GetEnd(); index++ {
			if blocks[index].sequence < run.Sequence {
				blocks[index].blockSource = getVersionSource(&run)
			}
		}
	}
	return slices.DeleteFunc(blocks, func(a visibleBlock) bool { return !a.hasData() })
}
