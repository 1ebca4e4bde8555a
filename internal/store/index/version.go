package index

import (
	"math"
	"slices"
	"sort"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	blockBits = 36
	// MaxBlockCount bounds block numbers: a volume has at most 256 TiB.
	MaxBlockCount = 1 << blockBits
	// MaxSequence is above the sequence of every version.
	MaxSequence = log.Sequence(math.MaxUint64)

	zeroRunFlag = 1 << 63
	// slotIndexBits holds the index of a block in the largest segment.
	slotIndexBits = 18
)

// Range is the blocks [Start, End).
type Range struct{ Start, End uint64 }

// MakeRange returns the blocks [start, end).
func MakeRange(start, end uint64) Range { return Range{start, end} }

var allBlocks = Range{0, MaxBlockCount}

func (r Range) intersectRange(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

// Version is one block of data, or a zeroed run of blocks.
//
// A list of versions is a sorted list of disjoint extents. An extent is the adjacent versions that
// have the same blocks, newest first. An extent of several blocks therefore holds only zeroed runs.
type Version struct {
	Block    uint64
	Sequence log.Sequence
	// address is the data's location, or zeroRunFlag plus the number of blocks.
	address  uint64
	checksum uint32
}

// MakeVersion returns the version of one block of data.
func MakeVersion(block uint64, sequence log.Sequence, reference log.BlockReference) Version {
	return Version{block, sequence, uint64(reference.Location), reference.Checksum}
}

// MakeZeroRun returns the version that zeroes the blocks [start, end).
func MakeZeroRun(start, end uint64, sequence log.Sequence) Version {
	return Version{Block: start, Sequence: sequence, address: zeroRunFlag | (end - start)}
}

// HasData is false for a zeroed run.
func (v *Version) HasData() bool { return v.address&zeroRunFlag == 0 }

// GetEnd returns the block after the version's last one.
func (v *Version) GetEnd() uint64 {
	if v.HasData() {
		return v.Block + 1
	}
	return v.Block + v.address&^zeroRunFlag
}

// GetReference returns the zero value for a zeroed run.
func (v *Version) GetReference() log.BlockReference {
	if !v.HasData() {
		return log.BlockReference{}
	}
	return log.BlockReference{Location: segment.Location(v.address), Checksum: v.checksum}
}

// clipVersion returns the part of v in bounds, which must overlap v.
func (v *Version) clipVersion(bounds Range) Version {
	if v.HasData() {
		return *v
	}
	return MakeZeroRun(max(v.Block, bounds.Start), min(v.GetEnd(), bounds.End), v.Sequence)
}

// convertToSlot returns the segment number, shifted by slotIndexBits, plus the block's index in it.
func convertToSlot(address uint64) uint64 {
	location := segment.Location(address)
	return uint64(location.GetSegmentNumber())<<slotIndexBits | location.GetOffset()/codec.BlockSizeBytes
}

func convertToAddress(slot uint64) uint64 {
	offset := slot % (1 << slotIndexBits) * codec.BlockSizeBytes
	return uint64(segment.MakeLocation(uint32(slot>>slotIndexBits), offset))
}

func isValidSlot(slot uint64) bool { return slot>>slotIndexBits <= segment.MaxCount }

// searchVersions returns the index of the first extent that ends after block.
func searchVersions(versions []Version, block uint64) int {
	return sort.Search(len(versions), func(index int) bool { return versions[index].GetEnd() > block })
}

// findOverlap returns the indexes [start, end) of the versions that overlap bounds.
func findOverlap(versions []Version, bounds Range) (start, end int) {
	isAfter := func(index int) bool { return versions[index].Block >= bounds.End }
	return searchVersions(versions, bounds.Start), sort.Search(len(versions), isAfter)
}

// GetFirstExtent returns the extent that versions, which is not empty, starts with.
func GetFirstExtent(versions []Version) []Version {
	count := 1
	for count < len(versions) && versions[count].Block == versions[0].Block {
		count++
	}
	return versions[:count]
}

// roundUpToExtent returns the length of the shortest prefix of whole extents with count versions.
func roundUpToExtent(versions []Version, count int) int {
	return count - 1 + len(GetFirstExtent(versions[count-1:]))
}

// FindNextPin returns the lowest pin at or above sequence, or MaxSequence.
func FindNextPin(pins []log.Sequence, sequence log.Sequence) log.Sequence {
	if index, _ := slices.BinarySearch(pins, sequence); index < len(pins) {
		return pins[index]
	}
	return MaxSequence
}

// isRetained reports whether the version at index of an extent is the newest, or a pin sees it.
// It is false for the second of two versions with one sequence.
func isRetained(extent []Version, index int, pins []log.Sequence) bool {
	return index == 0 || FindNextPin(pins, extent[index].Sequence) < extent[index-1].Sequence
}

// HashBlock chains the SplitMix64 finalizer. Nodes compare its sums, so it is part of the wire
// format. Summaries store them, so it is part of the disk format too.
func HashBlock(volume log.VolumeID, block uint64, sequence log.Sequence, checksum uint32) uint64 {
	return mixBits(mixBits(mixBits(uint64(volume)<<32|uint64(checksum))+block) + uint64(sequence))
}

func mixBits(hash uint64) uint64 {
	hash += 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
