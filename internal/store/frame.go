package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/vfs"
)

// A log segment or a segment of relocated blocks is a chain of frames. A frame is a header, padded
// to whole blocks, followed by data blocks. The header is:
//
//	checksum(4) headerBytes(4) nonce(8) frameNumber(8) commitNumber(8)
//	blockCount(4) summaryBytes(4) endsCommit(1) summary payload
//
// The checksum covers the rest of the unpadded header. The summary names the frame's blocks, as
// runs of the integers group, volume, block, sequence and count. The payloads of a commit's frames
// together are its mutations. A writer leaves a segment when less than minFrameBytes remains
// before the segment's summary (summary.go).
//
// The nonce is secret and changes at every OpenStore, so neither a stale frame in a recycled file nor
// a client's block that imitates a header can extend the log. Relocated blocks have the nonce 0.
const (
	frameFixedBytes     = 41
	maxSummaryRunBytes  = 10 + 5 + 6 + 10 + 2
	minFrameBytes       = 2 * BlockSizeBytes
	maxFrameBytes       = 1<<20 + 64<<10
	maxWriteBytes       = 4 * maxFrameBytes
	frameReadAheadBytes = 256 << 10
)

var errInvalidFrame = errors.New("invalid frame header")

type frame struct {
	nonce, frameNumber, commitNumber uint64
	endsCommit                       bool
	blockCount                       uint64
	summary, payload                 []byte
}

func (f *frame) getHeaderBytes() uint64 {
	return roundUp(uint64(frameFixedBytes+len(f.summary)+len(f.payload)), BlockSizeBytes)
}

func (f *frame) getSizeBytes() uint64 { return f.getHeaderBytes() + f.blockCount*BlockSizeBytes }

// encodeHeader fills the first getHeaderBytes of buffer.
func (f *frame) encodeHeader(buffer []byte) {
	header := byteOrder.AppendUint32(buffer[:4], uint32(frameFixedBytes+len(f.summary)+len(f.payload)))
	for _, value := range [...]uint64{f.nonce, f.frameNumber, f.commitNumber} {
		header = byteOrder.AppendUint64(header, value)
	}
	header = byteOrder.AppendUint32(byteOrder.AppendUint32(header, uint32(f.blockCount)), uint32(len(f.summary)))
	header = append(append(append(header, byte(convertToInteger(f.endsCommit))), f.summary...), f.payload...)
	byteOrder.PutUint32(header, ComputeChecksum(header[4:]))
	clear(buffer[len(header):f.getHeaderBytes()])
}

// decodeFrame decodes the header at the start of data. The result refers to data.
func decodeFrame(data []byte) (frame, error) {
	if len(data) < frameFixedBytes {
		return frame{}, errInvalidFrame
	}
	headerBytes, summaryEnd := int(byteOrder.Uint32(data[4:])), frameFixedBytes+int(byteOrder.Uint32(data[36:]))
	if headerBytes > len(data) || summaryEnd > headerBytes || byteOrder.Uint32(data) != ComputeChecksum(data[4:headerBytes]) {
		return frame{}, errInvalidFrame
	}
	decoded := frame{
		nonce: byteOrder.Uint64(data[8:]), frameNumber: byteOrder.Uint64(data[16:]), commitNumber: byteOrder.Uint64(data[24:]),
		blockCount: uint64(byteOrder.Uint32(data[32:])), endsCommit: data[40] != 0,
		summary: data[frameFixedBytes:summaryEnd], payload: data[summaryEnd:headerBytes],
	}
	if decoded.getSizeBytes() > maxFrameBytes {
		return frame{}, errInvalidFrame
	}
	return decoded, nil
}

// storedBlock is a block and where it was written.
type storedBlock struct {
	blockIdentity
	location location
}

// appendStoredBlocks decodes the summary of the frame at address.
func (f *frame) appendStoredBlocks(blocks []storedBlock, address location) ([]storedBlock, error) {
	d := decoder{data: f.summary}
	return d.readStoredBlocks(blocks, address+location(f.getHeaderBytes()), f.blockCount)
}

