package compression

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/epochvol/epochvol/internal/pool"
)

// DecodeChunk fills destination exactly, or fails. Whatever encoded holds, it writes nothing outside
// destination, and its memory is bounded by the size of destination.
func DecodeChunk(destination, encoded []byte, encoding pool.Encoding) error {
	if encoding == pool.EncodingS2 {
		if err := decodeS2Block(destination, encoded); err != nil {
			return fmt.Errorf("decompress chunk: %w", err)
		}
		return nil
	}
	c := codecs.AllocateObject()
	defer codecs.ReleaseObject(c)
	for frameIndex := 0; len(encoded) > 0 || len(destination) > 0; frameIndex++ {
		var err error
		if destination, encoded, err = c.decodeFrame(destination, encoded); err != nil {
			return fmt.Errorf("decompress chunk: frameIndex=%d: %w", frameIndex, err)
		}
	}
	return nil
}

// decodeFrame returns the parts of its arguments that follow the first frame.
func (c *codec) decodeFrame(destination, encoded []byte) (unfilled, unread []byte, err error) {
	if len(encoded) == 0 {
		return nil, nil, fmt.Errorf("the frames end %d bytes before the chunk's end", len(destination))
	}
	kind := encoded[0]
	decodedBytes, encoded, err := readLength(encoded[1:], "decodedBytes", len(destination))
	if err != nil {
		return nil, nil, err
	}
	bodyBytes, encoded, err := readLength(encoded, "bodyBytes", decodedBytes)
	if err != nil {
		return nil, nil, err
	}
	if bodyBytes > len(encoded) {
		return nil, nil, fmt.Errorf("bodyBytes=%d exceeds the remaining %d", bodyBytes, len(encoded))
	}
	target, body := destination[:decodedBytes:decodedBytes], encoded[:bodyBytes]
	switch {
	case kind == frameStored && bodyBytes == decodedBytes:
		copy(target, body)
	case kind == frameS2:
		err = decodeS2Block(target, body)
	case kind == frameHuffman:
		err = c.decodeHuffman(target, body)
	default:
		err = fmt.Errorf("invalid frame: kind=%d decodedBytes=%d bodyBytes=%d", kind, decodedBytes, bodyBytes)
	}
	return destination[decodedBytes:], encoded[bodyBytes:], err
}

// readLength reads the field called name, which must be in [1, maxLength].
func readLength(encoded []byte, name string, maxLength int) (length int, unread []byte, err error) {
	value, byteCount := binary.Uvarint(encoded)
	if byteCount <= 0 {
		return 0, nil, errors.New(name + " is incomplete or exceeds 64 bits")
	}
	if value == 0 || value > uint64(maxLength) {
		return 0, nil, fmt.Errorf("%s=%d is outside [1, %d]", name, value, maxLength)
	}
	return int(value), encoded[byteCount:], nil
}

func (c *codec) decodeHuffman(destination, body []byte) error {
	blockBytes, body, err := readLength(body, "blockBytes", s2.MaxEncodedLen(len(destination)))
	if err != nil {
		return err
	}
	table, streams, err := huff0.ReadTable(body, &c.decodingTable)
	if err != nil {
		return fmt.Errorf("read the Huffman table: %w", err)
	}
	c.block = slices.Grow(c.block[:0], blockBytes)
	block, err := table.Decoder().Decompress4X(c.block[:0:blockBytes], streams)
	if err != nil {
		return fmt.Errorf("decode the Huffman streams: %w", err)
	}
	return decodeS2Block(destination, block)
}

func decodeS2Block(destination, block []byte) error {
	decodedBytes, err := s2.DecodedLen(block)
	if err == nil && decodedBytes != len(destination) {
		err = fmt.Errorf("the s2 block has decodedBytes=%d, expected %d", decodedBytes, len(destination))
	}
	if err == nil {
		_, err = s2.Decode(destination, block)
	}
	return err
}
