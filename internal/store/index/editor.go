package index

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
)

// editor combines versions and updates. It discards the versions that no pin retains, and joins
// adjacent zeroed extents that have the same sequences.
type editor struct {
	pins []log.Sequence
	// partialPin applies only to the extents of leaves.
	partialPin partialPin
	// discarded accumulates the discarded versions with data.
	discarded []Version
	// unmatched accumulates the relocations whose version was not among the input.
	unmatched []update

	output, extent []Version
	// lastExtentIndex is where the last extent of output starts.
	lastExtentIndex int
}

func (e *editor) resetEditor(pins []log.Sequence) {
	e.pins, e.partialPin, e.discarded, e.unmatched = pins, partialPin{}, e.discarded[:0], e.unmatched[:0]
}

func (e *editor) discardVersion(version *Version) {
	if version.HasData() {
		e.discarded = append(e.discarded, *version)
	}
}

// emitExtent outputs the part in [start, end) of the retained versions of extent.
func (e *editor) emitExtent(extent []Version, start, end uint64) {
	if start >= end || len(extent) == 0 {
		return
	}
	firstIndex := len(e.output)
	for index := range extent {
		if isRetained(extent, index, e.pins) && !e.isReleased(extent, index) {
			e.output = append(e.output, extent[index].clipVersion(Range{start, end}))
		} else {
			e.discardVersion(&extent[index])
		}
	}
	previous := e.output[min(e.lastExtentIndex, firstIndex):firstIndex]
	isContinuation := slices.EqualFunc(previous, e.output[firstIndex:], func(a, b Version) bool {
		return !a.HasData() && !b.HasData() && a.Sequence == b.Sequence && a.GetEnd() == b.Block
	})
	if !isContinuation {
		e.lastExtentIndex = firstIndex
		return
	}
	for index := range previous {
		previous[index].address += end - start
	}
	e.output = e.output[:firstIndex]
}

// copyVersions outputs versions unchanged. The next extent does not join them.
func (e *editor) copyVersions(versions []Version) {
	e.output = append(e.output, versions...)
	e.lastExtentIndex = len(e.output)
}

// sortExtent keeps the earlier of two versions with one sequence first.
func (e *editor) sortExtent() { slices.SortStableFunc(e.extent, compareNewestFirst) }

func compareNewestFirst(a, b Version) int { return cmp.Compare(b.Sequence, a.Sequence) }

// applyGroup applies the updates of one block to e.extent.
func (e *editor) applyGroup(group []update) {
	for _, next := range group {
		address := convertToAddress(next.getSlot())
		if !next.isRelocation() {
			written := Version{next.getBlock(), next.sequence, address, uint32(next.getOperand())}
			e.extent = append(e.extent, written)
			continue
		}
		index := slices.IndexFunc(e.extent, func(version Version) bool {
			return version.MatchesSequence(next.sequence) && version.address == convertToAddress(next.getOperand())
		})
		switch {
		case index < 0:
			e.unmatched = append(e.unmatched, next)
		case address == uint64(DiscardLocation):
			e.extent = slices.Delete(e.extent, index, index+1)
		default:
			e.extent[index].address = address
		}
	}
	e.sortExtent()
}

// compactUpdates combines the updates of each block in place.
func (e *editor) compactUpdates(updates []update, discardsVersions bool) []update {
	output := updates[:0]
	for len(updates) > 0 {
		group := getFirstGroup(updates)
		updates = updates[len(group):]
		if len(group) == 1 {
			output = append(output, group[0])
			continue
		}
		e.extent, e.unmatched = e.extent[:0], e.unmatched[:0]
		e.applyGroup(group)
		output = append(output, e.unmatched...)
		for index := range e.extent {
			if !discardsVersions || isRetained(e.extent, index, e.pins) {
				output = append(output, makeWrite(&e.extent[index]))
			} else {
				e.discardVersion(&e.extent[index])
			}
		}
	}
	return output
}