// readStoredBlocks decodes the runs of blockCount consecutive blocks from address on.
func (d *decoder) readStoredBlocks(blocks []storedBlock, address location, blockCount uint64) ([]storedBlock, error) {
	for remainingCount := blockCount; remainingCount > 0; {
		identity := blockIdentity{GroupID(d.readInteger()), VolumeID(d.readInteger()), d.readInteger(), Sequence(d.readInteger())}
		count := d.readInteger()
		if count == 0 || count > remainingCount {
			return blocks, errInvalidFrame
		}
		for range count {
			blocks = append(blocks, storedBlock{identity, address})
			identity.block++
			address += BlockSizeBytes
		}
		remainingCount -= count
	}
	return blocks, nil
}

// blockRun is consecutive blocks of one version to write. Writing sets the location of each reference.
type blockRun struct {
	blockIdentity
	data       []byte
	references []blockReference
}

// logCursor is where the next frame goes, and the numbers that it carries.
type logCursor struct {
	segment                           *segment
	offset, frameNumber, commitNumber uint64
}

func (c *logCursor) needsSegment(frameAreaBytes uint64) bool {
	return c.segment == nil || c.offset+minFrameBytes > frameAreaBytes
}

type frameWriter struct {
	logCursor
	nonce uint64
	// buffer holds the frames that end at offset and are not yet written.
	buffer, summary []byte
	// segmentSummary is nil unless it covers all frames of the segment.
	segmentSummary []byte
}

// writeFrames writes payload and runs as one commit, with one write for each segment and each
// requestBytes. It does not sync. It consumes runs, and returns the segments that it wrote.
func (s *Store) writeFrames(w *frameWriter, payload []byte, runs []blockRun, requestBytes int, allocateSegment func() (*segment, error)) ([]segmentExtent, error) {
	var extents []segmentExtent
	frameAreaBytes := s.limits.frameAreaBytes
	for endsCommit := false; !endsCommit; {
		if w.needsSegment(frameAreaBytes) {
			allocated, err := allocateSegment()
			if err != nil {
				return nil, err
			}
			w.segment, w.offset = allocated, 0
			if frameAreaBytes < s.options.SegmentBytes {
				w.segmentSummary = make([]byte, 0, s.options.SegmentBytes-frameAreaBytes)
			}
		}
		payload, runs = w.bufferFrame(payload, runs, min(frameAreaBytes-w.offset, maxFrameBytes))
		endsCommit = len(payload) == 0 && len(runs) == 0
		endsExtent := endsCommit || w.needsSegment(frameAreaBytes)
		if endsExtent || len(w.buffer)+maxFrameBytes > maxWriteBytes {
			if err := s.writeSegment(w.segment, w.buffer, w.offset-uint64(len(w.buffer)), requestBytes); err != nil {
				return nil, err
			}
			w.buffer = w.buffer[:0]
		}
		if w.needsSegment(frameAreaBytes) {
			extents = append(extents, segmentExtent{w.segment, w.offset, w.segmentSummary})
		} else if endsCommit {
			extents = append(extents, segmentExtent{segment: w.segment, endOffset: w.offset})
		}
	}
	w.commitNumber++
	return extents, nil
}

