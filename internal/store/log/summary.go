package log

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// A segment of frames that has at least minSummarizedSegmentBytes ends with an area for its summary.
// For each frame with blocks, the summary has the integers first data block and blockCount, then
// the frame's own summary. It saves garbage collection from reading every frame header.
//
// The summary is only a cache. It is written after the segment's last frame and is never synced.
// The manifest has its length and checksum, so a stale or torn one is detected. A segment has none
// if it was open during a restart, or if the summary exceeds the area.
const (
	MinSummarizedSegmentBytes = 512 << 10
	summaryBytesPerBlock      = 24
)

// ComputeFrameAreaBytes returns the offset at which a segment's frames end and its summary starts.
func ComputeFrameAreaBytes(segmentBytes uint64) uint64 {
	if segmentBytes < MinSummarizedSegmentBytes {
		return segmentBytes
	}
	return segmentBytes - codec.RoundUp(segmentBytes/codec.BlockSizeBytes*summaryBytesPerBlock, codec.BlockSizeBytes)
}

// WriteSummary stores summary in target, if it fits. It reuses and may grow *scratch.
func WriteSummary(target *segment.Segment, summary []byte, scratch *[]byte) error {
	length := codec.RoundUp(uint64(len(summary)), codec.BlockSizeBytes)
	if length == 0 || length > getSummaryAreaBytes(target) {
		return nil
	}
	buffer := segment.ExtendBuffer((*scratch)[:0], int(length))
	*scratch = buffer
	clear(buffer[copy(buffer, summary):])
	target.Summary = segment.SummaryReference{Length: uint32(len(summary)), Checksum: codec.ComputeChecksum(summary)}
	if err := target.WriteRange(buffer, getFrameAreaBytes(target), segment.BackgroundRequestBytes); err != nil {
		return fmt.Errorf("write summary: segment=%d: %w", target.Number, err)
	}
	return nil
}

// ReadSummary appends the blocks of a sealed segment, and reports whether it has a valid summary.
func ReadSummary(blocks []StoredBlock, source *segment.Segment, scratch *[]byte) ([]StoredBlock, bool) {
	if source.Summary.Length == 0 {
		return blocks, false
	}
	buffer := segment.ExtendBuffer((*scratch)[:0], int(codec.RoundUp(uint64(source.Summary.Length), codec.BlockSizeBytes)))
	*scratch = buffer
	for start := 0; start < len(buffer); start += segment.BackgroundRequestBytes {
		if source.ReadRange(buffer[start:min(start+segment.BackgroundRequestBytes, len(buffer))], int64(getFrameAreaBytes(source))+int64(start)) != nil {
			return blocks, false
		}
	}
	summary := buffer[:source.Summary.Length]
	if codec.ComputeChecksum(summary) != source.Summary.Checksum {
		return blocks, false
	}
	decoded, err := decodeSummary(blocks, summary, source.Number, source.LengthBytes/codec.BlockSizeBytes)
	if err != nil {
		return blocks, false
	}
	return decoded, true
}

// decodeSummary appends the blocks of a segment whose frames take segmentBlockCount blocks.
func decodeSummary(blocks []StoredBlock, summary []byte, segmentNumber uint32, segmentBlockCount uint64) (_ []StoredBlock, err error) {
	d := codec.Decoder{Data: summary}
	for endBlock := uint64(0); len(d.Data) > 0 && err == nil; {
		firstBlock, blockCount := d.ReadInteger(), d.ReadInteger()
		if firstBlock <= endBlock || firstBlock > segmentBlockCount || blockCount > segmentBlockCount-firstBlock {
			return blocks, ErrInvalidFrame
		}
		blocks, err = readStoredBlocks(&d, blocks, segment.MakeLocation(segmentNumber, firstBlock*codec.BlockSizeBytes), blockCount)
		endBlock = firstBlock + blockCount
	}
	return blocks, err
}

func getFrameAreaBytes(g *segment.Segment) uint64 { return ComputeFrameAreaBytes(g.GetSizeBytes()) }

func getSummaryAreaBytes(g *segment.Segment) uint64 { return g.GetSizeBytes() - getFrameAreaBytes(g) }
