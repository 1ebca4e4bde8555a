package replication

import (
	"cmp"
	"fmt"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// batch is a log batch that is being filled. Its slices are reused.
type batch struct {
	header  wire.LogBatch
	payload [][]byte
	weight  int
}

func (b *batch) resetBatch() *batch {
	b.header.Commands, b.header.Fragments, b.header.Checksums = nil, b.header.Fragments[:0], b.header.Checksums[:0]
	b.header.Origins, b.payload, b.weight = b.header.Origins[:0], b.payload[:0], 0
	return b
}

func (b *batch) appendCommand(command *wire.StreamCommand) {
	b.header.Commands = append(b.header.Commands, command)
	b.weight += entryOverheadBytes
}

func (b *batch) appendFragment(fragment wire.Fragment, data []byte) {
	fragment.PayloadBytes = uint64(len(data))
	b.header.AppendFragment(&fragment)
	if len(data) > 0 {
		b.payload = append(b.payload, data)
	}
	b.weight += len(data) + entryOverheadBytes
}

func (b *batch) sendBatch(l *link, sentBytes uint64) {
	b.header.SentBytes = sentBytes
	l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_LogBatch{LogBatch: &b.header}}, b.payload)
	clear(b.payload)
}

func createFirstFragment(record *store.Record) wire.Fragment {
	return wire.Fragment{
		Sequence: uint64(record.Sequence), RecordEpoch: uint64(record.Epoch), Kind: uint64(record.Kind), VolumeID: uint64(record.Volume),
		Offset: record.Offset, Length: record.Length, UnixNanoseconds: record.UnixNanoseconds, Checksums: record.Checksums,
		Origin: record.Origin,
	}
}

// receivedFragment is a wire.Fragment with its data, which is record.Data. record.Sequence is 0 unless it starts a record.
type receivedFragment struct {
	group   store.GroupID
	epoch   store.Epoch
	horizon store.Sequence
	record  store.Record
}

// decodeFragments fills m.fragments, with one allocation for all records. Only a log batch may divide a record.
func (m *Message) decodeFragments(payload *payloadReader) error {
	sourceRecords := m.header.GetSourceReply().GetRecords()
	logBatch := cmp.Or(m.header.GetLogBatch(), sourceRecords)
	m.fragments = make([]receivedFragment, 0, (len(logBatch.GetFragments())+wire.FragmentIntegerCount-1)/wire.FragmentIntegerCount)
	return logBatch.VisitFragments(func(f wire.Fragment) error {
		data, err := payload.takeBytes(f.PayloadBytes)
		if err != nil {
			return err
		}
		m.fragments = append(m.fragments, receivedFragment{store.GroupID(f.GroupID), store.Epoch(f.Epoch), store.Sequence(f.Horizon), store.Record{
			Sequence: store.Sequence(f.Sequence), Epoch: store.Epoch(f.RecordEpoch), Kind: store.RecordKind(f.Kind), Volume: store.VolumeID(f.VolumeID),
			Offset: f.Offset, Length: f.Length, UnixNanoseconds: f.UnixNanoseconds, Data: data, Checksums: f.Checksums,
			Origin: f.Origin,
		}})
		switch {
		case f.Sequence != 0 && !isValidRecord(&f, &m.fragments[len(m.fragments)-1].record):
			return fmt.Errorf("invalid record: sequence=%d kind=%d volumeID=%d offset=%d length=%d checksumCount=%d",
				f.Sequence, f.Kind, f.VolumeID, f.Offset, f.Length, len(f.Checksums))
		case f.Sequence != 0 && len(data) == len(f.Checksums)*store.BlockSizeBytes:
			return verifyChecksums(data, f.Checksums)
		case sourceRecords != nil:
			return fmt.Errorf("incomplete record in a source reply: sequence=%d payloadBytes=%d checksumCount=%d", f.Sequence, len(data), len(f.Checksums))
		}
		return nil // The receiver verifies a fragmented record once it is whole.
	})
}

// isValidRecord checks the values of f, since their conversion to the fields of record may have truncated them.
func isValidRecord(f *wire.Fragment, record *store.Record) bool {
	return f.Kind >= uint64(store.KindWrite) && f.Kind <= uint64(store.KindMarker) && f.VolumeID == uint64(record.Volume) &&
		f.Offset <= maxByteOffset && f.Length <= maxByteOffset && len(f.Checksums) <= maxRecordBlocks && record.CountDataBlocks() == uint64(len(f.Checksums))
}
