package transport

import (
	"github.com/epochvol/epochvol/internal/compression"
	"github.com/epochvol/epochvol/internal/pool"
)

// A batch with minBlockingBytes to compress does that outside the loop, where it delays no request.
// A smaller one takes less time than the two wakeups would.
const minBlockingBytes = 32 << 10

func (c *outgoingChunk) getSource() compression.Chunk {
	start, end := c.header.getRange(crossRegionChunkBytes)
	return compression.Chunk{Message: c.vector, Start: start, End: end}
}

// selectCompressibleChunks marks the chunks of the batch that compressChunks encodes, and returns their size.
func (w *stripeWriter) selectCompressibleChunks() (byteCount int) {
	for index := range w.chunks {
		chunk := &w.chunks[index]
		chunk.isCompressible = w.session.parameters.isCrossRegion && compression.IsCompressible(chunk.getSource())
		if chunk.isCompressible {
			byteCount += chunk.header.payloadBytes
		}
	}
	return byteCount
}

// compressChunks encodes the marked chunks, and reports what their first transmissions save.
func (w *stripeWriter) compressChunks() {
	for index := range w.chunks {
		chunk := &w.chunks[index]
		if chunk.isCompressible {
			chunk.encoded = compression.EncodeChunk(chunk.getSource())
		}
		if tag := chunk.vector.Compression.Tag; chunk.encoded != nil && tag != 0 && !chunk.isDuplicate {
			w.session.receiver.handler.HandleCompression(tag, chunk.header.payloadBytes-len(chunk.encoded.Data))
		}
	}
}

// encodingFlags holds the flag of a chunk in each encoding.
var encodingFlags = [...]uint16{pool.EncodingS2: chunkFlagS2, pool.EncodingFrames: chunkFlagFrames}

func (h chunkHeader) getEncoding() pool.Encoding {
	switch {
	case h.flags&chunkFlagFrames != 0:
		return pool.EncodingFrames
	case h.flags&chunkFlagS2 != 0:
		return pool.EncodingS2
	}
	return pool.EncodingNone
}
