// Package nbd implements the Network Block Device protocol: a server over a Backend, and a
// pipelined client. docs/reference/nbd.md lists the features, and doc.go the private options.
//
// Every integer on the wire is big-endian.
package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var byteOrder = binary.BigEndian

const (
	magicGreeting        uint64 = 0x4e42444d41474943 // "NBDMAGIC"
	magicOption          uint64 = 0x49484156454f5054 // "IHAVEOPT"
	magicOptionReply     uint64 = 0x0003e889045565a9
	magicRequest         uint32 = 0x25609513
	magicSimpleReply     uint32 = 0x67446698
	magicStructuredReply uint32 = 0x668e33ef
	// magicSequenceReply is private: it is sent only after optionSession.
	magicSequenceReply uint32 = 0x45505652 // "EPVR"
)

const (
	greetingBytes          = 18 // magicGreeting(8) magicOption(8) flags(2)
	optionHeaderBytes      = 16 // magic(8) option(4) length(4)
	optionReplyHeaderBytes = 20 // magic(8) option(4) type(4) length(4)
	requestHeaderBytes     = 28 // magic(4) flags(2) command(2) cookie(8) offset(8) length(4)
	simpleReplyBytes       = 16 // magic(4) error(4) cookie(8)
	chunkHeaderBytes       = 20 // magic(4) flags(2) type(2) cookie(8) length(4)
	sequenceReplyBytes     = 32 // magic(4) error(4) cookie(8) epoch(8) sequence(8)
	sessionOptionBytes     = 20 // version(4) sessionID(8) connectionNumber(8)
	resendOptionBytes      = 12 // version(4) minResentSequence(8)
	// After optionResend, writeNumber(8) oldestUnanswered(8) end every request header.
	numberedRequestHeaderBytes = requestHeaderBytes + 16
	// After optionForwarding, confirmedNumber(8) follows those.
	forwardedRequestHeaderBytes = numberedRequestHeaderBytes + 8

	sessionOptionVersion = 1
	resendOptionVersion  = 1
	maxOptionBytes       = 16 << 10
	maxStringBytes       = 4096
	preferredBlockBytes  = 4096

	allocationContextName = "base:allocation"
	qemuNamespace         = "qemu:"
	bitmapContextPrefix   = qemuNamespace + "dirty-bitmap:"

	epochvolNamespace      = "x-epochvol:"
	copyOnWriteContextName = epochvolNamespace + "copy-on-write"
)

const (
	handshakeFixedNewstyle = 1 << 0
	handshakeNoZeroes      = 1 << 1
)

const (
	optionExportName      uint32 = 1
	optionAbort           uint32 = 2
	optionList            uint32 = 3
	optionStartTLS        uint32 = 5
	optionInfo            uint32 = 6
	optionGo              uint32 = 7
	optionStructuredReply uint32 = 8
	optionListMetaContext uint32 = 9
	optionSetMetaContext  uint32 = 10
	// optionSession and optionResend are private.
	optionSession uint32 = 0x45505653 // "EPVS"
	optionResend  uint32 = 0x4550564e // "EPVN"
)

const (
	replyAck         uint32 = 1
	replyServer      uint32 = 2
	replyInfo        uint32 = 3
	replyMetaContext uint32 = 4

	replyErrorBit         uint32 = 1 << 31
	replyErrorUnsupported        = replyErrorBit | 1
	replyErrorPolicy             = replyErrorBit | 2
	replyErrorInvalid            = replyErrorBit | 3
	replyErrorTLSRequired        = replyErrorBit | 5
	replyErrorUnknown            = replyErrorBit | 6
	replyErrorShutdown           = replyErrorBit | 7
	replyErrorTooBig             = replyErrorBit | 9
	// replyErrorOutcomeUnknown is private: it is sent only after optionResend.
	replyErrorOutcomeUnknown = replyErrorBit | optionResend
)

const (
	infoExport    uint16 = 0
	infoBlockSize uint16 = 3
)

const (
	exportHasFlags        uint16 = 1 << 0
	exportReadOnly        uint16 = 1 << 1
	exportSendFlush       uint16 = 1 << 2
	exportSendFUA         uint16 = 1 << 3
	exportSendTrim        uint16 = 1 << 5
	exportSendWriteZeroes uint16 = 1 << 6
	exportCanMultiConn    uint16 = 1 << 8
	exportSendFastZero    uint16 = 1 << 11
)

const commandDisconnect Command = 2

const (
	flagFUA        uint16 = 1 << 0
	flagNoHole     uint16 = 1 << 1
	flagRequestOne uint16 = 1 << 3
	flagFastZero   uint16 = 1 << 4
	// flagFirstOfClient needs the private forwarding option.
	flagFirstOfClient uint16 = 1 << 15
)

