package store

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// An index segment is a series of pages of any size, each at a multiple of pageAlignmentBytes:
//
//	checksum(4) length(4) group(8) firstBlock(8) volume(4) level(4) body
//
// The checksum covers the rest of the page, and the reference to the page repeats it. The other
// fields let garbage collection find that reference. By level, the body is:
//
//	0:             the versions, as appendLeafBody describes
//	manifestLevel: reference to the previous chunk, then a chunk of the manifest
//	otherwise:     for each child: firstBlock(8) reference maxSequence(8) dataCount(8) shadowedCount(8)
//
// A reference is location(8) length(4) checksum(4).
const (
	pageHeaderBytes    = 32
	pageAlignmentBytes = 16
	pageReferenceBytes = 16
	// encodedVersionBytes is an upper bound; a version usually takes 7 to 12 bytes.
	encodedVersionBytes = 28
	encodedChildBytes   = 48
	maxPageBytes        = minSegmentBytes
	maxTreeLevel        = 64
	manifestLevel       = 255
	// maxPageReadCount bounds the page reads that a commit can wait behind.
	maxPageReadCount = 64
)

// pageReference is the zero value if there is no page.
type pageReference struct {
	location         segment.Location
	length, checksum uint32
}

type pageHeader struct {
	group      GroupID
	firstBlock uint64
	volume     VolumeID
	level      uint32
}

func appendPageReference(buffer []byte, reference pageReference) []byte {
	buffer = codec.ByteOrder.AppendUint64(buffer, uint64(reference.location))
	return codec.ByteOrder.AppendUint32(codec.ByteOrder.AppendUint32(buffer, reference.length), reference.checksum)
}

func decodePageReference(data []byte) pageReference {
	return pageReference{segment.Location(codec.ByteOrder.Uint64(data)), codec.ByteOrder.Uint32(data[8:]), codec.ByteOrder.Uint32(data[12:])}
}

// decodePage decodes the page at the start of data. The body refers to data.
func decodePage(data []byte) (header pageHeader, body []byte, isValid bool) {
	if len(data) < pageHeaderBytes {
		return header, nil, false
	}
	length := int(codec.ByteOrder.Uint32(data[4:]))
	if length < pageHeaderBytes || length > min(len(data), maxPageBytes) || codec.ByteOrder.Uint32(data) != ComputeChecksum(data[4:length]) {
		return header, nil, false
	}
	header = pageHeader{GroupID(codec.ByteOrder.Uint64(data[8:])), codec.ByteOrder.Uint64(data[16:]), VolumeID(codec.ByteOrder.Uint32(data[24:])), codec.ByteOrder.Uint32(data[28:])}
	return header, data[pageHeaderBytes:length], true
}

func appendNodeBody(buffer []byte, content *nodeContent) []byte {
	buffer = appendLeafBody(buffer, content.versions)
	for index, child := range content.children {
		buffer = appendPageReference(codec.ByteOrder.AppendUint64(buffer, content.firstBlocks[index]), child.page)
		for _, value := range [...]uint64{uint64(child.maxSequence), child.dataCount, child.shadowedCount} {
			buffer = codec.ByteOrder.AppendUint64(buffer, value)
		}
	}
	return buffer
}

func decodeNodeBody(level uint32, body []byte) (*nodeContent, error) {
	content := &nodeContent{level: level}
	switch {
	case level == 0:
		var err error
		content.versions, err = decodeLeafBody(body)
		return content, err
	case level > 0 && level <= maxTreeLevel && len(body) > 0 && len(body)%encodedChildBytes == 0:
		childCount := len(body) / encodedChildBytes
		content.firstBlocks, content.children = make([]uint64, childCount), make([]*node, childCount)
		nodes := make([]node, childCount) // One array saves a cache miss for each child in an eviction pass.
		for index := range childCount {
			data := body[index*encodedChildBytes:][:encodedChildBytes]
			content.firstBlocks[index] = codec.ByteOrder.Uint64(data)
			content.children[index], nodes[index].page = &nodes[index], decodePageReference(data[8:])
			nodes[index].nodeSummary = nodeSummary{Sequence(codec.ByteOrder.Uint64(data[24:])), codec.ByteOrder.Uint64(data[32:]), codec.ByteOrder.Uint64(data[40:])}
		}
	default:
		return nil, fmt.Errorf("%w: index page has level=%d and bodyBytes=%d", ErrInconsistent, level, len(body))
	}
	return content, nil
}

// pageRequest is one read, from start to end, for the next pageCount references.
type pageRequest struct {
	start, end segment.Location
	pageCount  int
}

// planPageRequest covers the first references that are close on disk, as siblings usually are.
func planPageRequest(references []pageReference) pageRequest {
	getEnd := func(reference pageReference) segment.Location {
		return segment.Location(codec.RoundUp(uint64(reference.location)+uint64(min(max(reference.length, 1), maxPageBytes)), BlockSizeBytes))
	}
	r := pageRequest{references[0].location / BlockSizeBytes * BlockSizeBytes, getEnd(references[0]), 1}
	for _, next := range references[1:] {
		if next.location < r.start || next.location > r.end+maxReadGapBytes || getEnd(next) > r.start+segment.BackgroundRequestBytes {
			break
		}
		r.end, r.pageCount = max(r.end, getEnd(next)), r.pageCount+1
	}
	return r
}

