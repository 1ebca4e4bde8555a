package store

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// The newest segments have a bitmap of their live blocks, which takes at most 32 MiB. The functions of this file need maintenanceMutex.
const (
	maxBitmapCount        = 8192
	maxBitmapCoveredBytes = 1 << 40
)

// createBitmap starts to track the live blocks of a new segment, and stops for the oldest tracked one.
func (s *Store) createBitmap(created *segment.Segment) {
	applied := &s.applied
	if uint64(len(applied.bitmapSegments)) >= min(maxBitmapCount, maxBitmapCoveredBytes/s.options.SegmentBytes) {
		applied.bitmapSegments[0].LiveBlocks, applied.bitmapSegments[0] = nil, nil
		applied.bitmapSegments = applied.bitmapSegments[1:]
	}
	created.LiveBlocks = make([]uint64, codec.DivideRoundingUp(s.options.SegmentBytes/BlockSizeBytes, 64))
	applied.bitmapSegments = append(applied.bitmapSegments, created)
}