const (
	chunkFlagDone uint16 = 1 << 0

	chunkNone        uint16 = 0
	chunkOffsetData  uint16 = 1
	chunkOffsetHole  uint16 = 2
	chunkBlockStatus uint16 = 5
	chunkErrorBit    uint16 = 1 << 15
	chunkError              = chunkErrorBit | 1
)

const (
	extentHole uint32 = 1 << 0
	extentZero uint32 = 1 << 1
	// extentDirty is the only flag of a dirty bitmap.
	extentDirty uint32 = 1 << 0
)

const (
	errnoNotPermitted uint32 = 1
	errnoIO           uint32 = 5
	errnoInvalid      uint32 = 22
	errnoNoSpace      uint32 = 28
	errnoShutdown     uint32 = 108
	// errnoCanceled needs the private forwarding option.
	errnoCanceled uint32 = 125
)

var (
	// ErrIO is the result of a client's request that the server answered with EIO or an unlisted error.
	ErrIO = errors.New("input/output error")
	// ErrProtocol means that the peer violated the NBD protocol.
	ErrProtocol = errors.New("NBD protocol violation")
)

func encodeError(err error) uint32 {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, ErrNotPermitted):
		return errnoNotPermitted
	case errors.Is(err, ErrInvalid):
		return errnoInvalid
	case errors.Is(err, ErrNoSpace):
		return errnoNoSpace
	case errors.Is(err, ErrDiscarded):
		return errnoCanceled
	default:
		return errnoIO
	}
}

func decodeError(errno uint32) error {
	switch errno {
	case 0:
		return nil
	case errnoNotPermitted:
		return ErrNotPermitted
	case errnoInvalid:
		return ErrInvalid
	case errnoNoSpace:
		return ErrNoSpace
	case errnoShutdown:
		return ErrUnavailable
	case errnoCanceled:
		return ErrDiscarded
	case errnoIO:
		return ErrIO
	default:
		return fmt.Errorf("%w: errno=%d", ErrIO, errno)
	}
}

type requestHeader struct {
	flags   uint16
	command Command
	cookie  uint64
	offset  uint64
	length  uint32
	// These are on the wire only after optionResend.
	writeNumber, oldestUnanswered uint64
	// confirmedNumber is on the wire only after optionForwarding.
	confirmedNumber uint64
}

func appendRequestHeader(buffer []byte, header requestHeader, hasWriteNumbers bool) []byte {
	buffer = byteOrder.AppendUint32(buffer, magicRequest)
	buffer = byteOrder.AppendUint16(buffer, header.flags)
	buffer = byteOrder.AppendUint16(buffer, uint16(header.command))
	buffer = byteOrder.AppendUint64(buffer, header.cookie)
	buffer = byteOrder.AppendUint64(buffer, header.offset)
	buffer = byteOrder.AppendUint32(buffer, header.length)
	if hasWriteNumbers {
		buffer = byteOrder.AppendUint64(buffer, header.writeNumber)
		buffer = byteOrder.AppendUint64(buffer, header.oldestUnanswered)
	}
	return buffer
}

// parseRequestHeader requires zeros after a shorter header.
func parseRequestHeader(encoded *[forwardedRequestHeaderBytes]byte) (requestHeader, error) {
	if magic := byteOrder.Uint32(encoded[:]); magic != magicRequest {
		return requestHeader{}, fmt.Errorf("%w: request magic=%#x", ErrProtocol, magic)
	}
	return requestHeader{
		flags:   byteOrder.Uint16(encoded[4:]),
		command: Command(byteOrder.Uint16(encoded[6:])),
		cookie:  byteOrder.Uint64(encoded[8:]),
		offset:  byteOrder.Uint64(encoded[16:]),
		length:  byteOrder.Uint32(encoded[24:]),

		writeNumber:      byteOrder.Uint64(encoded[28:]),
		oldestUnanswered: byteOrder.Uint64(encoded[36:]),
		confirmedNumber:  byteOrder.Uint64(encoded[44:]),
	}, nil
}

// appendString appends length(4) and text.
func appendString(buffer []byte, text string) []byte {
	return append(byteOrder.AppendUint32(buffer, uint32(len(text))), text...)
}

// cutString is the inverse of appendString.
func cutString(encoded []byte) (text string, remainder []byte, isValid bool) {
	if len(encoded) < 4 {
		return "", nil, false
	}
	length := byteOrder.Uint32(encoded)
	if length > maxStringBytes || int(length) > len(encoded)-4 {
		return "", nil, false
	}
	return string(encoded[4 : 4+length]), encoded[4+length:], true
}
