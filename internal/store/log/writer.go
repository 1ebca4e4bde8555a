package log

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Extent says that a segment has been written up to endOffset.
type Extent struct {
	Segment   *segment.Segment
	EndOffset uint64
	// Summary is not nil if the segment is full and the writer has seen all its frames.
	Summary []byte
}

// Cursor is where the next frame goes, and the numbers that it carries.
type Cursor struct {
	Segment                           *segment.Segment
	Offset, FrameNumber, CommitNumber uint64
}

func (c *Cursor) needsSegment() bool {
	return c.Segment == nil || c.Offset+minFrameBytes > getFrameAreaBytes(c.Segment)
}

// Writer appends commits to a chain of segments. It is not safe for concurrent use.
type Writer struct {
	Cursor
	Nonce uint64
	// frames is the framesBytes that end at Offset and are not yet written. It refers to the data of the
	// runs, and to buffer, which has the headers and the copies of the data that is not aligned.
	frames          vfs.Vector
	framesBytes     uint64
	buffer, summary []byte
	// segmentSummary is nil unless it covers all frames of the segment.
	segmentSummary []byte
	// previousFrames and previousBuffer are those of the previous EncodeCommit, whose write may be in flight.
	previousFrames vfs.Vector
	previousBuffer []byte
}

// WriteFrames writes payload and runs as one commit, with one write for each segment and each
// requestBytes. It does not sync. It consumes runs, and returns the segments that it wrote.
func (w *Writer) WriteFrames(payload []byte, runs []BlockRun, requestBytes int, allocateSegment func() (*segment.Segment, error)) ([]Extent, error) {
	var extents []Extent
	clear(w.previousFrames)
	w.dropFrames()
	for endsCommit := false; !endsCommit; {
		if w.needsSegment() {
			allocated, err := allocateSegment()
			if err != nil {
				return nil, err
			}
			w.Segment, w.Offset = allocated, 0
			if areaBytes := getSummaryAreaBytes(allocated); areaBytes > 0 {
				w.segmentSummary = make([]byte, 0, areaBytes)
			}
		}
		payload, runs = w.bufferFrame(payload, runs, min(getFrameAreaBytes(w.Segment)-w.Offset, maxFrameBytes), false)
		endsCommit = len(payload) == 0 && len(runs) == 0
		endsExtent := endsCommit || w.needsSegment()
		if endsExtent || w.framesBytes+maxFrameBytes > MaxWriteBytes {
			if err := w.Segment.WriteVector(w.frames, w.Offset-w.framesBytes, requestBytes); err != nil {
				return nil, err
			}
			w.dropFrames()
		}
		if w.needsSegment() {
			extents = append(extents, Extent{w.Segment, w.Offset, w.segmentSummary})
		} else if endsCommit {
			extents = append(extents, Extent{Segment: w.Segment, EndOffset: w.Offset})
		}
	}
	w.CommitNumber++
	return extents, nil
}

// HasFrameRoom reports whether one frame of sizeBytes is permitted, and leaves room in the segment.
func (w *Writer) HasFrameRoom(sizeBytes uint64) bool {
	end := Cursor{Segment: w.Segment, Offset: w.Offset + sizeBytes}
	return sizeBytes <= maxFrameBytes && !end.needsSegment()
}

// EncodeCommit is WriteFrames without I/O. It returns a frame that ends at the cursor, and whose first
// buffer is its header. The caller must write the frame before it changes the data of runs, calls
// WriteFrames, or encodes the commit after the next. isOverlapping means that the previous commit is
// not durable yet. Without HasFrameRoom for the commit, EncodeCommit returns nil and changes nothing.
func (w *Writer) EncodeCommit(payload []byte, runs []BlockRun, isOverlapping bool) (frame vfs.Vector) {
	headerBytes := uint64(FrameFixedBytes + len(payload) + len(runs)*maxSummaryRunBytes)
	limitBytes := codec.RoundUp(headerBytes, codec.BlockSizeBytes)
	for _, run := range runs {
		limitBytes += uint64(len(run.Data))
	}
	if !w.HasFrameRoom(limitBytes) {
		return nil
	}
	w.frames, w.previousFrames = w.previousFrames, w.frames
	w.buffer, w.previousBuffer = w.previousBuffer, w.buffer
	w.dropFrames()
	if payload, runs = w.bufferFrame(payload, runs, limitBytes, isOverlapping); len(payload)+len(runs) > 0 {
		panic(fmt.Sprintf("limitBytes=%d leaves payloadBytes=%d runCount=%d", limitBytes, len(payload), len(runs)))
	}
	w.CommitNumber++
	return w.frames
}

