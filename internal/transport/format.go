package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/epochvol/epochvol/internal/compression"
	"github.com/epochvol/epochvol/internal/pool"
)

// Each TCP connection of a session, a stripe, starts with a hello from the node that opened the session
// and a reply. Chunks follow in both directions. Integers are little-endian.
//
//	hello: magic(4) version(2) flags(1) maxStripeCount(1) sessionID(16)
//	reply: magic(4) version(2) status(1)
//	chunk: messageNumber(8) messageBytes(4) chunkIndex(2) flags(2) payloadBytes(4) payload
//
// Every version keeps magic and version first. Messages are numbered from 0 in each direction. All chunks of
// a message but the last hold chunkBytes of it, and an empty message has one chunk. Between regions a
// chunk may be sent again on another stripe, and the receiver takes the first copy. A chunk's first transmission follows
// no chunk of a later message on its stripe. The messages carry their own checksums.
const (
	magic         = "EVPT"
	formatVersion = 1
	prefixBytes   = 6
	helloBytes    = prefixBytes + 18
	headerBytes   = 20

	// helloFlagJoin adds the stripe to an existing session.
	helloFlagJoin        = 1 << 0
	helloFlagCrossRegion = 1 << 1

	// chunkFlagS2 and chunkFlagFrames name the payload's encoding, which package compression specifies.
	chunkFlagS2, chunkFlagFrames = 1 << 0, 1 << 2
	// chunkFlagBacklog asks the node that opened the session for more stripes.
	chunkFlagBacklog = 1 << 1

	// MaxMessageBytes is the size of the largest message.
	MaxMessageBytes = 64 << 20
	// MaxStripeCount is the largest number of connections of one session.
	MaxStripeCount = 64

	// A chunk on a slow stripe delays every later message, so chunks are smaller between regions.
	crossRegionChunkBytes = compression.MaxChunkBytes
	sameRegionChunkBytes  = 512 << 10
	maxChunkCount         = MaxMessageBytes / crossRegionChunkBytes
)

type replyStatus byte

const (
	statusAccepted replyStatus = iota
	statusRefused
)

var errStripeRefused = errors.New("the peer refused the stripe")

type sessionID [16]byte

type hello struct {
	sessionID      sessionID
	isJoin         bool
	isCrossRegion  bool
	maxStripeCount int
}

func (h hello) getChunkBytes() int {
	if h.isCrossRegion {
		return crossRegionChunkBytes
	}
	return sameRegionChunkBytes
}

func encodePrefix() []byte { return binary.LittleEndian.AppendUint16([]byte(magic), formatVersion) }

func readPrefix(reader io.Reader) error {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return err
	}
	if !bytes.HasPrefix(prefix[:], []byte(magic)) {
		return fmt.Errorf("magic=%q, expected %q: the peer is not a node, or its TLS setting differs", prefix[:len(magic)], magic)
	}
	if version := binary.LittleEndian.Uint16(prefix[len(magic):]); version != formatVersion {
		return fmt.Errorf("the peer's transport format has version=%d, expected %d", version, formatVersion)
	}
	return nil
}

func encodeHello(h hello) []byte {
	var flags byte
	if h.isJoin {
		flags |= helloFlagJoin
	}
	if h.isCrossRegion {
		flags |= helloFlagCrossRegion
	}
	return append(append(encodePrefix(), flags, byte(h.maxStripeCount)), h.sessionID[:]...)
}

func readHello(reader io.Reader) (hello, error) {
	if err := readPrefix(reader); err != nil {
		return hello{}, err
	}
	var body [helloBytes - prefixBytes]byte
	if _, err := io.ReadFull(reader, body[:]); err != nil {
		return hello{}, err
	}
	flags, maxStripeCount := body[0], int(body[1])
	if flags&^(helloFlagJoin|helloFlagCrossRegion) != 0 || maxStripeCount < 1 || maxStripeCount > MaxStripeCount {
		return hello{}, fmt.Errorf("invalid hello: flags=%#x maxStripeCount=%d", flags, maxStripeCount)
	}
	return hello{
		sessionID:      sessionID(body[2:]),
		isJoin:         flags&helloFlagJoin != 0,
		isCrossRegion:  flags&helloFlagCrossRegion != 0,
		maxStripeCount: maxStripeCount,
	}, nil
}

func encodeReply(status replyStatus) []byte { return append(encodePrefix(), byte(status)) }

func readReply(reader io.Reader) error {
	if err := readPrefix(reader); err != nil {
		return err
	}
	var status [1]byte
	if _, err := io.ReadFull(reader, status[:]); err != nil {
		return err
	}
	if replyStatus(status[0]) != statusAccepted {
		return fmt.Errorf("%w: status=%d", errStripeRefused, status[0])
	}
	return nil
}

type chunkHeader struct {
	messageNumber uint64
	messageBytes  int
	chunkIndex    int
	flags         uint16
	payloadBytes  int
}

// getRange returns the offsets of the chunk in its message.
func (h chunkHeader) getRange(chunkBytes int) (start, end int) {
	start = h.chunkIndex * chunkBytes
	return start, min(start+chunkBytes, h.messageBytes)
}

func countChunks(messageBytes, chunkBytes int) int {
	return max(1, (messageBytes+chunkBytes-1)/chunkBytes)
}

func appendHeader(destination []byte, h chunkHeader) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, h.messageNumber)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(h.messageBytes))
	destination = binary.LittleEndian.AppendUint16(destination, uint16(h.chunkIndex))
	destination = binary.LittleEndian.AppendUint16(destination, h.flags)
	return binary.LittleEndian.AppendUint32(destination, uint32(h.payloadBytes))
}

func decodeHeader(encoded []byte, chunkBytes int) (chunkHeader, error) {
	h := chunkHeader{
		messageNumber: binary.LittleEndian.Uint64(encoded),
		messageBytes:  int(binary.LittleEndian.Uint32(encoded[8:])),
		chunkIndex:    int(binary.LittleEndian.Uint16(encoded[12:])),
		flags:         binary.LittleEndian.Uint16(encoded[14:]),
		payloadBytes:  int(binary.LittleEndian.Uint32(encoded[16:])),
	}
	start, end := h.getRange(chunkBytes)
	isPayloadValid := h.payloadBytes == end-start
	if h.getEncoding() != pool.EncodingNone {
		isPayloadValid = h.payloadBytes < end-start
	}
	if h.messageBytes > MaxMessageBytes || h.chunkIndex >= countChunks(h.messageBytes, chunkBytes) ||
		h.flags&^chunkFlagBacklog != encodingFlags[h.getEncoding()] || !isPayloadValid {
		return chunkHeader{}, fmt.Errorf("invalid chunk header: %+v", h)
	}
	return h, nil
}
