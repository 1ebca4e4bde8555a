package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Lane is the kind of traffic of a session. Lanes never queue behind each other.
type Lane uint8

// The lanes.
const (
	LaneLease Lane = iota
	LaneLog
	LaneBulk
)

// Session is an ordered, bidirectional stream of messages. Its methods never block.
type Session interface {
	// SendMessage sends the concatenation of vector's slices as one message.
	// It takes over the caller's reference.
	SendMessage(vector *pool.Vector)
	// AddStripe adds a connection to a session that this node opened, so that either side can bypass those that stall.
	AddStripe()
	// IsCongested reports whether a connection that is late has delivered any byte within interval.
	IsCongested(interval time.Duration) bool
	// GetRoundTrip returns TCP's round trip, which includes the path's queues and no wait of either process.
	// It is 0 without a connection.
	GetRoundTrip() time.Duration
	// SetPathCongested stops the duplicates that silence causes, while isCongested is true.
	SetPathCongested(isCongested bool)
	// HasReceivedWithin reports whether any byte has arrived within interval.
	HasReceivedWithin(interval time.Duration) bool
	// GetPartialBytes returns what has arrived of the messages that are not yet delivered.
	GetPartialBytes() int
	// ListUndeliveredPages returns the blocks that have arrived of those messages, also after the session's close.
	ListUndeliveredPages() [][]byte
	// GetQueuedBytes returns the size of the messages that are not yet completely sent.
	GetQueuedBytes() int
	Close()
}

// Network opens sessions to other nodes.
type Network interface {
	// OpenSession returns at once. A failure to connect is reported through Engine.HandleClose.
	OpenSession(peer *wire.NodeRecord, lane Lane) Session
}

// Message is a decoded peer message.
//
// Layout, little-endian: headerBytes(4) headerChecksum(4) header payload. The header is a wire.PeerMessage
// under a CRC-32C. The payload is the block data of its fragments and then of its versions, in their order,
// and is covered by the checksums of the blocks.
type Message struct {
	pool.Counter
	// SavedBytes is what compression removed from the message on the wire.
	SavedBytes int
	// arrivalTime is set for a log batch.
	arrivalTime time.Duration
	// header shares no memory with buffer. DecodeMessage of decoder says which parts outlast the Message.
	header  *wire.PeerMessage
	decoder *wire.PeerDecoder
	buffer  *pool.Buffer
	payload []byte
	// The items of a log batch or a source reply, with their parts of the payload.
	fragments []receivedFragment
	versions  []store.Version
}

var messages = pool.Pool[Message, *Message]{MaxIdleCount: 128}

// ResetObject implements pool.Object.
func (m *Message) ResetObject() {
	m.buffer.ReleaseBuffer()
	m.decoder.ResetDecoder()
	*m = Message{decoder: m.decoder, fragments: pool.ResetSlice(m.fragments, maxIdleFragmentCount)}
}

const (
	messagePrefixBytes = 8
	maxRecordBlocks    = blockio.MaxPayloadBytes/store.BlockSizeBytes + 1
	// maxByteOffset keeps sums of offsets and lengths far from overflow.
	maxByteOffset = 1 << 60
	// maxIdleFragmentCount bounds the storage that a free Message keeps.
	maxIdleFragmentCount = 512
)

var headerBuffers = sync.Pool{New: func() any { return new(make([]byte, messagePrefixBytes)) }}

// encodeMessage prepends header to payload, which may be nil, and returns the result.
func encodeMessage(header *wire.PeerMessage, payload *pool.Vector) *pool.Vector {
	scratch := headerBuffers.Get().(*[]byte)
	*scratch = wire.AppendPeerMessage((*scratch)[:messagePrefixBytes], header)
	buffer := pool.CopyToBuffer(*scratch)
	headerBuffers.Put(scratch)
	encoded := buffer.Data
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)-messagePrefixBytes))
	binary.LittleEndian.PutUint32(encoded[4:], store.ComputeChecksum(encoded[messagePrefixBytes:]))
	if payload == nil {
		payload = pool.AllocateVector()
	}
	payload.PrependBuffer(buffer)
	return payload
}