// applyBuffer applies the part of changes in bounds to versions, whose array it takes over.
func (e *editor) applyBuffer(versions []Version, changes *buffer, bounds Range) []Version {
	selected := changes.selectRange(bounds)
	if len(selected.updates) > 0 {
		versions = e.applyUpdates(versions, selected.updates)
	}
	for index := range selected.zeroRuns {
		versions = e.insertZeroRun(versions, selected.zeroRuns[index].clipVersion(bounds))
	}
	return versions
}

func (e *editor) applyUpdates(versions []Version, updates []update) []Version {
	e.output = e.output[:0]
	remaining := versions
	for len(updates) > 0 {
		group, block := getFirstGroup(updates), updates[0].getBlock()
		updates = updates[len(group):]
		unchangedCount := searchVersions(remaining, block)
		e.copyVersions(remaining[:unchangedCount])
		remaining = e.takeBlock(remaining[unchangedCount:], block)
		e.applyGroup(group)
		e.emitExtent(e.extent, block, block+1)
	}
	e.copyVersions(remaining)
	versions, e.output = e.output, versions
	return versions
}

// takeBlock moves the versions of block to e.extent, outputs what precedes them, and returns what
// follows them. The first extent of versions must end after block.
func (e *editor) takeBlock(versions []Version, block uint64) []Version {
	e.extent = e.extent[:0]
	if len(versions) == 0 || versions[0].Block > block {
		return versions
	}
	extent := GetFirstExtent(versions)
	e.emitExtent(extent, extent[0].Block, block)
	e.extent = append(e.extent, extent...)
	if extent[0].GetEnd() == block+1 {
		return versions[len(extent):]
	}
	for index := range extent {
		extent[index] = extent[index].clipVersion(Range{block + 1, MaxBlockCount})
	}
	return versions
}

// insertZeroRun adds run to versions, whose array it reuses.
func (e *editor) insertZeroRun(versions []Version, run Version) []Version {
	e.output = e.output[:0]
	runExtent := []Version{run}
	block, runEnd := run.Block, run.GetEnd()
	startIndex, endIndex := findOverlap(versions, Range{block, runEnd})
	for remaining := versions[startIndex:endIndex]; len(remaining) > 0; {
		extent := GetFirstExtent(remaining)
		remaining = remaining[len(extent):]
		start, end := extent[0].Block, extent[0].GetEnd()
		e.emitExtent(extent, start, block)
		e.emitExtent(runExtent, block, start)
		e.extent = append(append(e.extent[:0], extent...), run)
		e.sortExtent()
		e.emitExtent(e.extent, max(start, block), min(end, runEnd))
		block = min(end, runEnd)
		e.emitExtent(extent, block, end)
	}
	e.emitExtent(runExtent, block, runEnd)
	return slices.Replace(versions, startIndex, endIndex, e.output...)
}

// sequenceRange is the sequences (start, end].
type sequenceRange struct{ start, end log.Sequence }

var allSequences = sequenceRange{0, MaxSequence}

// pruneVersions discards the versions outside kept too. It takes over the array of versions.
func (e *editor) pruneVersions(versions []Version, kept sequenceRange) []Version {
	e.output = e.output[:0]
	for remaining := versions; len(remaining) > 0; {
		extent := GetFirstExtent(remaining)
		remaining = remaining[len(extent):]
		for ; len(extent) > 0 && extent[0].Sequence > kept.end; extent = extent[1:] {
			e.discardVersion(&extent[0])
		}
		for len(extent) > 0 && extent[len(extent)-1].Sequence <= kept.start {
			e.discardVersion(&extent[len(extent)-1])
			extent = extent[:len(extent)-1]
		}
		if len(extent) == 1 && extent[0].HasData() && !e.partialPin.IsTreeDetached {
			e.output = append(e.output, extent[0])
			e.lastExtentIndex = len(e.output)
		} else if len(extent) > 0 {
			e.emitExtent(extent, extent[0].Block, extent[0].GetEnd())
		}
	}
	versions, e.output = e.output, versions
	return versions
}
