package backup

import (
	"iter"
	"math/bits"
)

const blockBytes = 4096

// blockSet is a bitmap of the blocks of one segment. The operands of a method have equal lengths.
type blockSet []uint64

func createBlockSet(blockCount int64) blockSet { return make(blockSet, (blockCount+63)/64) }

// addRange adds the blocks from start to end, excluding end.
func (s blockSet) addRange(start, end int64) {
	for start < end {
		count := min(end-start, 64-start%64)
		s[start/64] |= (1<<count - 1) << (start % 64)
		start += count
	}
}

func (s blockSet) addSet(other blockSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s blockSet) subtractSet(other blockSet) blockSet {
	result := make(blockSet, len(s))
	for index := range s {
		result[index] = s[index] &^ other[index]
	}
	return result
}

func (s blockSet) countBlocks() (count int64) {
	for _, word := range s {
		count += int64(bits.OnesCount64(word))
	}
	return count
}

// findBlock returns the first block from start on whose membership equals isMember, or else end.
func (s blockSet) findBlock(start, end int64, isMember bool) int64 {
	for ; start < end; start += 64 - start%64 {
		word := s[start/64]
		if !isMember {
			word = ^word
		}
		if word >>= start % 64; word != 0 {
			return min(start+int64(bits.TrailingZeros64(word)), end)
		}
	}
	return end
}

// iterateRunsInRange yields the start and end of each run of members from start to end.
func (s blockSet) iterateRunsInRange(start, end int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for runStart := s.findBlock(start, end, true); runStart < end; {
			runEnd := s.findBlock(runStart, end, false)
			if !yield(runStart, runEnd) {
				return
			}
			runStart = s.findBlock(runEnd, end, true)
		}
	}
}

func (s blockSet) iterateRuns() iter.Seq2[int64, int64] {
	return s.iterateRunsInRange(0, int64(len(s))*64)
}
