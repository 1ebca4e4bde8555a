package store

import (
	"math"
	"slices"
	"sort"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	zeroRunFlag = 1 << 63
	maxSequence = Sequence(math.MaxUint64)
	// leafSpareCount is how much a leaf grows by at a time; doubling would waste a third of the cache.
	leafSpareCount = 8
)

// indexVersion is one block of data, or a zeroed run of blocks.
//
// A leaf is a sorted list of disjoint extents. An extent is the adjacent versions that have the
// same blocks, newest first. An extent of several blocks therefore holds only zeroed runs.
type indexVersion struct {
	block    uint64
	sequence Sequence
	// address is the data's location, or zeroRunFlag plus the number of blocks.
	address  uint64
	checksum uint32
}

func makeZeroRun(start, end uint64, sequence Sequence) indexVersion {
	return indexVersion{block: start, sequence: sequence, address: zeroRunFlag | (end - start)}
}

func (v *indexVersion) hasData() bool { return v.address&zeroRunFlag == 0 }

func (v *indexVersion) getEnd() uint64 {
	if v.hasData() {
		return v.block + 1
	}
	return v.block + v.address&^zeroRunFlag
}

func (v *indexVersion) getReference() log.BlockReference {
	return log.BlockReference{Location: segment.Location(v.address), Checksum: v.checksum}
}

// clipVersion returns the part of v in [start, end), which must be within v.
func (v *indexVersion) clipVersion(start, end uint64) indexVersion {
	if v.hasData() {
		return *v
	}
	return makeZeroRun(start, end, v.sequence)
}

// searchVersions returns the index of the first extent that ends after block.
func searchVersions(versions []indexVersion, block uint64) int {
	return sort.Search(len(versions), func(index int) bool { return versions[index].getEnd() > block })
}

// getFirstExtent returns the extent that versions, which is not empty, starts with.
func getFirstExtent(versions []indexVersion) []indexVersion {
	count := 1
	for count < len(versions) && versions[count].block == versions[0].block {
		count++
	}
	return versions[:count]
}

// findNextPin returns the lowest pin at or above sequence, or maxSequence.
func findNextPin(pins []Sequence, sequence Sequence) Sequence {
	if index, _ := slices.BinarySearch(pins, sequence); index < len(pins) {
		return pins[index]
	}
	return maxSequence
}

// isRetained reports whether the version at index of an extent is the newest, or a pin sees it.
func isRetained(extent []indexVersion, index int, pins []Sequence) bool {
	return index == 0 || findNextPin(pins, extent[index].sequence) < extent[index-1].sequence
}

// leafEditor rewrites parts of leaves. It discards the versions that no pin retains, and merges
// adjacent zeroed extents that have the same sequences.
type leafEditor struct {
	output, extent []indexVersion
	// lastExtentIndex is where the last extent of output starts.
	lastExtentIndex int
	// discardedLocations accumulates the data that the edits discarded.
	discardedLocations []segment.Location
}

func (e *leafEditor) discardVersion(version *indexVersion) {
	if version.hasData() {
		e.discardedLocations = append(e.discardedLocations, segment.Location(version.address))
	}
}

// emitExtent outputs the part in [start, end) of the retained versions of extent.
func (e *leafEditor) emitExtent(extent []indexVersion, start, end uint64, pins []Sequence) {
	if start >= end || len(extent) == 0 {
		return
	}
	firstIndex := len(e.output)
	for index := range extent {
		if isRetained(extent, index, pins) {
			e.output = append(e.output, extent[index].clipVersion(start, end))
		} else {
			e.discardVersion(&extent[index])
		}
	}
	previous := e.output[min(e.lastExtentIndex, firstIndex):firstIndex]
	isContinuation := slices.EqualFunc(previous, e.output[firstIndex:], func(a, b indexVersion) bool {
		return !a.hasData() && !b.hasData() && a.sequence == b.sequence && a.getEnd() == b.block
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

// insertVersion adds a version that lies within the leaf, unless the leaf already has it.
func (e *leafEditor) insertVersion(leaf *nodeContent, added indexVersion, pins []Sequence) {
	e.output = e.output[:0]
	addedExtent := []indexVersion{added}
	firstIndex := searchVersions(leaf.versions, added.block)
	endIndex, block, addedEnd := firstIndex, added.block, added.getEnd()
	for endIndex < len(leaf.versions) && leaf.versions[endIndex].block < addedEnd {
		extent := getFirstExtent(leaf.versions[endIndex:])
		endIndex += len(extent)
		start, end := extent[0].block, extent[0].getEnd()
		e.emitExtent(extent, start, block, pins)
		e.emitExtent(addedExtent, block, start, pins)
		overlapStart := max(start, block)
		block = min(end, addedEnd)
		e.emitExtent(e.mergeExtent(extent, &added), overlapStart, block, pins)
		e.emitExtent(extent, block, end, pins)
	}
	e.emitExtent(addedExtent, block, addedEnd, pins)
	e.replaceVersions(leaf, firstIndex, endIndex)
}

func (e *leafEditor) mergeExtent(extent []indexVersion, added *indexVersion) []indexVersion {
	index := 0
	for index < len(extent) && extent[index].sequence > added.sequence {
		index++
	}
	if index < len(extent) && extent[index].sequence == added.sequence {
		e.discardVersion(added)
		return extent
	}
	e.extent = append(append(append(e.extent[:0], extent[:index]...), *added), extent[index:]...)
	return e.extent
}

// pruneLeaf discards the versions above end, and those that no pin retains.
func (e *leafEditor) pruneLeaf(leaf *nodeContent, end Sequence, pins []Sequence) {
	e.output = e.output[:0]
	for versions := leaf.versions; len(versions) > 0; {
		extent := getFirstExtent(versions)
		versions = versions[len(extent):]
		startBlock, endBlock := extent[0].block, extent[0].getEnd()
		for ; len(extent) > 0 && extent[0].sequence > end; extent = extent[1:] {
			e.discardVersion(&extent[0])
		}
		e.emitExtent(extent, startBlock, endBlock, pins)
	}
	e.replaceVersions(leaf, 0, len(leaf.versions))
}

func (e *leafEditor) replaceVersions(leaf *nodeContent, startIndex, endIndex int) {
	if length := len(leaf.versions) + len(e.output) - (endIndex - startIndex); length > cap(leaf.versions) {
		leaf.versions = append(make([]indexVersion, 0, length+leafSpareCount), leaf.versions...)
	}
	leaf.versions = slices.Replace(leaf.versions, startIndex, endIndex, e.output...)
}
