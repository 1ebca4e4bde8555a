package store

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/vfs"
)

// rereadPage reads by itself a page that a batch did not deliver.
func (s *Store) rereadPage(reference index.PageReference) (page index.Page, err error) {
	source, err := s.pool.FindSegment(reference.Location)
	if err != nil {
		return index.Page{}, err
	}
	planned := planPageRequest([]index.PageReference{reference})
	buffer, offset := vfs.AllocateBuffer(int(planned.end-planned.start)), planned.start.GetOffset()
	err = source.ReadValidRange(buffer, offset, func(data []byte) (isValid bool) {
		page, isValid = extractPage(&vfs.Request{Buffer: data, Offset: int64(offset)}, reference)
		return isValid
	})
	if err != nil {
		return index.Page{}, fmt.Errorf("read page: location=%#x: %w", reference.Location, err)
	}
	return page, nil
}

// rereadInvalidBlocks follows executePlan. It reads each failed block by itself, and returns those
// that stay unreadable or invalid.
func rereadInvalidBlocks(plan *readPlan) (invalid []*blockRead, err error) {
	for index := range plan.reads {
		read := &plan.reads[index]
		data, checksum := getBlockData(plan.buffer, read.bufferIndex), read.Checksum
		if !read.isUnreadable && codec.ComputeUncachedChecksum(data) == checksum {
			continue
		}
		err := read.segment.ReadValidRange(data, read.Location.GetOffset(), func(data []byte) bool {
			return ComputeChecksum(data) == checksum
		})
		read.isUnreadable = errors.Is(err, ErrUnreadable)
		switch {
		case read.isStale():
			return nil, errSegmentReleased
		case read.isUnreadable || errors.Is(err, ErrCorrupt):
			invalid = append(invalid, read)
		case err != nil:
			return nil, fmt.Errorf("read block: group=%d volume=%d block=%d: %w",
				read.Group, read.Volume, read.Block, err)
		}
	}
	return invalid, nil
}
