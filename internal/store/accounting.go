package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// The functions of this file keep the live bytes and the seal of each segment, and need maintenanceMutex.

// addLiveBytes returns the segment of address.
func (s *Store) addLiveBytes(address segment.Location, deltaBytes int64) *segment.Segment {
	target, err := s.pool.FindSegment(address)
	if err != nil || int64(target.LiveBytes)+deltaBytes < 0 {
		// Until the process ends, the failure keeps other goroutines from writing a checkpoint.
		panic(s.failStore(fmt.Errorf("%w: live bytes at location=%#x cannot change by %d",
			ErrInconsistent, address, deltaBytes)))
	}
	s.applied.emptyCount -= int64(codec.ConvertToInteger(target.IsEmpty()))
	target.LiveBytes += uint64(deltaBytes)
	s.applied.emptyCount += int64(codec.ConvertToInteger(target.IsEmpty()))
	s.applied.liveBytes += uint64(deltaBytes)
	if target.HoldsPages {
		s.applied.indexBytes += uint64(deltaBytes)
	}
	return target
}

// addBlockLiveBytes adds or removes one reference to a block.
func (s *Store) addBlockLiveBytes(block log.BlockReference, deltaBytes int64) {
	if bitmap := s.addLiveBytes(block.Location, deltaBytes).LiveBlocks; bitmap != nil {
		bitmap.SetLive(block.Location, block.Checksum, deltaBytes > 0)
	}
}

// sealSegment makes a segment, which can be nil, eligible for collection and release.
func (s *Store) sealSegment(sealed *segment.Segment) {
	if sealed != nil {
		s.applied.lastSealNumber++
		s.setSealNumber(sealed, s.applied.lastSealNumber)
	}
}

func (s *Store) setSealNumber(sealed *segment.Segment, sealNumber uint64) {
	sealed.SealNumber = sealNumber
	s.applied.sealedCount++
	s.applied.emptyCount += int64(codec.ConvertToInteger(sealed.IsEmpty()))
}

// recordExtents adds the frames written after those in previous to the applied state, and returns their size.
func (s *Store) recordExtents(previous *segment.Segment, extents []log.Extent) (addedBytes uint64, err error) {
	for _, extent := range extents {
		if extent.Segment != previous {
			s.sealSegment(previous)
			previous = extent.Segment
		}
		if extent.Segment.LengthBytes == 0 {
			s.createBitmap(extent.Segment)
		}
		if err := log.WriteSummary(extent.Segment, extent.Summary, &s.applied.summaryBuffer); err != nil {
			return 0, err
		}
		addedBytes += extent.EndOffset - extent.Segment.LengthBytes
		extent.Segment.LengthBytes = extent.EndOffset
	}
	return addedBytes, nil
}

func (s *Store) addEntryLiveBytes(e *entry, bytesPerBlock int64) {
	for _, block := range e.blocks {
		s.addBlockLiveBytes(block, bytesPerBlock)
	}
}
