package store

import (
	"fmt"
)

// The functions of this file keep the live bytes and the seal of each segment, and need maintenanceMutex.

func (s *Store) addLiveBytes(address location, deltaBytes int64) {
	target, err := s.pool.findSegment(address)
	if err != nil || int64(target.liveBytes)+deltaBytes < 0 {
		// Until the process ends, the failure keeps other goroutines from writing a checkpoint.
		panic(s.failStore(fmt.Errorf("%w: live bytes at location=%#x cannot change by %d",
			ErrInconsistent, address, deltaBytes)))
	}
	s.applied.emptyCount -= int64(convertToInteger(target.isEmpty()))
	target.liveBytes += uint64(deltaBytes)
	s.applied.emptyCount += int64(convertToInteger(target.isEmpty()))
	s.applied.liveBytes += uint64(deltaBytes)
	if target.holdsPages {
		s.applied.indexBytes += uint64(deltaBytes)
	} else if target.liveBlocks != nil {
		target.setBlockLive(address, deltaBytes > 0)
	}
}

func (g *segment) isEmpty() bool { return g.sealNumber != 0 && g.liveBytes == 0 }

// sealSegment makes a segment, which can be nil, eligible for collection and release.
func (s *Store) sealSegment(sealed *segment) {
	if sealed != nil {
		s.applied.lastSealNumber++
		s.setSealNumber(sealed, s.applied.lastSealNumber)
	}
}

func (s *Store) setSealNumber(sealed *segment, sealNumber uint64) {
	sealed.sealNumber = sealNumber
	s.applied.sealedCount++
	s.applied.emptyCount += int64(convertToInteger(sealed.isEmpty()))
}

// recordExtents adds the frames written after those in previous to the applied state, and returns their size.
func (s *Store) recordExtents(previous *segment, extents []segmentExtent) (addedBytes uint64, err error) {
	for _, extent := range extents {
		if extent.segment != previous {
			s.sealSegment(previous)
			previous = extent.segment
		}
		if extent.segment.lengthBytes == 0 {
			s.createBitmap(extent.segment)
		}
		if err := s.writeSummary(extent.segment, extent.summary); err != nil {
			return 0, err
		}
		addedBytes += extent.endOffset - extent.segment.lengthBytes
		extent.segment.lengthBytes = extent.endOffset
	}
	return addedBytes, nil
}

func (s *Store) addEntryLiveBytes(e *entry, bytesPerBlock int64) {
	for _, block := range e.blocks {
		s.addLiveBytes(block.location, bytesPerBlock)
	}
}
