// Package compression encodes the chunks of messages between regions. journal/compression.md
// compares the codecs.
//
// Each section of a message (pool.CompressionPlan) is encoded by itself, and no state outlasts it.
// So a size never reveals whether one group's data occurs in another's, and every node that sends
// the same section sends the same number of bytes.
//
// A chunk in pool.EncodingS2 is one s2 block. A chunk in pool.EncodingFrames has one frame for each
// section, and one for the bytes before the first:
//
//	frame:        kind(1) decodedBytes(uvarint) bodyBytes(uvarint) body
//	frameStored:  the decoded bytes
//	frameS2:      one s2 block
//	frameHuffman: blockBytes(uvarint), then an s2 block of that size as a huff0 table and four streams
//
// Frames have no checksum, since the messages carry their own.
package compression

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/epochvol/epochvol/internal/pool"
)

const (
	frameStored byte = iota
	frameS2
	frameHuffman
)

const (
	// MaxChunkBytes bounds a chunk before its encoding.
	MaxChunkBytes = 128 << 10
	// A longer section is divided at maxSectionBytes, the limit of the smallest log batch. A resend
	// in such batches would otherwise be larger than the first transmission.
	maxSectionBytes = 64 << 10
	// A section or an s2 block below minCodedBytes saves too little for the fixed cost of a codec.
	minCodedBytes = 512
)

// Chunk is the bytes [Start, End) of Message.
type Chunk struct {
	Message    *pool.Vector
	Start, End int
}

// section is the part of a chunk that becomes one frame.
type section struct {
	pieces      [][]byte
	byteCount   int
	mayCompress bool
}

// codec holds the storage for one chunk's encoding or decoding.
type codec struct {
	pool.Counter
	pieces, blocks               [][]byte
	joined, block, coded, output []byte
	encodingTable, decodingTable huff0.Scratch
}

var codecs = pool.Pool[codec, *codec]{MaxIdleCount: 16}

// ResetObject implements pool.Object. It keeps all storage, which the size of a chunk bounds.
func (*codec) ResetObject() {}

// bufferCursor reads ascending ranges of a message. buffers[0] starts at the message's byte offset.
type bufferCursor struct {
	buffers [][]byte
	offset  int
}

// appendRange appends the parts of the buffers that hold the bytes [start, end).
func (c *bufferCursor) appendRange(pieces [][]byte, start, end int) [][]byte {
	for start < end {
		for c.offset+len(c.buffers[0]) <= start {
			c.offset += len(c.buffers[0])
			c.buffers = c.buffers[1:]
		}
		piece := c.buffers[0][start-c.offset : min(len(c.buffers[0]), end-c.offset)]
		pieces = append(pieces, piece)
		start += len(piece)
	}
	return pieces
}

// visitSections calls visit for each section of chunk in order, until it returns false.
func (c *codec) visitSections(chunk Chunk, visit func(section) bool) {
	buffers, sections := chunk.Message.Slices, chunk.Message.Compression.Sections
	headerBytes := 0
	for _, buffer := range buffers {
		headerBytes += len(buffer)
	}
	for _, next := range sections {
		headerBytes -= next.ByteCount
	}
	cursor := bufferCursor{buffers: buffers}
	visitRange := func(start, end int, mayCompress bool) bool {
		end = min(end, chunk.End)
		for start = max(start, chunk.Start); start < end; start += maxSectionBytes {
			byteCount := min(end-start, maxSectionBytes)
			c.pieces = cursor.appendRange(c.pieces[:0], start, start+byteCount)
			shouldContinue := visit(section{c.pieces, byteCount, mayCompress})
			clear(c.pieces)
			if !shouldContinue {
				return false
			}
		}
		return true
	}
	shouldContinue := visitRange(0, headerBytes, false)
	for start := headerBytes; shouldContinue && len(sections) > 0; sections = sections[1:] {
		end := start + sections[0].ByteCount
		shouldContinue = visitRange(start, end, true)
		start = end
	}
}

