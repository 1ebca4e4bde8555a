package wire

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Nearly every PeerMessage is a LogBatch or a LogReply that has only integers. This file encodes and decodes
// those in protobuf's format without the library, whose tables are rarely in the processor's cache between two
// messages (journal/peer-messages.md). The library handles every other message.
//
// A new field of PeerMessage, LogBatch, LogReply or FollowerSpace must be added to the encoder.
// TestPeerCodecKeepsEveryField fails otherwise.

// AppendPeerMessage appends the encoding of m to buffer.
func AppendPeerMessage(buffer []byte, m *PeerMessage) []byte {
	batch, reply := m.GetLogBatch(), m.GetLogReply()
	hasOnlyIntegers := batch != nil && len(batch.Commands) == 0 ||
		reply != nil && len(reply.Backfills)+len(reply.HeldPrefixes)+len(reply.Space.GetGrowthShares()) == 0
	if !hasOnlyIntegers {
		return MarshalAppend(buffer, m)
	}
	if m.StoreId != 0 {
		buffer = protowire.AppendFixed64(protowire.AppendTag(buffer, 8, protowire.Fixed64Type), m.StoreId)
	}
	buffer = appendInteger(buffer, 9, m.StorePosition)
	if batch != nil {
		return appendNested(buffer, 4, batch.appendIntegers)
	}
	return appendNested(buffer, 5, reply.appendIntegers)
}

func (b *LogBatch) appendIntegers(buffer []byte) []byte {
	buffer = appendInteger(buffer, 2, b.SentBytes)
	buffer = appendIntegerList(buffer, 3, b.Fragments)
	if len(b.Checksums) > 0 {
		buffer = protowire.AppendTag(buffer, 4, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(len(b.Checksums)*checksumBytes))
		for _, checksum := range b.Checksums {
			buffer = protowire.AppendFixed32(buffer, checksum)
		}
	}
	return appendIntegerList(buffer, 5, b.Origins)
}

func (r *LogReply) appendIntegers(buffer []byte) []byte {
	buffer = appendIntegerList(buffer, 1, r.Confirmations)
	buffer = appendInteger(buffer, 2, r.ReceivedBytes)
	if r.Space != nil {
		buffer = appendNested(buffer, 3, r.Space.appendIntegers)
	}
	buffer = appendInteger(buffer, 5, r.SavedBytes)
	buffer = appendInteger(buffer, 6, uint64(r.HoldNanoseconds))
	return appendInteger(buffer, 480, protowire.EncodeBool(r.IsFetchingTail))
}

func (s *FollowerSpace) appendIntegers(buffer []byte) []byte {
	buffer = appendInteger(buffer, 1, s.FreeBytes)
	buffer = appendInteger(buffer, 2, s.UnappliedBytes)
	buffer = appendInteger(buffer, 3, s.ReservedBytes)
	buffer = appendInteger(buffer, 4, protowire.EncodeBool(s.IsEvicting))
	buffer = appendInteger(buffer, 5, s.BeyondLimitBytes)
	buffer = appendInteger(buffer, 6, s.UsableBytes)
	buffer = appendInteger(buffer, 7, s.LiveBytes)
	buffer = appendInteger(buffer, 8, protowire.EncodeBool(s.HasSeveralTenants))
	buffer = appendInteger(buffer, 10, s.OverwriteBytes)
	buffer = appendInteger(buffer, 500, s.WitnessOverwriteBytes)
	return appendInteger(buffer, 501, protowire.EncodeBool(s.IsEvictingOnlyCopies))
}

