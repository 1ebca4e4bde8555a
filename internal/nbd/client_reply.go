package nbd

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"sync"
)

const (
	clientReadBufferBytes = 32 << 10
	// maxStatusChunkBytes holds the 2^20 extents that the protocol permits in one chunk.
	maxStatusChunkBytes = 4 + 8<<20
)

var clientReadBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, clientReadBufferBytes) }}

// replyReader decodes the replies of one Client.
type replyReader struct {
	client *Client
	header [sequenceReplyBytes]byte
	// partialReplies holds, by cookie, the structured replies whose last chunk has not arrived.
	partialReplies map[uint64]partialReply

	// decodeNext is called once the input has filled missing.
	missing    []byte
	decodeNext func(*replyReader) error
	// The reply that is being received. payload is that of a status or error chunk.
	cookie  uint64
	request *Request
	reply   partialReply
	payload []byte
}

type partialReply struct {
	receivedBytes uint64
	err           error
}

func newReplyReader(client *Client) *replyReader {
	r := &replyReader{
		client:         client,
		partialReplies: map[uint64]partialReply{},
	}
	r.expectReply()
	return r
}

// receiveReplies is the reader's step. It completes requests until a read fails or would block.
func (r *replyReader) receiveReplies() error {
	// The buffer is empty after a failed read, so an idle polled connection holds none.
	input := clientReadBuffers.Get().(*bufio.Reader)
	input.Reset(r.client.stream)
	defer clientReadBuffers.Put(input)
	defer input.Reset(nil)
	for {
		byteCount, err := io.ReadFull(input, r.missing)
		r.missing = r.missing[byteCount:]
		if err == nil {
			err = r.decodeNext(r)
		}
		if err != nil {
			return err
		}
	}
}

func (r *replyReader) expectBytes(target []byte, decode func(*replyReader) error) {
	r.missing, r.decodeNext = target, decode
}

func (r *replyReader) expectReply() {
	r.request, r.payload = nil, nil
	// Every reply format starts with 16 bytes that hold the magic and the cookie.
	r.expectBytes(r.header[:simpleReplyBytes], (*replyReader).decodeHeader)
}

func (r *replyReader) decodeHeader() (err error) {
	magic := byteOrder.Uint32(r.header[:])
	r.cookie = byteOrder.Uint64(r.header[8:])
	if magic == magicSequenceReply && r.cookie == noticeCookie {
		r.expectBytes(r.header[simpleReplyBytes:sequenceReplyBytes], (*replyReader).decodeNotice)
		return nil
	}
	if magic == magicSequenceReply && r.cookie == orderNoticeCookie {
		r.expectBytes(r.header[simpleReplyBytes:sequenceReplyBytes], (*replyReader).decodeOrderNotice)
		return nil
	}
	if magic == magicSequenceReply && r.cookie == flushNoticeCookie {
		r.expectBytes(r.header[simpleReplyBytes:sequenceReplyBytes], (*replyReader).decodeFlushNotice)
		return nil
	}
	if r.request, err = r.client.findRequest(r.cookie); err != nil {
		return err
	}
	if magic == magicStructuredReply {
		r.reply = r.partialReplies[r.cookie]
		r.expectBytes(r.header[simpleReplyBytes:chunkHeaderBytes], (*replyReader).decodeChunkHeader)
		return nil
	}
	r.reply = partialReply{err: decodeError(byteOrder.Uint32(r.header[4:]))}
	switch {
	case magic == magicSequenceReply && (r.request.Command.IsModification() || r.request.Command == commandConfirm):
		r.expectBytes(r.header[simpleReplyBytes:sequenceReplyBytes], (*replyReader).decodeSequence)
	case magic != magicSimpleReply:
		return fmt.Errorf("%w: reply to %s has magic=%#x", ErrProtocol, r.request.Command, magic)
	case r.request.Command == CommandRead && r.reply.err == nil:
		r.expectBytes(prepareReadBuffer(r.request), (*replyReader).finishReply)
	default:
		return r.finishReply()
	}
	return nil
}

func (r *replyReader) decodeSequence() error {
	r.request.Epoch = byteOrder.Uint64(r.header[16:])
	r.request.Sequence = byteOrder.Uint64(r.header[24:])
	return r.finishReply()
}