// IsCompressible reports whether EncodeChunk is likely to shrink chunk. It reads only samples.
func IsCompressible(chunk Chunk) (isCompressible bool) {
	if chunk.Message.Compression.Encoding == pool.EncodingNone {
		return false
	}
	c := codecs.AllocateObject()
	defer codecs.ReleaseObject(c)
	c.visitSections(chunk, func(next section) bool {
		isCompressible = next.isCompressible()
		return !isCompressible
	})
	return isCompressible
}

// EncodeChunk returns chunk in its message's encoding, with one reference, or nil if that is not
// smaller than chunk.
func EncodeChunk(chunk Chunk) *pool.Buffer {
	c := codecs.AllocateObject()
	defer codecs.ReleaseObject(c)
	c.output = c.output[:0]
	switch chunk.Message.Compression.Encoding {
	case pool.EncodingNone:
		return nil
	case pool.EncodingS2:
		c.encodeSingleBlock(chunk)
	case pool.EncodingFrames:
		c.visitSections(chunk, c.encodeSection)
	}
	if len(c.output) >= chunk.End-chunk.Start {
		return nil
	}
	return pool.CopyToBuffer(c.output)
}

// encodeSingleBlock sets output. An s2 block cannot store bytes, so the header is encoded too.
func (c *codec) encodeSingleBlock(chunk Chunk) {
	c.blocks, c.block = c.blocks[:0], c.block[:0]
	c.visitSections(chunk, func(next section) bool {
		blockStart := len(c.block)
		c.block = appendS2Block(c.block, c.joinPieces(next))
		c.blocks = append(c.blocks, c.block[blockStart:])
		return true
	})
	var err error
	if c.output, err = s2.ConcatBlocks(slices.Grow(c.output, len(c.block)), c.blocks...); err != nil {
		panic(fmt.Sprintf("concatenate blockCount=%d: %v", len(c.blocks), err))
	}
}

// encodeSection appends a frame to output, and returns true.
func (c *codec) encodeSection(next section) bool {
	if next.isCompressible() {
		c.block = appendS2Block(c.block[:0], c.joinPieces(next))
		kind, body := frameS2, c.block
		if coded := c.encodeHuffman(c.block); coded != nil {
			kind, body = frameHuffman, coded
		}
		if len(body) < next.byteCount {
			c.appendFrameHeader(kind, next.byteCount, len(body))
			c.output = append(c.output, body...)
			return true
		}
	}
	c.appendFrameHeader(frameStored, next.byteCount, next.byteCount)
	for _, piece := range next.pieces {
		c.output = append(c.output, piece...)
	}
	return true
}

func (c *codec) appendFrameHeader(kind byte, decodedBytes, bodyBytes int) {
	c.output = append(c.output, kind)
	c.output = binary.AppendUvarint(c.output, uint64(decodedBytes))
	c.output = binary.AppendUvarint(c.output, uint64(bodyBytes))
}

// encodeHuffman returns the body of a frameHuffman, or nil if block does not shrink. s2 only removes
// repetitions, and leaves text and digits with their uneven frequencies.
func (c *codec) encodeHuffman(block []byte) []byte {
	if len(block) < minCodedBytes || countEqualPairs([][]byte{block}, len(block)) < minHuffmanPairCount {
		return nil
	}
	c.encodingTable.Reuse = huff0.ReusePolicyNone // The previous table may describe another group's data.
	streams, _, err := huff0.Compress4X(block, &c.encodingTable)
	if err != nil { // Every error means that the block does not shrink.
		return nil
	}
	c.coded = append(binary.AppendUvarint(c.coded[:0], uint64(len(block))), streams...)
	return c.coded
}

// joinPieces returns the section's bytes, which are valid until the next call.
func (c *codec) joinPieces(next section) []byte {
	if len(next.pieces) == 1 {
		return next.pieces[0]
	}
	c.joined = c.joined[:0]
	for _, piece := range next.pieces {
		c.joined = append(c.joined, piece...)
	}
	return c.joined
}

func appendS2Block(destination, data []byte) []byte {
	destination = slices.Grow(destination, s2.MaxEncodedLen(len(data)))
	block := s2.Encode(destination[len(destination):cap(destination)], data)
	return destination[:len(destination)+len(block)]
}
