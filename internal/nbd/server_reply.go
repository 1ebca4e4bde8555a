package nbd

import (
	"slices"

	"github.com/epochvol/epochvol/internal/blockio"
)

const (
	maxExtentCount = blockio.MaxExtentCount
	extentBytes    = 8
)

// replyPart selects the bytes of a reply that are sent.
type replyPart uint8

const (
	replyWhole replyPart = iota
	// replyProbe is the byte at probeIndex, which does not depend on the result.
	replyProbe
	replyAfterProbe
	// replyNone follows TakeReply.
	replyNone
)

// appendReply encodes the reply to a completed request.
func appendReply(batch *outputBatch, request *serverRequest, features negotiatedFeatures) {
	if request.replyPart == replyNone {
		return
	}
	header, errno := request.header, encodeError(request.Err)
	if errno == 0 && header.command == CommandBlockStatus && lacksExtents(&request.Request) {
		errno = errnoIO
	}
	if errno == 0 && header.command == CommandRead && len(request.Data) != int(header.length) {
		// Any other length would desynchronize the stream.
		errno = errnoIO
	}

	output, start, payloadIndex := batch.headers, len(batch.headers), len(batch.payloads)
	isStructured := features.hasStructuredReplies && (header.command == CommandRead || header.command == CommandBlockStatus)
	switch {
	case isStructured && errno != 0:
		output = appendChunkHeader(output, chunkFlagDone, chunkError, header.cookie, 6)
		output = byteOrder.AppendUint16(byteOrder.AppendUint32(output, errno), 0)
	case isStructured && header.command == CommandRead:
		appendReadChunks(batch, header, request.Data)
		if request.replyPart == replyAfterProbe {
			batch.headers = slices.Delete(batch.headers, start, start+1)
			for index := payloadIndex; index < len(batch.payloads); index++ {
				batch.payloads[index].headerOffset--
			}
		}
		return
	case isStructured:
		output = appendBlockStatus(output, request)
	case header.command == commandConfirm && errno == 0,
		features.hasSequences && (errno == 0 || request.replyPart != replyWhole) && header.command.IsModification():
		output = appendReplyHeader(output, magicSequenceReply, errno, header.cookie)
		output = byteOrder.AppendUint64(byteOrder.AppendUint64(output, request.Epoch), request.Sequence)
	default:
		output = appendReplyHeader(output, magicSimpleReply, errno, header.cookie)
	}
	if index := int(request.probeIndex); request.replyPart == replyProbe {
		output = append(output[:start], output[start+index])
	} else if request.replyPart == replyAfterProbe {
		output = slices.Delete(output, start, start+index+1)
	}
	batch.headers = output
	if errno == 0 && header.command == CommandRead {
		batch.appendPayload(request.Data)
	}
}

func appendReplyHeader(output []byte, magic, errno uint32, cookie uint64) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint32(byteOrder.AppendUint32(output, magic), errno), cookie)
}

func appendChunkHeader(output []byte, flags, chunkType uint16, cookie uint64, length uint32) []byte {
	output = byteOrder.AppendUint32(output, magicStructuredReply)
	output = byteOrder.AppendUint16(byteOrder.AppendUint16(output, flags), chunkType)
	return byteOrder.AppendUint32(byteOrder.AppendUint64(output, cookie), length)
}

// lacksExtents reports whether the result for a selected context covers no byte.
func lacksExtents(request *Request) bool {
	isEmpty := func(extents []Extent) bool {
		return !slices.ContainsFunc(extents, func(extent Extent) bool { return extent.LengthBytes > 0 })
	}
	return !request.OmitsAllocation && isEmpty(request.Extents) ||
		slices.ContainsFunc(request.Bitmaps, func(bitmap Bitmap) bool { return isEmpty(bitmap.Extents) })
}

// appendBlockStatus encodes one chunk for each selected context.
func appendBlockStatus(output []byte, request *serverRequest) []byte {
	header, bitmaps := request.header, request.Bitmaps
	if request.connection.features.contexts.hasCopyOnWrite {
		extents, isLast := []Extent{{LengthBytes: uint64(header.length)}}, request.OmitsAllocation && len(bitmaps) == 0
		output = appendExtents(output, header, copyOnWriteContextID, extents, isLast)
	}
	if !request.OmitsAllocation {
		output = appendExtents(output, header, allocationContextID, request.Extents, len(bitmaps) == 0)
	}
	for index, bitmap := range bitmaps {
		contextID := firstBitmapContextID + uint32(index)
		output = appendExtents(output, header, contextID, bitmap.Extents, index == len(bitmaps)-1)
	}
	return output
}

func appendExtents(output []byte, header requestHeader, contextID uint32, extents []Extent, isLast bool) []byte {
	var flags uint16
	if isLast {
		flags = chunkFlagDone
	}
	extents = normalizeExtents(extents, header)
	output = appendChunkHeader(output, flags, chunkBlockStatus, header.cookie, uint32(4+extentBytes*len(extents)))
	output = byteOrder.AppendUint32(output, contextID)
	for _, extent := range extents {
		var state uint32
		if extent.IsZero {
			state = extentHole | extentZero
		} else if extent.IsDirty {
			state = extentDirty
		}
		output = byteOrder.AppendUint32(byteOrder.AppendUint32(output, uint32(extent.LengthBytes)), state)
	}
	return output
}

func hasSameState(a, b Extent) bool { return a.IsZero == b.IsZero && a.IsDirty == b.IsDirty }

// normalizeExtents merges equal neighbours, and cuts the result to what header permits.
func normalizeExtents(extents []Extent, header requestHeader) []Extent {
	maxCount := maxExtentCount
	if header.flags&flagRequestOne != 0 {
		maxCount = 1
	}
	var normalized []Extent
	remainingBytes := uint64(header.length)
	for _, extent := range extents {
		extent.LengthBytes = min(extent.LengthBytes, remainingBytes)
		remainingBytes -= extent.LengthBytes
		switch lastIndex := len(normalized) - 1; {
		case extent.LengthBytes == 0:
		case lastIndex >= 0 && hasSameState(normalized[lastIndex], extent):
			normalized[lastIndex].LengthBytes += extent.LengthBytes
		case len(normalized) == maxCount:
			return normalized
		default:
			normalized = append(normalized, extent)
		}
	}
	return normalized
}