func (w *Writer) dropFrames() {
	clear(w.frames)
	w.frames, w.framesBytes, w.buffer = w.frames[:0], 0, w.buffer[:0]
}

// allocateBytes returns aligned memory that is valid until dropFrames.
func (w *Writer) allocateBytes(sizeBytes int) []byte {
	w.buffer = segment.ExtendBuffer(w.buffer, sizeBytes)
	return w.buffer[len(w.buffer)-sizeBytes:]
}

// appendData adds whole blocks to w.frames. It copies them only if the disk cannot read them in place.
func (w *Writer) appendData(data []byte) {
	if !vfs.IsAligned(data) {
		data = append(w.allocateBytes(len(data))[:0], data...)
	}
	w.frames = append(w.frames, data)
	w.framesBytes += uint64(len(data))
	w.Offset += uint64(len(data))
}

// bufferFrame appends a frame of at most limitBytes to w.frames, and returns what did not fit.
func (w *Writer) bufferFrame(
	payload []byte, runs []BlockRun, limitBytes uint64, isOverlapping bool,
) ([]byte, []BlockRun) {
	f := Frame{nonce: w.Nonce, frameNumber: w.FrameNumber, commitNumber: w.CommitNumber, summary: w.summary[:0]}
	f.overlapsPredecessor = isOverlapping
	f.payload = payload[:min(uint64(len(payload)), limitBytes-FrameFixedBytes)]
	remainingCount := uint64(0)
	for _, run := range runs {
		headerBytes := codec.RoundUp(uint64(FrameFixedBytes+len(f.payload)+len(f.summary)+maxSummaryRunBytes), codec.BlockSizeBytes)
		usedBytes := min(headerBytes+f.blockCount*codec.BlockSizeBytes, limitBytes)
		count := min(uint64(len(run.References)), (limitBytes-usedBytes)/codec.BlockSizeBytes)
		if count > 0 {
			f.summary = codec.AppendIntegers(f.summary, uint64(run.Group), uint64(run.Volume), run.Block, uint64(run.Sequence), count)
			f.blockCount += count
		}
		if remainingCount = uint64(len(run.References)) - count; remainingCount > 0 {
			break
		}
	}
	f.endsCommit = remainingCount == 0 && len(f.payload) == len(payload)
	header := w.allocateBytes(int(f.getHeaderBytes()))
	f.encodeHeader(header)
	w.appendData(header)
	if w.segmentSummary != nil && f.blockCount > 0 {
		w.segmentSummary = append(codec.AppendIntegers(w.segmentSummary, w.Offset/codec.BlockSizeBytes, f.blockCount), f.summary...)
	}
	for remainingCount := int(f.blockCount); remainingCount > 0; {
		run := &runs[0]
		count := min(len(run.References), remainingCount)
		for index := range count {
			run.References[index].Location = segment.MakeLocation(w.Segment.Number, w.Offset+uint64(index)*codec.BlockSizeBytes)
		}
		w.appendData(run.Data[:count*codec.BlockSizeBytes])
		remainingCount -= count
		run.Data, run.References = run.Data[count*codec.BlockSizeBytes:], run.References[count:]
		if run.Block += uint64(count); len(run.Data) == 0 {
			runs = runs[1:]
		}
	}
	w.summary = f.summary
	w.FrameNumber++
	return payload[len(f.payload):], runs
}
