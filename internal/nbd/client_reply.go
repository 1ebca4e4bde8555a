package nbd

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
)

const (
	clientReadBufferBytes = 32 << 10
	// maxStatusChunkBytes holds the 2^20 extents that the protocol permits in one chunk.
	maxStatusChunkBytes = 4 + 8<<20
)

// replyReader decodes the replies of one Client.
type replyReader struct {
	client *Client
	input  *bufio.Reader
	header [sequenceReplyBytes]byte
	// partialReplies holds, by cookie, the structured replies whose last chunk has not arrived.
	partialReplies map[uint64]partialReply
}

type partialReply struct {
	receivedBytes uint64
	err           error
}

func newReplyReader(client *Client) *replyReader {
	return &replyReader{
		client:         client,
		input:          bufio.NewReaderSize(client.stream, clientReadBufferBytes),
		partialReplies: map[uint64]partialReply{},
	}
}

// receiveReplies completes requests until the connection fails, and returns the cause.
func (r *replyReader) receiveReplies() error {
	for {
		if err := r.receiveReply(); err != nil {
			return err
		}
	}
}

func (r *replyReader) receiveReply() error {
	// Every reply format starts with 16 bytes that hold the magic and the cookie.
	if _, err := io.ReadFull(r.input, r.header[:simpleReplyBytes]); err != nil {
		return err
	}
	magic, cookie := byteOrder.Uint32(r.header[:]), byteOrder.Uint64(r.header[8:])
	request, err := r.client.findRequest(cookie)
	if err != nil {
		return err
	}
	result := decodeError(byteOrder.Uint32(r.header[4:]))
	switch {
	case magic == magicStructuredReply:
		return r.receiveChunk(cookie, request)
	case magic == magicSequenceReply && request.Command.IsModification():
		if _, err := io.ReadFull(r.input, r.header[simpleReplyBytes:]); err != nil {
			return err
		}
		request.Epoch, request.Sequence = byteOrder.Uint64(r.header[16:]), byteOrder.Uint64(r.header[24:])
	case magic != magicSimpleReply:
		return fmt.Errorf("%w: reply to %s has magic=%#x", ErrProtocol, request.Command, magic)
	case request.Command == CommandRead && result == nil:
		if _, err := io.ReadFull(r.input, prepareReadBuffer(request)); err != nil {
			return err
		}
	}
	r.client.completeRequest(cookie, request, result)
	return nil
}

func prepareReadBuffer(request *Request) []byte {
	if cap(request.Data) < int(request.Length) {
		request.Data = make([]byte, request.Length)
	}
	request.Data = request.Data[:request.Length]
	return request.Data
}

func (r *replyReader) receiveChunk(cookie uint64, request *Request) error {
	if _, err := io.ReadFull(r.input, r.header[simpleReplyBytes:chunkHeaderBytes]); err != nil {
		return err
	}
	flags, chunkType, length := byteOrder.Uint16(r.header[4:]), byteOrder.Uint16(r.header[6:]), byteOrder.Uint32(r.header[16:])
	reply := r.partialReplies[cookie]
	var receivedBytes uint64
	var err error
	switch {
	case chunkType == chunkNone && length == 0:
	case request.Command == CommandRead && (chunkType == chunkOffsetData && length >= 8 || chunkType == chunkOffsetHole && length == 12):
		receivedBytes, err = r.receiveContent(request, chunkType, length)
	case request.Command == CommandBlockStatus && chunkType == chunkBlockStatus && length%8 == 4 && length <= maxStatusChunkBytes:
		request.Extents, err = r.receiveExtents(length)
	case chunkType&chunkErrorBit != 0 && length >= 6 && length <= maxOptionBytes:
		payload := make([]byte, length)
		_, err = io.ReadFull(r.input, payload)
		reply.err = cmp.Or(reply.err, decodeError(byteOrder.Uint32(payload)), ErrIO)
	default:
		err = fmt.Errorf("%w: reply to %s has chunkType=%d length=%d", ErrProtocol, request.Command, chunkType, length)
	}
	if err != nil {
		return err
	}
	reply.receivedBytes += receivedBytes
	if flags&chunkFlagDone == 0 {
		r.partialReplies[cookie] = reply
		return nil
	}
	delete(r.partialReplies, cookie)
	if request.Command == CommandRead && reply.err == nil && reply.receivedBytes != uint64(request.Length) {
		return fmt.Errorf("%w: read of length=%d received %d bytes", ErrProtocol, request.Length, reply.receivedBytes)
	}
	r.client.completeRequest(cookie, request, reply.err)
	return nil
}

// receiveContent stores one data or hole chunk of a read, and returns the number of bytes that it covers.
func (r *replyReader) receiveContent(request *Request, chunkType uint16, length uint32) (uint64, error) {
	prefix := r.header[:8]
	if chunkType == chunkOffsetHole {
		prefix = r.header[:12]
	}
	if _, err := io.ReadFull(r.input, prefix); err != nil {
		return 0, err
	}
	offset, contentBytes := byteOrder.Uint64(prefix), uint64(length-8)
	if chunkType == chunkOffsetHole {
		contentBytes = uint64(byteOrder.Uint32(prefix[8:]))
	}
	if offset < request.Offset || !isRangeWithin(offset-request.Offset, contentBytes, uint64(request.Length)) {
		return 0, fmt.Errorf("%w: chunk with offset=%d length=%d is outside the read with offset=%d length=%d",
			ErrProtocol, offset, contentBytes, request.Offset, request.Length)
	}
	content := prepareReadBuffer(request)[offset-request.Offset:][:contentBytes]
	if chunkType == chunkOffsetHole {
		clear(content)
		return contentBytes, nil
	}
	_, err := io.ReadFull(r.input, content)
	return contentBytes, err
}

func (r *replyReader) receiveExtents(length uint32) ([]Extent, error) {
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.input, payload); err != nil {
		return nil, err
	}
	extents := make([]Extent, 0, length/8)
	for descriptors := payload[4:]; len(descriptors) > 0; descriptors = descriptors[8:] {
		extents = append(extents, Extent{
			LengthBytes: uint64(byteOrder.Uint32(descriptors)),
			IsZero:      byteOrder.Uint32(descriptors[4:])&extentZero != 0,
		})
	}
	return extents, nil
}

func isRangeWithin(offset, length, sizeBytes uint64) bool {
	return offset <= sizeBytes && length <= sizeBytes-offset
}
