package nbd

import (
	"unsafe"

	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/socketio"
)

// getWritePayloadBytes returns the input between header and the next one.
func getWritePayloadBytes(header requestHeader) uint32 {
	if header.command == CommandWrite {
		return header.length
	}
	return 0
}

// getPayloadBytes returns the memory that the data of a valid request or of its reply takes.
func getPayloadBytes(header requestHeader, features negotiatedFeatures) int {
	var replyBytes int
	switch header.command {
	case CommandWrite:
		return int(header.length)
	case CommandRead:
		replyBytes = int(header.length)
	case CommandBlockStatus:
		replyBytes = features.contexts.countContexts() * maxExtentCount * extentBytes
	}
	if features.isTLS {
		return replyBytes + socketio.GetCiphertextBytes(replyBytes)
	}
	return replyBytes
}

// getExportBytes returns the memory that the export needs for a valid request, besides getPayloadBytes.
func getExportBytes(header requestHeader, features negotiatedFeatures) int {
	switch {
	case header.command == CommandBlockStatus:
		return features.contexts.countContexts() * maxExtentCount * int(unsafe.Sizeof(Extent{}))
	case header.offset%preferredBlockBytes != 0 || header.length%preferredBlockBytes != 0:
		return partialBlockCostBytes
	}
	return 0
}

// validateRequest returns the error that the protocol specifies for header, or nil.
func validateRequest(header requestHeader, info ExportInfo, features negotiatedFeatures) error {
	// The protocol requires a server that advertises FUA to accept it on every command.
	allowedFlags := flagFUA
	if features.hasForwarding {
		allowedFlags |= flagFirstOfClient
	}
	switch header.command {
	case CommandRead, CommandWrite:
		if header.length > MaxPayloadBytes {
			return ErrInvalid
		}
	case CommandPrepay:
		if !features.hasSequences || header.length > MaxPayloadBytes {
			return ErrInvalid
		}
		return nil
	case CommandFlush, CommandTrim:
	case CommandWriteZeroes:
		allowedFlags |= flagNoHole | flagFastZero
	case CommandBlockStatus:
		if features.contexts.countContexts() == 0 {
			return ErrInvalid
		}
		allowedFlags |= flagRequestOne
	default:
		return ErrInvalid
	}
	switch {
	case header.flags&^allowedFlags != 0, header.oldestUnanswered > header.writeNumber,
		header.writeNumber-header.oldestUnanswered >= receipt.WindowWriteCount:
		return ErrInvalid
	case header.command == CommandFlush:
		if header.offset != 0 || header.length != 0 {
			return ErrInvalid
		}
		return nil
	case info.IsReadOnly && header.command.IsModification():
		return ErrNotPermitted
	case header.length == 0:
		return ErrInvalid
	case isRangeWithin(header.offset, uint64(header.length), info.SizeBytes):
		return nil
	case header.command == CommandWrite || header.command == CommandWriteZeroes:
		return ErrNoSpace
	default:
		return ErrInvalid
	}
}
