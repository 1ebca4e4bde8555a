// Package log writes commits to segments as frames, and reads them back after a restart.
// It does not interpret their payloads.
package log

import (
	"errors"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// A log segment or a segment of relocated blocks is a chain of frames. A frame is a header, padded
// to whole blocks, followed by data blocks. The header is:
//
//	checksum(4) headerBytes(4) nonce(8) frameNumber(8) commitNumber(8)
//	blockCount(4) summaryBytes(4) flags(1) summary payload
//
// The checksum covers the rest of the unpadded header. The summary names the frame's blocks, as
// runs of the integers group, volume, block, sequence and count. The payloads of a commit's frames
// together are its mutations. A writer leaves a segment when less than minFrameBytes remains
// before the segment's summary (summary.go).
//
// The nonce is secret and changes at every OpenStore, so neither a stale frame in a recycled file nor
// a client's block that imitates a header can extend the log. Relocated blocks have the nonce 0.
const (
	FrameFixedBytes     = 41
	maxSummaryRunBytes  = 10 + 5 + 6 + 10 + 2
	minFrameBytes       = 2 * codec.BlockSizeBytes
	maxFrameBytes       = 1<<20 + 64<<10
	MaxWriteBytes       = 4 * maxFrameBytes
	frameReadAheadBytes = 256 << 10
)

const (
	flagEndsCommit = 1 << 0
	// flagOverlapsPredecessor means that the previous commit was still being written when this one
	// started. The one before that was durable. Only store format 5 and later have this flag.
	flagOverlapsPredecessor = 1 << 1
)

// ErrInvalidFrame reports bytes that are not the expected frame, as at the end of the log.
var ErrInvalidFrame = errors.New("invalid frame header")

// Frame is a decoded frame header.
type Frame struct {
	nonce, frameNumber, commitNumber uint64
	endsCommit, overlapsPredecessor  bool
	blockCount                       uint64
	summary, payload                 []byte
}

func (f *Frame) getHeaderBytes() uint64 {
	return codec.RoundUp(uint64(FrameFixedBytes+len(f.summary)+len(f.payload)), codec.BlockSizeBytes)
}

func (f *Frame) GetSizeBytes() uint64 { return f.getHeaderBytes() + f.blockCount*codec.BlockSizeBytes }

// encodeHeader fills the first getHeaderBytes of buffer.
func (f *Frame) encodeHeader(buffer []byte) {
	header := codec.ByteOrder.AppendUint32(buffer[:4], uint32(FrameFixedBytes+len(f.summary)+len(f.payload)))
	for _, value := range [...]uint64{f.nonce, f.frameNumber, f.commitNumber} {
		header = codec.ByteOrder.AppendUint64(header, value)
	}
	header = codec.ByteOrder.AppendUint32(codec.ByteOrder.AppendUint32(header, uint32(f.blockCount)), uint32(len(f.summary)))
	flags := codec.ConvertToInteger(f.endsCommit)*flagEndsCommit |
		codec.ConvertToInteger(f.overlapsPredecessor)*flagOverlapsPredecessor
	header = append(append(append(header, byte(flags)), f.summary...), f.payload...)
	codec.ByteOrder.PutUint32(header, codec.ComputeChecksum(header[4:]))
	clear(buffer[len(header):f.getHeaderBytes()])
}

// decodeFrame decodes the header at the start of data. The result refers to data.
func decodeFrame(data []byte) (Frame, error) {
	if len(data) < FrameFixedBytes {
		return Frame{}, ErrInvalidFrame
	}
	headerBytes, summaryEnd := int(codec.ByteOrder.Uint32(data[4:])), FrameFixedBytes+int(codec.ByteOrder.Uint32(data[36:]))
	if headerBytes > len(data) || summaryEnd > headerBytes || codec.ByteOrder.Uint32(data) != codec.ComputeChecksum(data[4:headerBytes]) {
		return Frame{}, ErrInvalidFrame
	}
	decoded := Frame{
		nonce: codec.ByteOrder.Uint64(data[8:]), frameNumber: codec.ByteOrder.Uint64(data[16:]), commitNumber: codec.ByteOrder.Uint64(data[24:]),
		blockCount: uint64(codec.ByteOrder.Uint32(data[32:])),
		endsCommit: data[40]&flagEndsCommit != 0, overlapsPredecessor: data[40]&flagOverlapsPredecessor != 0,
		summary: data[FrameFixedBytes:summaryEnd], payload: data[summaryEnd:headerBytes],
	}
	if decoded.GetSizeBytes() > maxFrameBytes {
		return Frame{}, ErrInvalidFrame
	}
	return decoded, nil
}

// AppendStoredBlocks decodes the summary of the frame at address.
func (f *Frame) AppendStoredBlocks(blocks []StoredBlock, address segment.Location) ([]StoredBlock, error) {
	d := codec.Decoder{Data: f.summary}
	return readStoredBlocks(&d, blocks, address+segment.Location(f.getHeaderBytes()), f.blockCount)
}

// readStoredBlocks decodes the runs of blockCount consecutive blocks from address on.
func readStoredBlocks(d *codec.Decoder, blocks []StoredBlock, address segment.Location, blockCount uint64) ([]StoredBlock, error) {
	for remainingCount := blockCount; remainingCount > 0; {
		identity := BlockIdentity{GroupID(d.ReadInteger()), VolumeID(d.ReadInteger()), d.ReadInteger(), Sequence(d.ReadInteger())}
		count := d.ReadInteger()
		if count == 0 || count > remainingCount {
			return blocks, ErrInvalidFrame
		}
		for range count {
			blocks = append(blocks, StoredBlock{identity, address})
			identity.Block++
			address += codec.BlockSizeBytes
		}
		remainingCount -= count
	}
	return blocks, nil
}

// ShortHeader is a frame header of one block that is stored outside the log.
type ShortHeader struct {
	Frame
	Block []byte
}

// DecodeShortHeader reports whether block is a whole header with nonce. The result refers to block.
func DecodeShortHeader(block []byte, nonce uint64) (_ ShortHeader, isValid bool) {
	decoded, err := decodeFrame(block)
	return ShortHeader{decoded, block}, err == nil && decoded.nonce == nonce
}

// CountDurableCommits returns the number of the first commit that may not have been durable when the
// write of this frame started.
func (f *Frame) CountDurableCommits() uint64 {
	return f.commitNumber - codec.ConvertToInteger(f.overlapsPredecessor)
}
