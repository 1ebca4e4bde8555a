package nbd

import "bytes"

// holeBlockBytes is the size and alignment of the blocks of zeros that are sent as holes.
const holeBlockBytes = preferredBlockBytes

var zeroBlock [holeBlockBytes]byte

// appendReadChunks encodes the structured reply to a successful read. Each run of blocks of zeros
// becomes a hole chunk, whether or not the export has allocated it. The scan of any other block
// ends at its first bytes that are not 0.
func appendReadChunks(batch *outputBatch, header requestHeader, data []byte) {
	for offset := header.offset; len(data) > 0; {
		runBytes, isHole := measureRun(data, offset)
		var flags uint16
		if runBytes == len(data) {
			flags = chunkFlagDone
		}
		if isHole {
			batch.headers = appendChunkHeader(batch.headers, flags, chunkOffsetHole, header.cookie, 12)
			batch.headers = byteOrder.AppendUint32(byteOrder.AppendUint64(batch.headers, offset), uint32(runBytes))
		} else {
			batch.headers = appendChunkHeader(batch.headers, flags, chunkOffsetData, header.cookie, uint32(8+runBytes))
			batch.headers = byteOrder.AppendUint64(batch.headers, offset)
			batch.appendPayload(data[:runBytes])
		}
		data, offset = data[runBytes:], offset+uint64(runBytes)
	}
}

// measureRun returns the length of the first chunk of data, which starts at offset of the export.
// A partial block is never a hole.
func measureRun(data []byte, offset uint64) (runBytes int, isHole bool) {
	runBytes = min(len(data), int(holeBlockBytes-offset%holeBlockBytes))
	isHole = bytes.Equal(data[:runBytes], zeroBlock[:])
	for runBytes < len(data) {
		block := data[runBytes:min(runBytes+holeBlockBytes, len(data))]
		if bytes.Equal(block, zeroBlock[:]) != isHole {
			break
		}
		runBytes += len(block)
	}
	return runBytes, isHole
}
