package compression

import (
	"encoding/binary"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
)

// s2 needs 1 to 2 µs to find that 4 KiB are incompressible. A sample decides that in a tenth of the
// time. Unlike a backoff, it does not depend on the data that was sent before.

const (
	// A sample is windowCount evenly spaced windows of windowBytes.
	windowCount, windowBytes = 16, 16
	sampleBytes              = windowCount * windowBytes
	// randomPairCount is the mean number of equal pairs in a sample of random bytes. Their standard deviation is 11.
	randomPairCount = sampleBytes * (sampleBytes - 1) / 2 / 256
	// One window of zeros reaches minS2PairCount.
	minS2PairCount = randomPairCount * 3 / 2
	// minHuffmanPairCount corresponds to about 7 bits for each byte.
	minHuffmanPairCount = randomPairCount * 2
)

func (s section) isCompressible() bool {
	if !s.mayCompress || s.byteCount < minCodedBytes {
		return false
	}
	return countEqualPairs(s.pieces, s.byteCount) >= minS2PairCount || s.hasRepeatedBlock()
}

// countEqualPairs returns the number of pairs of equal bytes in a sample of pieces, which hold byteCount.
func countEqualPairs(pieces [][]byte, byteCount int) (pairCount int) {
	var counts [256]uint16
	// The windows of a whole number of blocks get different offsets in their sectors.
	strideBytes, offset := (byteCount-windowBytes)/(windowCount-1), 0
	for range windowCount {
		for offset >= len(pieces[0]) {
			offset -= len(pieces[0])
			pieces = pieces[1:]
		}
		for _, value := range pieces[0][offset:min(offset+windowBytes, len(pieces[0]))] {
			pairCount += int(counts[value])
			counts[value]++
		}
		offset += strideBytes
	}
	return pairCount
}

// hasRepeatedBlock reports whether two blocks start alike. That finds the rewrites of a log's last
// block on an encrypted volume, whose bytes look random.
func (s section) hasRepeatedBlock() bool {
	const prefixBytes = 8
	prefixes := make([]uint64, 0, maxSectionBytes/pool.PageBytes+2)
	for _, piece := range s.pieces {
		for offset := 0; offset+prefixBytes <= len(piece); offset += pool.PageBytes {
			prefix := binary.LittleEndian.Uint64(piece[offset:])
			if slices.Contains(prefixes, prefix) {
				return true
			}
			prefixes = append(prefixes, prefix)
		}
	}
	return false
}
