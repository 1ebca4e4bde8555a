package index

import "github.com/epochvol/epochvol/internal/store/log"

// partialPin is a pin that retains no data below endBlock. It still retains zeroed runs there.
// It is not stored, so the pin retains whatever remains after a restart.
type partialPin struct {
	sequence log.Sequence
	endBlock uint64
}

// GetPartialPin returns the sequence of the last ReleasePinBelow, or 0.
func (t *Tree) GetPartialPin() log.Sequence { return t.partialPin.sequence }

// ClearPartialPin ends the effect of ReleasePinBelow. The caller holds the mutex.
func (t *Tree) ClearPartialPin() { t.partialPin = partialPin{} }

// ReleasePinBelow lets merges discard the data below endBlock that only pin retains, and sweeps the
// blocks that this adds. A tree has one such pin at a time. The caller holds the mutex.
func (x *Index) ReleasePinBelow(t *Tree, pin log.Sequence, endBlock uint64) {
	var startBlock uint64
	if t.partialPin.sequence == pin {
		startBlock = t.partialPin.endBlock
	}
	t.partialPin = partialPin{pin, endBlock}
	switch {
	case startBlock >= endBlock:
	case !t.needsSweep:
		t.needsSweep, t.sweepBlock, t.sweepEndBlock = true, startBlock, endBlock
		x.queueTree(t)
	default:
		t.sweepBlock, t.sweepEndBlock = min(t.sweepBlock, startBlock), 0
	}
}

// isReleased reports whether the version at index of an extent, which a pin retains, is data that
// only e.partialPin does.
func (e *editor) isReleased(extent []Version, index int) bool {
	version, partial := &extent[index], e.partialPin
	if index == 0 || version.Block >= partial.endBlock || !version.HasData() {
		return false
	}
	return FindNextPin(e.pins, version.Sequence) == partial.sequence &&
		FindNextPin(e.pins, partial.sequence+1) >= extent[index-1].Sequence
}
