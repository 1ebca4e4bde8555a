package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// maxPageReadCount bounds the page reads that a commit can wait behind.
const maxPageReadCount = 64

// indexStorage implements index.Storage with the index segments and the live-byte accounting.
type indexStorage struct{ store *Store }

func (i indexStorage) ReadPages(references []index.PageReference, visit func(int, index.Page) error) error {
	return i.store.readPages(references, visit)
}

func (i indexStorage) WritePage(page index.Page) (index.PageReference, error) {
	return i.store.writePage(page)
}

func (i indexStorage) FlushPages() error { return i.store.flushPages() }

func (i indexStorage) FreePage(reference index.PageReference) {
	i.store.addLiveBytes(reference.Location, -int64(reference.Length))
}

func (i indexStorage) FreeBlock(reference log.BlockReference) {
	i.store.addBlockLiveBytes(reference, -BlockSizeBytes)
}

// pageRequest is one read, from start to end, for the next pageCount references.
type pageRequest struct {
	start, end segment.Location
	pageCount  int
}

// planPageRequest covers the first references that are close on disk, as siblings usually are.
func planPageRequest(references []index.PageReference) pageRequest {
	getEnd := func(reference index.PageReference) segment.Location {
		return segment.Location(codec.RoundUp(uint64(reference.Location)+uint64(min(max(reference.Length, 1), index.MaxPageBytes)), BlockSizeBytes))
	}
	r := pageRequest{references[0].Location / BlockSizeBytes * BlockSizeBytes, getEnd(references[0]), 1}
	for _, next := range references[1:] {
		if next.Location < r.start || next.Location > r.end+maxReadGapBytes || getEnd(next) > r.start+segment.BackgroundRequestBytes {
			break
		}
		r.end, r.pageCount = max(r.end, getEnd(next)), r.pageCount+1
	}
	return r
}

// readPages reads the pages in parallel, and calls visit with each and its index, in order.
// The body is valid during that call.
func (s *Store) readPages(references []index.PageReference, visit func(int, index.Page) error) error {
	var scratch []byte
	if len(references) > 1 { // Many readers can each wait for one page at the same time.
		scratch = takeScratchBuffer()
		defer releaseScratchBuffer(scratch)
	} else {
		buffer := allocatePageBuffer(references)
		defer buffer.ReleaseBuffer()
		scratch = buffer.Data
	}
	for pageIndex := 0; pageIndex < len(references); {
		requests, requestIndexes, err := s.planPageReads(references[pageIndex:], scratch)
		if err != nil {
			return err
		}
		s.options.Filesystem.ReadBatch(requests)
		for _, requestIndex := range requestIndexes {
			page, isValid := extractPage(&requests[requestIndex], references[pageIndex])
			if !isValid {
				page, err = s.rereadPage(references[pageIndex])
			}
			if err == nil {
				err = visit(pageIndex, page)
			}
			if err != nil {
				return err
			}
			pageIndex++
		}
	}
	return nil
}

// allocatePageBuffer returns scratch memory for all requests that references need.
func allocatePageBuffer(references []index.PageReference) *pool.Buffer {
	sizeBytes := 0
	for len(references) > 0 {
		planned := planPageRequest(references)
		sizeBytes += int(planned.end - planned.start)
		references = references[planned.pageCount:]
	}
	return pool.AllocateDirtyBuffer(sizeBytes)
}

// planPageReads returns one batch of requests for the first references, and the request of each of
// those. scratch must have room for the first request.
func (s *Store) planPageReads(references []index.PageReference, scratch []byte) (requests []vfs.Request, requestIndexes []int, err error) {
	for len(requestIndexes) < len(references) && len(requests) < maxPageReadCount {
		planned := planPageRequest(references[len(requestIndexes):])
		length := int(planned.end - planned.start)
		if length > len(scratch) {
			break
		}
		buffer := scratch[:length]
		scratch = scratch[length:]
		source, err := s.pool.FindSegment(planned.start)
		if err != nil {
			return nil, nil, err
		}
		for range planned.pageCount {
			requestIndexes = append(requestIndexes, len(requests))
		}
		requests = append(requests, vfs.Request{Source: source.File, Buffer: buffer, Offset: int64(planned.start.GetOffset())})
	}
	return requests, requestIndexes, nil
}

// extractPage finds a page in the buffer of a completed request.
func extractPage(request *vfs.Request, reference index.PageReference) (page index.Page, isValid bool) {
	data := request.Buffer[reference.Location.GetOffset()-uint64(request.Offset):]
	page, isValid = index.DecodePage(data)
	return page, request.Err == nil && isValid && codec.ByteOrder.Uint32(data) == reference.Checksum
}

// pageWriter appends pages to index segments. It belongs to the applied state.
type pageWriter struct {
	segment *segment.Segment
	// buffer holds the pages that will be written at segment.lengthBytes.
	buffer, body []byte
}

// writePage buffers a page and counts it as live. It can be read after flushPages.
func (s *Store) writePage(page index.Page) (index.PageReference, error) {
	w := &s.applied.pages
	length := uint64(index.PageHeaderBytes + len(page.Body))
	if length > index.MaxPageBytes {
		return index.PageReference{}, fmt.Errorf("write page: group=%d block=%d length=%d exceeds %d", page.Group, page.FirstBlock, length, index.MaxPageBytes)
	}
	if w.segment != nil && (len(w.buffer) >= max(s.getMaintenanceRequestBytes(), minStepBytes) || w.segment.LengthBytes+uint64(len(w.buffer))+length > s.options.SegmentBytes) {
		if err := s.flushPages(); err != nil {
			return index.PageReference{}, err
		}
	}
	if w.segment == nil || w.segment.LengthBytes+length > s.options.SegmentBytes {
		allocated, err := s.allocateIndexSegment()
		if err != nil {
			return index.PageReference{}, fmt.Errorf("allocate index segment: %w", err)
		}
		s.sealSegment(w.segment)
		w.segment = allocated
	}
	start := len(w.buffer)
	w.buffer = segment.ExtendPlainBuffer(w.buffer, int(codec.RoundUp(length, index.PageAlignmentBytes)))
	location := segment.MakeLocation(w.segment.Number, w.segment.LengthBytes+uint64(start))
	reference := page.EncodePage(w.buffer[start:], location)
	s.addLiveBytes(reference.Location, int64(length))
	return reference, nil
}

// allocateIndexSegment has no limit during recovery, which cannot collect garbage.
func (s *Store) allocateIndexSegment() (*segment.Segment, error) {
	if s.applied.isRecovering && s.pool.GetFreeCount() <= 0 {
		s.pool.RaiseFileLimit(1)
	}
	return s.pool.AllocateSegment(true, -s.limits.overdraftCount)
}

// flushPages writes the buffered pages, padded to a block, so that no sector is written twice.
func (s *Store) flushPages() error {
	w := &s.applied.pages
	length := uint64(len(w.buffer))
	if length == 0 {
		return nil
	}
	buffer := segment.ExtendPlainBuffer(w.buffer, int(codec.RoundUp(length, BlockSizeBytes)-length))
	clear(buffer[length:])
	w.buffer = buffer[:0]
	offset := w.segment.LengthBytes
	w.segment.LengthBytes += uint64(len(buffer))
	w.segment.NeedsSync = true
	s.applied.uncheckpointedBytes += uint64(len(buffer))
	s.counters.checkpointBytes.Add(uint64(len(buffer)))
	return w.segment.WriteRange(buffer, offset, s.getMaintenanceRequestBytes())
}
