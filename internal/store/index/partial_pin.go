package index

import (
	"sort"

	"github.com/epochvol/epochvol/internal/store/log"
)

// ReleasedPin identifies a pin of which only a part is still needed.
type ReleasedPin struct {
	Sequence log.Sequence
	// IsTreeDetached means that the tree is read only at its pins, so they alone retain its newest versions.
	IsTreeDetached bool
}

// partialPin is a pin that retains no data below endBlock or in the sorted ranges. It still retains
// zeroed runs there. It is not stored, so the pin retains whatever remains after a restart.
type partialPin struct {
	ReleasedPin
	endBlock uint64
	ranges   []Range
}

// GetPartialPin returns the sequence of the last ReleasePinBelow or ReleasePinRanges, or 0.
func (t *Tree) GetPartialPin() log.Sequence { return t.partialPin.Sequence }

// ClearPartialPin ends the effect of ReleasePinBelow and ReleasePinRanges. The caller holds the mutex.
func (t *Tree) ClearPartialPin() { t.partialPin = partialPin{} }

// ReleasePinBelow lets merges discard the data below endBlock that only pin retains, and sweeps the
// blocks that this adds. A tree has one such pin at a time. The caller holds the mutex.
func (x *Index) ReleasePinBelow(t *Tree, pin ReleasedPin, endBlock uint64) {
	var startBlock uint64
	if t.partialPin.ReleasedPin == pin {
		startBlock = t.partialPin.endBlock
	}
	t.partialPin = partialPin{ReleasedPin: pin, endBlock: endBlock}
	x.startRangeSweep(t, startBlock, endBlock)
}

// ReleasePinRanges is ReleasePinBelow for ranges, which are sorted and not empty. They replace those
// of the last call.
func (x *Index) ReleasePinRanges(t *Tree, pin ReleasedPin, ranges []Range) {
	if t.partialPin.ReleasedPin != pin {
		t.partialPin = partialPin{ReleasedPin: pin}
	}
	t.partialPin.ranges = ranges
	x.startRangeSweep(t, ranges[0].Start, ranges[len(ranges)-1].End)
}

// FindReleasableData reports whether ReleasePinRanges would free data below the returned end. It
// visits at most maxLeafCount leaves, and only the writer may call it.
func (x *Index) FindReleasableData(
	t *Tree, pin ReleasedPin, ranges []Range, maxLeafCount int,
) (isFound bool, end uint64, err error) {
	e := editor{pins: t.getPins(), partialPin: partialPin{ReleasedPin: pin, ranges: ranges}}
	walk := Walk{Blocks: Range{ranges[0].Start, ranges[len(ranges)-1].End}, MaxLeafCount: maxLeafCount}
	walk.VisitLeaf = func(versions []Version, bounds Range) uint64 {
		for len(versions) > 0 && !isFound {
			extent := GetFirstExtent(versions)
			versions = versions[len(extent):]
			for index := range extent {
				isFound = isFound || e.isReleased(extent, index)
			}
		}
		return bounds.End
	}
	err = x.WalkTree(t, &walk)
	return isFound, walk.Blocks.Start, err
}

func (x *Index) startRangeSweep(t *Tree, startBlock, endBlock uint64) {
	switch {
	case startBlock >= endBlock:
	case !t.needsSweep:
		t.needsSweep, t.sweepBlock, t.sweepEndBlock = true, startBlock, endBlock
		x.queueTree(t)
	default:
		t.sweepBlock, t.sweepEndBlock = min(t.sweepBlock, startBlock), 0
	}
}

func (p *partialPin) containsBlock(block uint64) bool {
	if block < p.endBlock {
		return true
	}
	index := sort.Search(len(p.ranges), func(index int) bool { return p.ranges[index].End > block })
	return index < len(p.ranges) && p.ranges[index].Start <= block
}

// isReleased reports whether the version at index of an extent, which is otherwise retained, is data
// that no pin except e.partialPin sees.
func (e *editor) isReleased(extent []Version, index int) bool {
	version, partial := &extent[index], &e.partialPin
	if index == 0 && !partial.IsTreeDetached || !version.HasData() || !partial.containsBlock(version.Block) {
		return false
	}
	nextSequence := MaxSequence
	if index > 0 {
		nextSequence = extent[index-1].Sequence
	}
	otherPin := FindNextPin(e.pins, version.Sequence)
	if otherPin == partial.Sequence {
		otherPin = FindNextPin(e.pins, otherPin+1)
	}
	return otherPin >= nextSequence
}