// bufferFrame appends a frame of at most limitBytes to w.buffer, and returns what did not fit.
func (w *frameWriter) bufferFrame(payload []byte, runs []blockRun, limitBytes uint64) ([]byte, []blockRun) {
	f := frame{nonce: w.nonce, frameNumber: w.frameNumber, commitNumber: w.commitNumber, summary: w.summary[:0]}
	f.payload = payload[:min(uint64(len(payload)), limitBytes-frameFixedBytes)]
	remainingCount := uint64(0)
	for _, run := range runs {
		headerBytes := roundUp(uint64(frameFixedBytes+len(f.payload)+len(f.summary)+maxSummaryRunBytes), BlockSizeBytes)
		usedBytes := min(headerBytes+f.blockCount*BlockSizeBytes, limitBytes)
		count := min(uint64(len(run.references)), (limitBytes-usedBytes)/BlockSizeBytes)
		if count > 0 {
			f.summary = appendIntegers(f.summary, uint64(run.group), uint64(run.volume), run.block, uint64(run.sequence), count)
			f.blockCount += count
		}
		if remainingCount = uint64(len(run.references)) - count; remainingCount > 0 {
			break
		}
	}
	f.endsCommit = remainingCount == 0 && len(f.payload) == len(payload)
	start := len(w.buffer)
	w.buffer = extendBuffer(w.buffer, int(f.getSizeBytes()))
	f.encodeHeader(w.buffer[start:])
	w.offset += f.getHeaderBytes()
	if w.segmentSummary != nil && f.blockCount > 0 {
		w.segmentSummary = append(appendIntegers(w.segmentSummary, w.offset/BlockSizeBytes, f.blockCount), f.summary...)
	}
	for data := w.buffer[start+int(f.getHeaderBytes()):]; len(data) > 0; {
		run := &runs[0]
		copiedBytes := copy(data, run.data)
		count := copiedBytes / BlockSizeBytes
		for index := range count {
			run.references[index].location = makeLocation(w.segment.number, w.offset)
			w.offset += BlockSizeBytes
		}
		data, run.data, run.references = data[copiedBytes:], run.data[copiedBytes:], run.references[count:]
		if run.block += uint64(count); len(run.data) == 0 {
			runs = runs[1:]
		}
	}
	w.summary = f.summary
	w.frameNumber++
	return payload[len(f.payload):], runs
}

// extendBuffer lengthens an aligned buffer by addedBytes of arbitrary content.
func extendBuffer(buffer []byte, addedBytes int) []byte {
	length := len(buffer) + addedBytes
	if length > cap(buffer) {
		capacity := roundUp(uint64(max(length, 2*cap(buffer))), BlockSizeBytes)
		allocateBuffer := vfs.AllocateBuffer
		if capacity > vfs.HugePageBytes/4 {
			allocateBuffer = vfs.AllocateHugeBuffer
		}
		buffer = append(allocateBuffer(int(capacity))[:0], buffer...)
	}
	return buffer[:length]
}

// frameReader reads headers. It reads ahead after small frames, and skips the data of large ones.
type frameReader struct {
	frameAreaBytes, readAheadBytes uint64
	file                           *segmentFile
	bufferOffset                   uint64
	buffer                         []byte
}

// readBytes returns length bytes at offset, both aligned, valid until the next call.
func (r *frameReader) readBytes(file *segmentFile, offset, length uint64) ([]byte, error) {
	if file != r.file || offset < r.bufferOffset || offset+length > r.bufferOffset+uint64(len(r.buffer)) {
		r.file, r.bufferOffset = nil, offset
		r.buffer = extendBuffer(r.buffer[:0], int(min(max(length, r.readAheadBytes), r.frameAreaBytes-offset)))
		err := file.ReadRange(r.buffer, int64(offset))
		if err != nil { // An unreadable data block must not hide a header.
			r.buffer = r.buffer[:length]
			err = file.readValidRange(r.buffer, offset, acceptAnyData)
		}
		if err != nil {
			return nil, fmt.Errorf("read frame: %w", err)
		}
		r.file = file
	}
	return slices.Clip(r.buffer[offset-r.bufferOffset:][:length]), nil
}

// readFrame returns errInvalidFrame unless a valid header is at offset. If nonce is not 0, the
// header must have it. The result is valid until the next call.
func (r *frameReader) readFrame(file *segmentFile, offset, nonce uint64) (frame, error) {
	data, err := r.readBytes(file, offset, BlockSizeBytes)
	if err != nil {
		return frame{}, err
	}
	headerBytes := roundUp(uint64(byteOrder.Uint32(data[4:])), BlockSizeBytes)
	if nonce != 0 && byteOrder.Uint64(data[8:]) != nonce || headerBytes > min(maxFrameBytes, r.frameAreaBytes-offset) {
		return frame{}, errInvalidFrame
	}
	if data, err = r.readBytes(file, offset, headerBytes); err != nil {
		return frame{}, err
	}
	decoded, err := decodeFrame(data)
	if err != nil || offset+decoded.getSizeBytes() > r.frameAreaBytes {
		return frame{}, errInvalidFrame
	}
	r.readAheadBytes = 0
	if decoded.getSizeBytes() < frameReadAheadBytes/4 {
		r.readAheadBytes = frameReadAheadBytes
	}
	return decoded, nil
}
