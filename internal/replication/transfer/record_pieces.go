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
	// A node continues maxPartialRecordCount records of one source at a time, in the order in which they began.
	maxPartialRecordCount = 4
	// The records that wait for their turn or for another attempt keep maxIdlePieceBytes together.
	maxIdlePieceBytes = 128 << 20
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
	source *Source
	// isIdle means that no request depends on pieces.
	isIdle bool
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

// CutToPiece reduces result to the requested piece of its first record, if that needs several.
func CutToPiece(request *wire.SourceRequest, result *Result) {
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
	m, source := g.manager, g.manager.node.GetSource(node)
	partial := m.resumePartialRecord(key)
	defer func() { m.releasePartialRecord(partial) }()
	for {
		result, err := g.awaitNextPiece(task, node, request, partial)
		switch {
		case err != nil && partial != nil:
			partial.expiry = m.getTime() + pieceLifetime
			m.markIdle(partial)
			return nil, err
		case err != nil || len(result.RecordPiece) == 0:
			return result, err
		case g.getEpoch() != key.epoch:
			return nil, ErrReplicaChanged
		case partial == nil:
			partial = &partialRecord{key: key, source: source}
			m.partialRecords = append(m.partialRecords, partial)
		}
		partial.pieces = append(partial.pieces, result.RecordPiece)
		if len(result.DecodedRecords) > 0 {
			return result, partial.joinPieces(result)
		}
	}
}

// awaitNextPiece sends request in the turn of partial, which is nil before the first piece.
func (g *Group) awaitNextPiece(task *eventloop.Task, node string, request *wire.SourceRequest, partial *partialRecord) (*Result, error) {
	m := g.manager
	request = proto.CloneOf(request)
	if partial != nil {
		partial.source = m.node.GetSource(node)
		if !m.awaitTurn(task, partial) {
			return nil, &sessionEndedError{node: node}
		}
		// The records that have their turn fill the window of those that wait.
		windowBytes := min(float64(partial.source.GetBytesPerSecond())*fetchWindowTime.Seconds(), maxFetchBytes)
		request.MaxBytes = max(request.MaxBytes, uint32(windowBytes/maxPartialRecordCount))
	}
	request.RecordOffset = new(uint32(partial.countBytes()))
	return g.awaitReply(task, node, request)
}

// awaitTurn returns false if the source's session ends first, as it would end a request.
func (m *Manager) awaitTurn(task *eventloop.Task, partial *partialRecord) bool {
	endedSessionCount := partial.source.endedSessionCount
	hasSessionEnded := func() bool { return partial.source.endedSessionCount != endedSessionCount }
	canProceed := func() bool { return hasSessionEnded() || m.hasTurn(partial) }
	for !canProceed() {
		m.markIdle(partial)
		task.WaitUntil(m.options.StateChanged, SourceTimeout, canProceed)
	}
	partial.isIdle = false
	return !hasSessionEnded()
}

func (m *Manager) hasTurn(partial *partialRecord) bool {
	precedingCount, isEarlier := 0, true
	for _, other := range m.partialRecords {
		if other == partial {
			isEarlier = false
		} else if other.source == partial.source && other.expiry == 0 && (isEarlier || !other.isIdle) {
			precedingCount++
		}
	}
	return precedingCount < maxPartialRecordCount
}

// markIdle frees the pieces of the latest idle records beyond maxIdlePieceBytes, so the earliest always progress.
func (m *Manager) markIdle(partial *partialRecord) {
	partial.isIdle = true
	idleBytes := 0
	for _, other := range m.partialRecords {
		if !other.isIdle {
			continue
		}
		if idleBytes += other.countBytes(); idleBytes > maxIdlePieceBytes {
			other.pieces = nil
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
	if partial == nil {
		return
	}
	m.partialRecords = slices.DeleteFunc(m.partialRecords, func(p *partialRecord) bool { return p == partial && p.expiry == 0 })
	m.options.StateChanged.NotifyWaiters()
}

func (m *Manager) dropExpiredPieces(now time.Duration) {
	m.partialRecords = slices.DeleteFunc(m.partialRecords, func(p *partialRecord) bool { return p.expiry != 0 && now >= p.expiry })
}
