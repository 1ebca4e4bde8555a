package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// maxReadGapBytes of unneeded data cost less than another read, whose cost is that of about 25 KiB.
	maxReadGapBytes     = 24 << 10
	maxReadBytes        = 512 << 10
	scratchBufferBytes  = 4 << 20
	maxIdleScratchCount = 8
	maxAttemptCount     = 64
)

// errSegmentReleased means that garbage collection moved a block after its lookup.
var errSegmentReleased = errors.New("segment was released during the read")

// idleScratchBuffers is not a sync.Pool, which Go's collector empties: a new huge buffer can stall the process for milliseconds.
var idleScratchBuffers = make(chan []byte, maxIdleScratchCount)

func takeScratchBuffer() []byte {
	select {
	case buffer := <-idleScratchBuffers:
		return buffer
	default:
		return vfs.AllocateHugeBuffer(scratchBufferBytes)
	}
}

func releaseScratchBuffer(buffer []byte) {
	select {
	case idleScratchBuffers <- buffer:
	default:
	}
}

// blockRead is one block to read into block bufferIndex of a buffer.
type blockRead struct {
	log.BlockIdentity
	log.BlockReference
	segment     *segment.Segment
	bufferIndex int
	// checkpointCount is that of the store during the lookup.
	checkpointCount uint64
	// The outcome of the read.
	isUnreadable bool
}

// isStale reports whether the location may have been given to another block since the lookup.
func (r *blockRead) isStale() bool {
	return r.segment.IsReleased.Load() || r.segment.ReuseCheckpoint.Load() > r.checkpointCount
}

func getBlockData(buffer []byte, index int) []byte {
	return buffer[index*BlockSizeBytes:][:BlockSizeBytes:BlockSizeBytes]
}

// resolveSegments sets the segment of each read. It must run under the lock that covered the lookups.
func (s *Store) resolveSegments(reads []blockRead) error {
	checkpointCount := s.counters.checkpointCount.Load()
	for index := range reads {
		found, err := s.pool.FindSegment(reads[index].Location)
		if err != nil {
			return s.failStore(err)
		}
		reads[index].segment, reads[index].checkpointCount = found, checkpointCount
	}
	return nil
}

// readVerifiedBlocks is executePlan, and returns the blocks that are unreadable or fail their checksum.
// It leaves a placeholder in the buffer for each.
func (s *Store) readVerifiedBlocks(plan *readPlan) (corruptions []*CorruptionError, err error) {
	if err := s.executePlan(plan); err != nil {
		return nil, err
	}
	invalid, err := rereadInvalidBlocks(plan)
	for _, read := range invalid {
		corruptions = append(corruptions, &CorruptionError{read.Group, read.Volume, read.Block, read.Sequence, read.Checksum})
		fillPlaceholder(getBlockData(plan.buffer, read.bufferIndex), read.Checksum)
	}
	return corruptions, err
}

// performReads performs reads, a part of the plan's. It sets isUnreadable of those whose request fails.
func (s *Store) performReads(plan *readPlan, reads []blockRead) error {
	for remaining := reads; len(remaining) > 0; {
		remaining = s.performBatch(plan, remaining)
	}
	if slices.ContainsFunc(reads, func(read blockRead) bool { return read.isStale() }) {
		return errSegmentReleased
	}
	return nil
}

func sortReads(reads []blockRead) {
	slices.SortFunc(reads, func(a, b blockRead) int { return cmp.Compare(a.Location, b.Location) })
}

// executePlan sorts the plan's reads by location, and fills its buffer. It holds no lock, and returns
// errSegmentReleased if the lookups must be repeated.
func (s *Store) executePlan(plan *readPlan) error {
	sortReads(plan.reads)
	if plan.queueBytes == 0 {
		return s.performReadsInParts(plan)
	}
	for reads := plan.reads; len(reads) > 0; {
		count := 1
		for costBytes := segment.Location(BlockSizeBytes); count < len(reads) && costBytes < segment.Location(plan.queueBytes); count++ {
			costBytes += min(reads[count].Location-reads[count-1].Location, maxReadGapBytes+2*BlockSizeBytes)
		}
		if err := s.performReads(plan, reads[:count]); err != nil {
			return err
		}
		reads = reads[count:]
	}
	return nil
}

// readPartBlockCount bounds what one client's read adds to the disk's queue at a time.
const readPartBlockCount = 256

func (s *Store) performReadsInParts(plan *readPlan) error {
	reads := plan.reads
	for ; len(reads) > readPartBlockCount; reads = reads[readPartBlockCount:] {
		if err := s.performReads(plan, reads[:readPartBlockCount]); err != nil {
			return err
		}
		s.counters.readPartCount.Add(1)
	}
	return s.performReads(plan, reads)
}