// readPages reads the pages in parallel, and calls visit with each, in order. body is valid during that call.
func (s *Store) readPages(references []pageReference, visit func(index int, header pageHeader, body []byte) error) error {
	var scratch []byte
	if len(references) > 1 { // Many readers can each wait for one page at the same time.
		scratch = takeScratchBuffer()
		defer releaseScratchBuffer(scratch)
	}
	for index := 0; index < len(references); {
		requests, pageCounts, err := s.planPageReads(references[index:], scratch)
		if err != nil {
			return err
		}
		s.options.Filesystem.ReadBatch(requests)
		for requestIndex, pageCount := range pageCounts {
			for endIndex := index + pageCount; index < endIndex; index++ {
				request := &requests[requestIndex]
				header, body, isValid := extractPage(request.Buffer, uint64(request.Offset), references[index])
				if request.Err != nil || !isValid {
					header, body, err = s.rereadPage(references[index])
				}
				if err == nil {
					err = visit(index, header, body)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// planPageReads returns one batch of requests for the first references, and how many pages each has.
// If scratch is nil, it allocates the buffer of one request.
func (s *Store) planPageReads(references []pageReference, scratch []byte) (requests []vfs.Request, pageCounts []int, err error) {
	for len(references) > 0 && len(requests) < maxPageReadCount {
		planned := planPageRequest(references)
		length := int(planned.end - planned.start)
		if scratch == nil {
			scratch = vfs.AllocateBuffer(length)
		} else if length > len(scratch) {
			break
		}
		source, err := s.pool.FindSegment(planned.start)
		if err != nil {
			return nil, nil, err
		}
		requests = append(requests, vfs.Request{Source: source.File, Buffer: scratch[:length], Offset: int64(planned.start.GetOffset())})
		references, scratch, pageCounts = references[planned.pageCount:], scratch[length:], append(pageCounts, planned.pageCount)
	}
	return requests, pageCounts, nil
}

// extractPage finds a page in buffer, which was read at offset of its segment.
func extractPage(buffer []byte, offset uint64, reference pageReference) (pageHeader, []byte, bool) {
	data := buffer[reference.location.GetOffset()-offset:]
	header, body, isValid := decodePage(data)
	return header, body, isValid && codec.ByteOrder.Uint32(data) == reference.checksum
}

// pageWriter appends pages to index segments. It belongs to the applied state.
type pageWriter struct {
	segment *segment.Segment
	// buffer holds the pages that will be written at segment.lengthBytes.
	buffer, body []byte
}

// writePage buffers a page and counts it as live. It can be read after flushPages.
func (s *Store) writePage(header pageHeader, body []byte) (pageReference, error) {
	w := &s.applied.pages
	length := uint64(pageHeaderBytes + len(body))
	if length > maxPageBytes {
		return pageReference{}, fmt.Errorf("write page: group=%d block=%d length=%d exceeds %d", header.group, header.firstBlock, length, maxPageBytes)
	}
	if w.segment != nil && (len(w.buffer) >= max(s.getMaintenanceRequestBytes(), minStepBytes) || w.segment.LengthBytes+uint64(len(w.buffer))+length > s.options.SegmentBytes) {
		if err := s.flushPages(); err != nil {
			return pageReference{}, err
		}
	}
	if w.segment == nil || w.segment.LengthBytes+length > s.options.SegmentBytes {
		allocated, err := s.pool.AllocateSegment(true, 0)
		if err != nil {
			return pageReference{}, fmt.Errorf("allocate index segment: %w", err)
		}
		s.sealSegment(w.segment)
		w.segment = allocated
	}
	start := len(w.buffer)
	w.buffer = segment.ExtendBuffer(w.buffer, int(codec.RoundUp(length, pageAlignmentBytes)))
	page := codec.ByteOrder.AppendUint32(w.buffer[start:start+4], uint32(length))
	page = codec.ByteOrder.AppendUint64(codec.ByteOrder.AppendUint64(page, uint64(header.group)), header.firstBlock)
	page = append(codec.ByteOrder.AppendUint32(codec.ByteOrder.AppendUint32(page, uint32(header.volume)), header.level), body...)
	clear(w.buffer[start+len(page):])
	reference := pageReference{segment.MakeLocation(w.segment.Number, w.segment.LengthBytes+uint64(start)), uint32(length), ComputeChecksum(page[4:])}
	codec.ByteOrder.PutUint32(page, reference.checksum)
	s.addLiveBytes(reference.location, int64(length))
	return reference, nil
}

// flushPages writes the buffered pages, padded to a block, so that no sector is written twice.
func (s *Store) flushPages() error {
	w := &s.applied.pages
	length := uint64(len(w.buffer))
	if length == 0 {
		return nil
	}
	buffer := segment.ExtendBuffer(w.buffer, int(codec.RoundUp(length, BlockSizeBytes)-length))
	clear(buffer[length:])
	w.buffer = buffer[:0]
	offset := w.segment.LengthBytes
	w.segment.LengthBytes += uint64(len(buffer))
	w.segment.NeedsSync = true
	s.applied.uncheckpointedBytes += uint64(len(buffer))
	s.counters.checkpointBytes.Add(uint64(len(buffer)))
	return w.segment.WriteRange(buffer, offset, s.getMaintenanceRequestBytes())
}
