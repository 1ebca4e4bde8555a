package nbd

const (
	// maxExtentCount bounds one block status reply. The client asks again for the remainder.
	maxExtentCount = 4096
	extentBytes    = 8

	allocationContextID = 1
)

// appendReply encodes the reply to a completed request.
func appendReply(batch *outputBatch, request *serverRequest, features negotiatedFeatures) {
	header, errno := request.header, encodeError(request.Err)
	var extents []Extent
	if errno == 0 && header.command == CommandBlockStatus {
		if extents = normalizeExtents(request.Extents, header); len(extents) == 0 {
			errno = errnoIO
		}
	}
	if errno == 0 && header.command == CommandRead && len(request.Data) != int(header.length) {
		// Any other length would desynchronize the stream.
		errno = errnoIO
	}

	output := batch.headers
	isStructured := features.hasStructuredReplies && (header.command == CommandRead || header.command == CommandBlockStatus)
	switch {
	case isStructured && errno != 0:
		output = appendChunkHeader(output, chunkError, header.cookie, 6)
		output = byteOrder.AppendUint16(byteOrder.AppendUint32(output, errno), 0)
	case isStructured && header.command == CommandRead:
		output = appendChunkHeader(output, chunkOffsetData, header.cookie, 8+header.length)
		output = byteOrder.AppendUint64(output, header.offset)
	case isStructured:
		output = appendExtents(output, header.cookie, extents)
	case features.hasSequences && errno == 0 && header.command.IsModification():
		output = appendReplyHeader(output, magicSequenceReply, 0, header.cookie)
		output = byteOrder.AppendUint64(byteOrder.AppendUint64(output, request.Epoch), request.Sequence)
	default:
		output = appendReplyHeader(output, magicSimpleReply, errno, header.cookie)
	}
	batch.headers = output
	if errno == 0 && header.command == CommandRead {
		batch.appendPayload(request.Data)
	}
}

func appendReplyHeader(output []byte, magic, errno uint32, cookie uint64) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint32(byteOrder.AppendUint32(output, magic), errno), cookie)
}

// appendChunkHeader starts the only chunk of a structured reply.
func appendChunkHeader(output []byte, chunkType uint16, cookie uint64, length uint32) []byte {
	output = byteOrder.AppendUint32(output, magicStructuredReply)
	output = byteOrder.AppendUint16(byteOrder.AppendUint16(output, chunkFlagDone), chunkType)
	return byteOrder.AppendUint32(byteOrder.AppendUint64(output, cookie), length)
}

func appendExtents(output []byte, cookie uint64, extents []Extent) []byte {
	output = appendChunkHeader(output, chunkBlockStatus, cookie, uint32(4+extentBytes*len(extents)))
	output = byteOrder.AppendUint32(output, allocationContextID)
	for _, extent := range extents {
		var state uint32
		if extent.IsZero {
			state = extentHole | extentZero
		}
		output = byteOrder.AppendUint32(byteOrder.AppendUint32(output, uint32(extent.LengthBytes)), state)
	}
	return output
}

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
		case lastIndex >= 0 && normalized[lastIndex].IsZero == extent.IsZero:
			normalized[lastIndex].LengthBytes += extent.LengthBytes
		case len(normalized) == maxCount:
			return normalized
		default:
			normalized = append(normalized, extent)
		}
	}
	return normalized
}
