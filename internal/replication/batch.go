package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// batch is a log batch that is being filled. Its slices are reused.
type batch struct {
	header wire.LogBatch
	// payload is nil while the batch has no data.
	payload *pool.Vector
	// weight is payloadBytes plus the overhead of each entry.
	weight, payloadBytes int
	// message and kind are the storage of the message around header.
	message wire.PeerMessage
	kind    wire.PeerMessage_LogBatch
}

func (b *batch) resetBatch() *batch {
	b.header.Commands, b.header.Fragments, b.header.Checksums = nil, b.header.Fragments[:0], b.header.Checksums[:0]
	b.header.Origins, b.payload, b.weight, b.payloadBytes = b.header.Origins[:0], nil, 0, 0
	return b
}

func (b *batch) appendCommand(command *wire.StreamCommand) {
	b.header.Commands = append(b.header.Commands, command)
	b.weight += entryOverheadBytes
}

// appendFragment retains buffer, which holds data.
func (b *batch) appendFragment(fragment wire.Fragment, data []byte, buffer *pool.Buffer) {
	fragment.PayloadBytes = uint64(len(data))
	b.header.AppendFragment(&fragment)
	b.appendPayload(data, buffer)
	if len(data) > 0 {
		b.payload.Compression.AppendSection(fragment.GroupID, len(data))
	}
	b.weight += len(data) + entryOverheadBytes
}

func (b *batch) appendPayload(data []byte, buffer *pool.Buffer) {
	if len(data) == 0 {
		return
	}
	if b.payload == nil {
		b.payload = pool.AllocateVector()
	}
	b.payload.AppendSlice(data, buffer)
	b.payloadBytes += len(data)
}

func (b *batch) sendBatch(l *link, sentBytes uint64) {
	b.header.SentBytes = sentBytes
	b.message.Kind, b.kind.LogBatch = &b.kind, &b.header
	l.sendMessage(&b.message, b.payload)
	b.payload = nil
}

func createFirstFragment(record *store.Record) wire.Fragment {
	return wire.Fragment{
		Sequence: uint64(record.Sequence), RecordEpoch: uint64(record.Epoch), Kind: uint64(record.Kind), VolumeID: uint64(record.Volume),
		Offset: record.Offset, Length: record.Length, UnixNanoseconds: record.UnixNanoseconds, Checksums: record.Checksums,
		Origin: record.Origin,
	}
}

// receivedFragment is a wire.Fragment with its data, which is record.Data. record.Sequence is 0 unless it starts a record.
// The record borrows the message's reference to the buffer.
type receivedFragment struct {
	group   store.GroupID
	epoch   store.Epoch
	horizon store.Sequence
	record  store.Record
}

// decodeFragments fills m.fragments. A source reply has whole records, unless it has a piece of one.
func (m *Message) decodeFragments(payload *payloadReader) error {
	sourceRecords := m.header.GetSourceReply().GetRecords()
	logBatch := cmp.Or(m.header.GetLogBatch(), sourceRecords)
	m.fragments = slices.Grow(m.fragments, (len(logBatch.GetFragments())+wire.FragmentIntegerCount-1)/wire.FragmentIntegerCount)
	return logBatch.VisitFragments(func(f wire.Fragment) error {
		data, err := payload.takeBytes(f.PayloadBytes)
		if err != nil {
			return err
		}
		m.fragments = append(m.fragments, receivedFragment{store.GroupID(f.GroupID), store.Epoch(f.Epoch), store.Sequence(f.Horizon), store.Record{
			Sequence: store.Sequence(f.Sequence), Epoch: store.Epoch(f.RecordEpoch), Kind: store.RecordKind(f.Kind), Volume: store.VolumeID(f.VolumeID),
			Offset: f.Offset, Length: f.Length, UnixNanoseconds: f.UnixNanoseconds, Data: data, Checksums: f.Checksums,
			Origin: f.Origin, Buffer: m.buffer,
		}})
		switch {
		case f.Sequence != 0 && !isValidRecord(&f, &m.fragments[len(m.fragments)-1].record):
			return fmt.Errorf("invalid record: sequence=%d kind=%d volumeID=%d offset=%d length=%d checksumCount=%d",
				f.Sequence, f.Kind, f.VolumeID, f.Offset, f.Length, len(f.Checksums))
		case f.Sequence != 0 && len(data) == len(f.Checksums)*store.BlockSizeBytes:
			return verifyChecksums(data, f.Checksums)
		case sourceRecords != nil && len(m.header.GetSourceReply().RecordPiece) == 0:
			return fmt.Errorf("incomplete record in a source reply: sequence=%d payloadBytes=%d checksumCount=%d", f.Sequence, len(data), len(f.Checksums))
		}
		return nil // The receiver verifies a fragmented record once it is whole.
	})
}

// isValidRecord checks the values of f, since their conversion to the fields of record may have truncated them.
func isValidRecord(f *wire.Fragment, record *store.Record) bool {
	return f.Kind >= uint64(store.KindWrite) && f.Kind <= uint64(store.MaxRecordKind) && f.VolumeID == uint64(record.Volume) &&
		f.Offset <= maxByteOffset && f.Length <= maxByteOffset && len(f.Checksums) <= maxRecordBlocks && record.CountDataBlocks() == uint64(len(f.Checksums))
}
