package transport

import (
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
)

// Compression selects when a node compresses the chunks that it sends to another region.
// Every node can receive compressed chunks. journal/compression.md has the measurements.
type Compression uint8

const (
	// CompressionAuto compresses only while the link is saturated.
	CompressionAuto Compression = iota
	// CompressionOff never compresses. Use it if the size of encrypted traffic must not depend on the data.
	CompressionOff
	// CompressionAlways also saves WAN bytes on a link with spare capacity. It is not the default because
	// compressing text takes more CPU time than sending it. Use it where traffic between regions is billed.
	CompressionAlways
)

var compressionNames = []string{"auto", "off", "always"}

// String implements pflag.Value.
func (c *Compression) String() string { return compressionNames[*c] }

// Type implements pflag.Value.
func (c *Compression) Type() string { return "mode" }

// Set implements pflag.Value.
func (c *Compression) Set(name string) error {
	index := slices.Index(compressionNames, name)
	if index < 0 {
		return fmt.Errorf("expected one of %v", compressionNames)
	}
	*c = Compression(index)
	return nil
}

const (
	// compressionDuration is how long automatic compression continues after the backlog that it removed.
	compressionDuration = time.Second
	// The owner's window keeps a backlog out of the session, so a saturated link often shows only as this delay in the sockets.
	// It must be below the queue that this window permits, flow.QueueTime.
	saturatedQueueDelay = 75 * time.Millisecond
	minCompressedBytes  = 2048
	// minSavedFraction is the inverse of the smallest saving that is worth the receiver's time.
	minSavedFraction = 8
	maxSkipCount     = 32
)

// compressor backs off exponentially while chunks turn out to be incompressible.
type compressor struct {
	// blocks holds the encoding of each buffer of a payload, in blockBytes.
	blocks                        [][]byte
	blockBytes, output            []byte
	skipCount, remainingSkipCount int
}

// resetOutput invalidates the results of compressPayload.
func (c *compressor) resetOutput() { c.output = c.output[:0] }

// compressPayload returns one s2 block, or nil if the payload should be sent as it is. Each buffer is
// compressed by itself, so that the size does not reveal whether one tenant's data occurs in another's.
func (c *compressor) compressPayload(payload [][]byte, payloadBytes int) []byte {
	if payloadBytes < minCompressedBytes {
		return nil
	}
	if c.remainingSkipCount > 0 {
		c.remainingSkipCount--
		return nil
	}
	c.blocks, c.blockBytes = c.blocks[:0], c.blockBytes[:0]
	for _, buffer := range payload {
		c.blockBytes = slices.Grow(c.blockBytes, s2.MaxEncodedLen(len(buffer)))
		block := s2.Encode(c.blockBytes[len(c.blockBytes):cap(c.blockBytes)], buffer)
		c.blocks, c.blockBytes = append(c.blocks, block), c.blockBytes[:len(c.blockBytes)+len(block)]
	}
	// ConcatBlocks allocates no more than it needs, and fails only for an invalid block.
	output, err := s2.ConcatBlocks(slices.Grow(c.output, len(c.blockBytes)), c.blocks...)
	if err != nil {
		panic(fmt.Sprintf("concatenate blockCount=%d: %v", len(c.blocks), err))
	}
	compressed := output[len(c.output):]
	if c.output = output[:len(c.output)]; len(compressed) > payloadBytes-payloadBytes/minSavedFraction {
		c.remainingSkipCount = c.skipCount
		c.skipCount = min(2*c.skipCount+1, maxSkipCount)
		return nil
	}
	c.skipCount = 0
	c.output = output
	return compressed
}

// decompressPayload fills destination exactly, or fails.
func decompressPayload(destination, compressed []byte) error {
	decodedBytes, err := s2.DecodedLen(compressed)
	if err == nil && decodedBytes != len(destination) {
		err = fmt.Errorf("decodedBytes=%d, expected %d", decodedBytes, len(destination))
	}
	if err == nil {
		_, err = s2.Decode(destination, compressed)
	}
	if err != nil {
		return fmt.Errorf("decompress chunk: %w", err)
	}
	return nil
}