func (r *replyReader) finishReply() error {
	r.client.completeRequest(r.cookie, r.request, r.reply.err)
	r.expectReply()
	return nil
}

func prepareReadBuffer(request *Request) []byte {
	if cap(request.Data) < int(request.Length) {
		request.Data = make([]byte, request.Length)
	}
	request.Data = request.Data[:request.Length]
	return request.Data
}

func (r *replyReader) getChunkFormat() (chunkType uint16, length uint32) {
	return byteOrder.Uint16(r.header[6:]), byteOrder.Uint32(r.header[16:])
}

func (r *replyReader) decodeChunkHeader() error {
	chunkType, length := r.getChunkFormat()
	switch command := r.request.Command; {
	case chunkType == chunkNone && length == 0:
		return r.finishChunk()
	case command == CommandRead && chunkType == chunkOffsetData && length >= 8:
		r.expectBytes(r.header[chunkHeaderBytes:][:8], (*replyReader).decodeContentRange)
	case command == CommandRead && chunkType == chunkOffsetHole && length == 12:
		r.expectBytes(r.header[chunkHeaderBytes:][:12], (*replyReader).decodeContentRange)
	case command == CommandBlockStatus && chunkType == chunkBlockStatus && length%8 == 4 && length <= maxStatusChunkBytes:
		r.payload = make([]byte, length)
		r.expectBytes(r.payload, (*replyReader).decodeExtents)
	case chunkType&chunkErrorBit != 0 && length >= 6 && length <= maxOptionBytes:
		r.payload = make([]byte, length)
		r.expectBytes(r.payload, (*replyReader).decodeChunkError)
	default:
		return fmt.Errorf("%w: reply to %s has chunkType=%d length=%d", ErrProtocol, command, chunkType, length)
	}
	return nil
}

func (r *replyReader) finishChunk() error {
	if flags := byteOrder.Uint16(r.header[4:]); flags&chunkFlagDone == 0 {
		r.partialReplies[r.cookie] = r.reply
		r.expectReply()
		return nil
	}
	delete(r.partialReplies, r.cookie)
	request, reply := r.request, r.reply
	if request.Command == CommandRead && reply.err == nil && reply.receivedBytes != uint64(request.Length) {
		return fmt.Errorf("%w: read of length=%d received %d bytes", ErrProtocol, request.Length, reply.receivedBytes)
	}
	return r.finishReply()
}

// decodeContentRange locates one data or hole chunk within its read.
func (r *replyReader) decodeContentRange() error {
	chunkType, length := r.getChunkFormat()
	request, prefix := r.request, r.header[chunkHeaderBytes:]
	offset, contentBytes := byteOrder.Uint64(prefix), uint64(length-8)
	if chunkType == chunkOffsetHole {
		contentBytes = uint64(byteOrder.Uint32(prefix[8:]))
	}
	if offset < request.Offset || !isRangeWithin(offset-request.Offset, contentBytes, uint64(request.Length)) {
		return fmt.Errorf("%w: chunk with offset=%d length=%d is outside the read with offset=%d length=%d",
			ErrProtocol, offset, contentBytes, request.Offset, request.Length)
	}
	r.reply.receivedBytes += contentBytes
	content := prepareReadBuffer(request)[offset-request.Offset:][:contentBytes]
	if chunkType == chunkOffsetHole {
		clear(content)
		return r.finishChunk()
	}
	r.expectBytes(content, (*replyReader).finishChunk)
	return nil
}

func (r *replyReader) decodeChunkError() error {
	r.reply.err = cmp.Or(r.reply.err, decodeError(byteOrder.Uint32(r.payload)), ErrIO)
	return r.finishChunk()
}

func (r *replyReader) decodeExtents() error {
	extents := make([]Extent, 0, len(r.payload)/8)
	for descriptors := r.payload[4:]; len(descriptors) > 0; descriptors = descriptors[8:] {
		state := byteOrder.Uint32(descriptors[4:])
		extents = append(extents, Extent{
			LengthBytes: uint64(byteOrder.Uint32(descriptors)),
			IsZero:      state&extentZero != 0,
			IsDirty:     r.client.hasBitmap && state&extentDirty != 0,
		})
	}
	r.request.Extents = extents
	return r.finishChunk()
}

func isRangeWithin(offset, length, sizeBytes uint64) bool {
	return offset <= sizeBytes && length <= sizeBytes-offset
}