// GetReadPartCount returns a counter that rises while large reads make progress. It omits the last part of each.
func (s *Store) GetReadPartCount() uint64 { return s.counters.readPartCount.Load() }

// assignSparseBuffer sets the bufferIndex of reads, which are sorted by location, so that no request
// needs a copy. It returns the size of the buffer in blocks.
func assignSparseBuffer(reads []blockRead) (blockCount int) {
	for index := range reads {
		if gapBytes := reads[index].Location - reads[max(index-1, 0)].Location - BlockSizeBytes; gapBytes <= maxReadGapBytes {
			blockCount += int(gapBytes / BlockSizeBytes)
		}
		reads[index].bufferIndex = blockCount
		blockCount++
	}
	return blockCount
}

// readSpan is the reads that one request covers. If isDirect, the request needs no copy.
type readSpan struct {
	reads    []blockRead
	isDirect bool
}

// findSpan returns the longest prefix of reads that one request should cover.
func findSpan(reads []blockRead) readSpan {
	count, isDirect := 1, true
	for ; count < len(reads); count++ {
		previous, next := &reads[count-1], &reads[count]
		if next.Location-previous.Location > maxReadGapBytes+BlockSizeBytes || next.Location-reads[0].Location >= maxReadBytes {
			break
		}
		isDirect = isDirect && next.Location == previous.Location+BlockSizeBytes && next.bufferIndex == previous.bufferIndex+1
	}
	return readSpan{reads[:count], isDirect}
}

// performBatch performs in parallel as many of the reads as one scratch buffer allows, and returns the rest.
func (s *Store) performBatch(plan *readPlan, reads []blockRead) []blockRead {
	buffer := plan.buffer
	var spans []readSpan
	var requests []vfs.Request
	var scratch []byte
	for usedBytes := 0; len(reads) > 0 && usedBytes+maxReadBytes <= scratchBufferBytes; {
		span := findSpan(reads)
		reads = reads[len(span.reads):]
		first := &span.reads[0]
		length := int(span.reads[len(span.reads)-1].Location-first.Location) + BlockSizeBytes
		destination := buffer[first.bufferIndex*BlockSizeBytes:]
		if span.isDirect = span.isDirect || plan.isSparse; !span.isDirect {
			if scratch == nil {
				scratch = takeScratchBuffer()
			}
			destination = scratch[usedBytes:]
			usedBytes += length
		}
		spans = append(spans, span)
		requests = append(requests, vfs.Request{Source: first.segment.File, Buffer: destination[:length], Offset: int64(first.Location.GetOffset())})
	}
	if scratch != nil {
		defer releaseScratchBuffer(scratch)
	}
	if plan.queueBytes == 0 && len(requests) > 1 { // One queue for all clients keeps the disk busier (journal/store.md).
		vfs.AwaitReads(s.options.Filesystem, requests)
	} else {
		s.options.Filesystem.ReadBatch(requests)
	}
	for index, span := range spans {
		span.completeSpan(&requests[index], buffer)
	}
	return reads
}

// completeSpan copies the blocks to buffer, unless the request failed.
func (p readSpan) completeSpan(request *vfs.Request, buffer []byte) {
	for index := range p.reads {
		read := &p.reads[index]
		read.isUnreadable = request.Err != nil
		if !read.isUnreadable && !p.isDirect {
			copy(getBlockData(buffer, read.bufferIndex), request.Buffer[read.Location-p.reads[0].Location:])
		}
	}
}

// readPlan collects the blocks that a lookup needs from disk.
type readPlan struct {
	reads  []blockRead
	buffer []byte
	// queueBytes, unless it is 0, bounds the work in the disk's queue, which delays commits.
	queueBytes int
	// isSparse means that assignSparseBuffer has left room in buffer for the gaps between the blocks.
	isSparse bool
	// cachedPlaceholders are the corrupt blocks that were in memory.
	cachedPlaceholders corruptionList
}

// addBlock arranges for the data of source, if it has any, to reach block bufferIndex of p.buffer.
func (p *readPlan) addBlock(identity log.BlockIdentity, source blockSource, bufferIndex int) {
	if source.data != nil {
		copy(getBlockData(p.buffer, bufferIndex), source.data)
		if IsPlaceholder(source.data, source.Checksum) {
			p.cachedPlaceholders = append(p.cachedPlaceholders, &CorruptionError{identity.Group, identity.Volume, identity.Block, identity.Sequence, source.Checksum})
		}
	} else if source.Location != 0 {
		p.reads = append(p.reads, blockRead{BlockIdentity: identity, BlockReference: source.BlockReference, bufferIndex: bufferIndex})
	}
}

func (p *readPlan) allocateBuffer(blockCount int) {
	p.buffer = vfs.AllocateBuffer(blockCount * BlockSizeBytes)
}