func appendInteger(buffer []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

func appendIntegerList(buffer []byte, number protowire.Number, values []uint64) []byte {
	if len(values) == 0 {
		return buffer
	}
	return appendNested(buffer, number, func(buffer []byte) []byte {
		for _, value := range values {
			buffer = binary.AppendUvarint(buffer, value)
		}
		return buffer
	})
}

// appendNested appends a length-delimited field.
func appendNested(buffer []byte, number protowire.Number, appendValue func([]byte) []byte) []byte {
	buffer = protowire.AppendTag(buffer, number, protowire.BytesType)
	startIndex := len(buffer)
	buffer = appendValue(buffer)
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(buffer, startIndex, binary.AppendUvarint(length[:0], uint64(len(buffer)-startIndex))...)
}

const (
	checksumBytes = 4
	// maxIdleIntegerCount bounds each list that a PeerDecoder keeps between two messages.
	maxIdleIntegerCount = 4096
)

// PeerDecoder holds the storage of one decoded PeerMessage. The zero value is ready for use.
type PeerDecoder struct {
	message   PeerMessage
	batch     LogBatch
	reply     LogReply
	batchKind PeerMessage_LogBatch
	replyKind PeerMessage_LogReply
}

// DecodeMessage returns a message that shares no memory with data. The next call or ResetDecoder can overwrite
// the message itself, its LogBatch or LogReply, and their lists of uint64. All other parts stay valid.
func (d *PeerDecoder) DecodeMessage(data []byte) (*PeerMessage, error) {
	d.ResetDecoder()
	if d.decodeIntegers(data) {
		return &d.message, nil
	}
	message := &PeerMessage{}
	return message, proto.Unmarshal(data, message)
}

// ResetDecoder drops the references of the last message.
func (d *PeerDecoder) ResetDecoder() {
	resetList := func(values []uint64) []uint64 {
		if cap(values) > maxIdleIntegerCount {
			return nil
		}
		return values[:0]
	}
	d.message = PeerMessage{}
	d.batch = LogBatch{Fragments: resetList(d.batch.Fragments), Origins: resetList(d.batch.Origins)}
	d.reply = LogReply{Confirmations: resetList(d.reply.Confirmations)}
}

// decodeIntegers returns false for data that the library must decode or refuse.
func (d *PeerDecoder) decodeIntegers(data []byte) bool {
	r, m := fieldReader{data: data}, &d.message
	m.StoreId, m.StorePosition = r.readFixed64(8), r.readInteger(9)
	if batch := r.readNested(4); batch != nil {
		m.Kind, d.batchKind.LogBatch = &d.batchKind, &d.batch
		return r.isAtEnd() && d.batch.decodeIntegers(batch)
	}
	reply := r.readNested(5)
	m.Kind, d.replyKind.LogReply = &d.replyKind, &d.reply
	return reply != nil && r.isAtEnd() && d.reply.decodeIntegers(reply)
}

func (b *LogBatch) decodeIntegers(data []byte) bool {
	r := fieldReader{data: data}
	b.SentBytes, b.Fragments = r.readInteger(2), r.readIntegerList(3, b.Fragments)
	checksums := r.readNested(4)
	if len(checksums) > 0 {
		b.Checksums = make([]uint32, len(checksums)/checksumBytes)
	}
	for index := range b.Checksums {
		b.Checksums[index] = binary.LittleEndian.Uint32(checksums[index*checksumBytes:])
	}
	b.Origins = r.readIntegerList(5, b.Origins)
	return r.isAtEnd() && len(checksums)%checksumBytes == 0
}

func (r *LogReply) decodeIntegers(data []byte) bool {
	reader := fieldReader{data: data}
	r.Confirmations, r.ReceivedBytes = reader.readIntegerList(1, r.Confirmations), reader.readInteger(2)
	if space := reader.readNested(3); space != nil {
		if r.Space = new(FollowerSpace); !r.Space.decodeIntegers(space) {
			return false
		}
	}
	r.SavedBytes, r.HoldNanoseconds = reader.readInteger(5), int64(reader.readInteger(6))
	r.IsFetchingTail = reader.readInteger(480) != 0
	return reader.isAtEnd()
}

func (s *FollowerSpace) decodeIntegers(data []byte) bool {
	r := fieldReader{data: data}
	s.FreeBytes, s.UnappliedBytes, s.ReservedBytes = r.readInteger(1), r.readInteger(2), r.readInteger(3)
	s.IsEvicting, s.BeyondLimitBytes = r.readInteger(4) != 0, r.readInteger(5)
	s.UsableBytes, s.LiveBytes = r.readInteger(6), r.readInteger(7)
	s.HasSeveralTenants, s.OverwriteBytes = r.readInteger(8) != 0, r.readInteger(10)
	s.WitnessOverwriteBytes, s.IsEvictingOnlyCopies = r.readInteger(500), r.readInteger(501) != 0
	return r.isAtEnd()
}

// fieldReader reads fields in the order in which the library writes them: ascending, with a oneof last.
// Each method consumes the next field if it is valid and has the
// given number, and otherwise returns the value of an absent field. So any other input leaves isAtEnd false.
type fieldReader struct{ data []byte }

func (r *fieldReader) isAtEnd() bool { return len(r.data) == 0 }

// peekValue returns the data after the next tag, or nil if that tag differs.
func (r *fieldReader) peekValue(number protowire.Number, valueType protowire.Type) []byte {
	if tag, byteCount := binary.Uvarint(r.data); byteCount > 0 && tag == protowire.EncodeTag(number, valueType) {
		return r.data[byteCount:]
	}
	return nil
}

func (r *fieldReader) readInteger(number protowire.Number) uint64 {
	data := r.peekValue(number, protowire.VarintType)
	value, byteCount := binary.Uvarint(data)
	if byteCount > 0 {
		r.data = data[byteCount:]
	}
	return value
}

func (r *fieldReader) readFixed64(number protowire.Number) uint64 {
	data := r.peekValue(number, protowire.Fixed64Type)
	value, byteCount := protowire.ConsumeFixed64(data)
	if byteCount > 0 {
		r.data = data[byteCount:]
	}
	return value
}

// readNested returns a length-delimited value, which is not nil even if it is empty.
func (r *fieldReader) readNested(number protowire.Number) []byte {
	data := r.peekValue(number, protowire.BytesType)
	value, byteCount := protowire.ConsumeBytes(data)
	if byteCount > 0 {
		r.data = data[byteCount:]
	}
	return value
}

// readIntegerList appends a packed list to values.
func (r *fieldReader) readIntegerList(number protowire.Number, values []uint64) []uint64 {
	fieldData := r.data
	for data := r.readNested(number); len(data) > 0; {
		value, byteCount := binary.Uvarint(data)
		if byteCount <= 0 {
			r.data = fieldData
			break
		}
		values, data = append(values, value), data[byteCount:]
	}
	return values
}