// DecodeMessage parses buffer, and verifies every checksum that the message holds the data for.
// It takes over the caller's reference, and may be called on any goroutine.
func DecodeMessage(buffer *pool.Buffer) (*Message, error) {
	data := buffer.Data
	if len(data) < messagePrefixBytes || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-messagePrefixBytes) {
		return nil, fmt.Errorf("decode peer message: %d bytes are too few for its header", len(data))
	}
	headerEnd := messagePrefixBytes + int(binary.LittleEndian.Uint32(data))
	if store.ComputeChecksum(data[messagePrefixBytes:headerEnd]) != binary.LittleEndian.Uint32(data[4:]) {
		return nil, errors.New("decode peer message: the header's checksum does not match")
	}
	message := messages.AllocateObject()
	message.buffer, message.payload = buffer, data[headerEnd:]
	if message.decoder == nil {
		message.decoder = &wire.PeerDecoder{}
	}
	var err error
	if message.header, err = message.decoder.DecodeMessage(data[messagePrefixBytes:headerEnd]); err != nil {
		return nil, fmt.Errorf("decode peer message: %w", err)
	}
	if message.header.GetSourceReply().GetOmittedBlocks() != nil {
		return message, nil // restoreOmittedBlocks decodes the payload.
	}
	if err := message.decodePayload(); err != nil {
		return nil, fmt.Errorf("decode peer message: %w", err)
	}
	return message, nil
}

func (m *Message) decodePayload() error {
	payload := payloadReader(m.payload)
	return errors.Join(m.decodeFragments(&payload), m.decodeVersions(&payload))
}

// payloadReader is the part of a payload that no item has taken yet.
type payloadReader []byte

// takeBytes returns nil if byteCount is 0.
func (r *payloadReader) takeBytes(byteCount uint64) (data []byte, err error) {
	if byteCount > uint64(len(*r)) {
		return nil, fmt.Errorf("the payload lacks %d bytes", byteCount-uint64(len(*r)))
	}
	if byteCount > 0 {
		data, *r = (*r)[:byteCount:byteCount], (*r)[byteCount:]
	}
	return data, nil
}

func (m *Message) decodeVersions(payload *payloadReader) error {
	for _, version := range m.header.GetSourceReply().GetVersions() {
		if version.Block > maxByteOffset || version.BlockCount > maxByteOffset || version.BlockCount == 0 ||
			len(version.Checksums) != 0 && uint64(len(version.Checksums)) != version.BlockCount {
			return fmt.Errorf("invalid version: block=%d blockCount=%d checksumCount=%d", version.Block, version.BlockCount, len(version.Checksums))
		}
		data, err := payload.takeBytes(uint64(len(version.Checksums)) * store.BlockSizeBytes)
		if err == nil {
			err = verifyChecksums(data, version.Checksums)
		}
		if err != nil {
			return err
		}
		m.versions = append(m.versions, store.Version{
			Volume: store.VolumeID(version.VolumeId), Block: version.Block, BlockCount: version.BlockCount,
			Sequence: store.Sequence(version.Sequence), Data: data, Checksums: version.Checksums,
		})
	}
	return nil
}

// verifyChecksums checks the first len(checksums) blocks of data. A placeholder passes.
func verifyChecksums(data []byte, checksums []uint32) error {
	for index, expected := range checksums {
		if block := data[index*store.BlockSizeBytes:][:store.BlockSizeBytes]; store.ComputeChecksum(block) != expected && !store.IsPlaceholder(block, expected) {
			return fmt.Errorf("the checksum of block %d of %d does not match", index, len(checksums))
		}
	}
	return nil
}

// GetClaimedNode returns the sender's name if the message opens a session.
func (m *Message) GetClaimedNode() (name string, isHello bool) {
	return m.header.GetHello().GetNode(), m.header.GetHello() != nil
}

func encodeRange(r store.Range) *wire.SequenceRange {
	return &wire.SequenceRange{Start: uint64(r.Start), End: uint64(r.End)}
}
