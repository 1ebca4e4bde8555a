package transfer

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A large record can take a minute of a slow link. It is therefore read in pieces, which outlast the
// session: the next read of that record, from any source, continues after them.

const (
	minPieceBytes = 2<<20 + store.BlockSizeBytes
	// A node keeps the pieces of maxPartialRecordCount records. It reads any further one whole.
	maxPartialRecordCount = 4
	// The pieces of a failed read are freed after pieceLifetime.
	pieceLifetime = 3 * SourceTimeout
)

// recordKey identifies a record. Within an epoch, or within an archive, a sequence has only one.
type recordKey struct {
	group        *Group
	epoch        store.Epoch
	archiveEpoch uint64
	sequence     uint64
}

type partialRecord struct {
	key    recordKey
	pieces [][]byte
	// expiry is 0 while a task reads the record.
	expiry time.Duration
}

// countBytes accepts a nil record.
func (p *partialRecord) countBytes() (byteCount int) {
	for index := 0; p != nil && index < len(p.pieces); index++ {
		byteCount += len(p.pieces[index])
	}
	return byteCount
}

// cutToPiece reduces result to the requested piece of its first record, if that needs several.
func cutToPiece(request *wire.SourceRequest, result *Result) {
	if request.RecordOffset == nil || len(result.DecodedRecords) == 0 {
		return
	}
	record, start := *result.DecodedRecords[0], int(*request.RecordOffset)
	// A piece has whole blocks, since the next source may have a placeholder where this one has data.
	blockCount := min(max(int(request.MaxBytes), minPieceBytes), MaxSourceBytes) / store.BlockSizeBytes
	end := min(start+blockCount*store.BlockSizeBytes, len(record.Data))
	// The record of a volume that was deleted meanwhile has no data.
	if start >= end || end-start == len(record.Data) {
		return
	}
	result.RecordPiece, result.DecodedRecords = record.Data[start:end], nil
	if end == len(record.Data) {
		record.Data = nil
		result.DecodedRecords = []*store.Record{&record}
	}
}

// awaitWholeReply is CallSource, but also returns a reply that arrives after the replica has changed.
func (g *Group) awaitWholeReply(task *eventloop.Task, node string, request *wire.SourceRequest) (*Result, error) {
	key := recordKey{group: g, epoch: g.getEpoch(), sequence: request.After + 1}
	if request.Operation == wire.SourceOperation_SOURCE_OPERATION_ARCHIVE {
		key.archiveEpoch = request.Through
	} else if request.Operation != wire.SourceOperation_SOURCE_OPERATION_RECORDS {
		return g.awaitReply(task, node, request)
	}
	m := g.manager
	partial := m.resumePartialRecord(key)
	defer func() { m.releasePartialRecord(partial) }()
	for {
		pieceRequest := proto.CloneOf(request)
		pieceRequest.RecordOffset = new(uint32(partial.countBytes()))
		result, err := g.awaitReply(task, node, pieceRequest)
		switch {
		case err != nil && partial != nil:
			partial.expiry = m.getTime() + pieceLifetime
			return nil, err
		case err != nil || len(result.RecordPiece) == 0:
			return result, err
		case g.getEpoch() != key.epoch:
			return nil, ErrReplicaChanged
		case partial == nil && len(m.partialRecords) == maxPartialRecordCount:
			return g.awaitReply(task, node, request)
		case partial == nil:
			partial = &partialRecord{key: key}
			m.partialRecords = append(m.partialRecords, partial)
		}
		partial.pieces = append(partial.pieces, result.RecordPiece)
		if len(result.DecodedRecords) > 0 {
			return result, partial.joinPieces(result)
		}
	}
}

// joinPieces completes the record of the last piece's reply. The checksum of each message has covered its piece.
func (p *partialRecord) joinPieces(result *Result) error {
	record := result.DecodedRecords[0]
	record.Data, record.Buffer = slices.Concat(p.pieces...), nil
	result.DecodedRecords, result.RecordPiece = result.DecodedRecords[:1], nil
	if expected := len(record.Checksums) * store.BlockSizeBytes; len(record.Data) != expected {
		return fmt.Errorf("the pieces of sequence %d have %d bytes, expected %d", record.Sequence, len(record.Data), expected)
	}
	return nil
}

// resumePartialRecord returns the pieces that a failed read of key has left, or nil.
func (m *Manager) resumePartialRecord(key recordKey) *partialRecord {
	for _, partial := range m.partialRecords {
		if partial.key == key && partial.expiry != 0 {
			partial.expiry = 0
			return partial
		}
	}
	return nil
}

// releasePartialRecord frees partial, which may be nil, unless it waits for another attempt.
func (m *Manager) releasePartialRecord(partial *partialRecord) {
	m.partialRecords = slices.DeleteFunc(m.partialRecords, func(p *partialRecord) bool { return p == partial && p.expiry == 0 })
}

func (m *Manager) dropExpiredPieces(now time.Duration) {
	m.partialRecords = slices.DeleteFunc(m.partialRecords, func(p *partialRecord) bool { return p.expiry != 0 && now >= p.expiry })
}
