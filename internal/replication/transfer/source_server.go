package transfer

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// backfillShare is the fraction of a saturated link's drain rate that backfill gets, so that it still converges.
const backfillShare = 0.25

// A reply with records waits while its session has more than maxQueuedReplyBytes to send.
const maxQueuedReplyBytes = 2 * maxFetchBytes

// ServeRequest answers the peer's read from a replica. The caller encodes the result's
// DecodedVersions and DecodedRecords, and at once adds it to the queue of getQueuedBytes.
func (c *Source) ServeRequest(task *eventloop.Task, request *wire.SourceRequest, getQueuedBytes func() int) *Result {
	// The reader's window does not bound records, since a reply has at least a whole one.
	hasRoom := func() bool { return getQueuedBytes() <= maxQueuedReplyBytes }
	result := c.readReply(task, request)
	for len(result.DecodedRecords) > 0 && !hasRoom() {
		// The records are read again, by one request at a time, so that waiting takes no memory.
		isReady := func() bool { return !c.isRereading && hasRoom() }
		for !isReady() {
			task.WaitUntil(c.manager.options.StateChanged, SourceTimeout, isReady)
		}
		c.isRereading = true
		result = c.readReply(task, request)
		c.isRereading = false
		c.manager.options.StateChanged.NotifyWaiters()
	}
	CutToPiece(request, result)
	return result
}

func (c *Source) readReply(task *eventloop.Task, request *wire.SourceRequest) *Result {
	result := &Result{SourceReply: &wire.SourceReply{}}
	if err := c.manager.readSource(task, c, request, result); err != nil {
		result = &Result{SourceReply: &wire.SourceReply{Error: wire.DescribeError(err)}}
	}
	result.RequestNumber = request.RequestNumber
	return result
}

func (m *Manager) readSource(task *eventloop.Task, reader *Source, request *wire.SourceRequest, result *Result) error {
	g := m.node.FindGroup(store.GroupID(request.GroupId))
	span := store.Range{Start: store.Sequence(request.After), End: store.Sequence(request.Through)}
	if g != nil && request.AcceptsNextEpoch {
		span.End = g.LimitToInheritedLog(store.Epoch(request.Epoch), span.End)
	}
	if g == nil || g.getRecord() == nil || g.getEpoch() != store.Epoch(request.Epoch) && !request.AcceptsNextEpoch {
		return fmt.Errorf("no replica of group %x in epoch %d", request.GroupId, request.Epoch)
	}
	changeCount := g.getChangeCount()
	cursor := store.Cursor{Volume: store.VolumeID(request.CursorVolume), Block: request.CursorBlock}
	maxBytes := int(min(max(request.MaxBytes, store.BlockSizeBytes), MaxSourceBytes))
	var err error
	switch request.Operation {
	case wire.SourceOperation_SOURCE_OPERATION_SCAN:
		scan := servedScan{reader: reader, request: request, span: span, cursor: cursor, maxBytes: maxBytes}
		err = g.checkScanIsPinned(request)
		if err == nil && request.ChunkIndex != nil {
			err = g.serveChunk(task, scan, result)
		} else if err == nil {
			err = g.scanVersions(task, scan, result)
		}
		result.RangeEnd = uint64(g.findRange(span.End).End)
	case wire.SourceOperation_SOURCE_OPERATION_RECORDS:
		result.DecodedRecords, err = g.readRecords(task, span, maxBytes)
	case wire.SourceOperation_SOURCE_OPERATION_ARCHIVE:
		result.DecodedRecords, err = g.replica.ReadArchive(task, request.Through, span.Start, maxBytes)
	case wire.SourceOperation_SOURCE_OPERATION_DIGEST:
		pinSequence := max(span.End, store.Sequence(request.PinSequence))
		err = g.serveDigest(task, pinSequence, digestRequest{span, cursor, request.ReadsData}, result)
	case wire.SourceOperation_SOURCE_OPERATION_UNPIN:
		g.releaseDigestPin(task, span.End)
	case wire.SourceOperation_SOURCE_OPERATION_BLOCK:
		result.DecodedVersions, err = g.readVersion(task, cursor, span.End)
		if errors.Is(err, store.ErrNotRetained) {
			result.Horizon, err = uint64(g.getDiscardHorizon(span.End)), nil
		}
	case wire.SourceOperation_SOURCE_OPERATION_SNAPSHOT_BLOCK:
		result.DecodedVersions, err = g.readSnapshotBlock(task, cursor, span.End)
	default:
		err = fmt.Errorf("unknown operation %d", request.Operation)
	}
	if request.Operation == wire.SourceOperation_SOURCE_OPERATION_SCAN || len(result.DecodedRecords) > 0 {
		result.RecordVersion = max(g.getRecord().GetVersion(), g.replica.GetMetadata().CopiedRecordVersion)
	}
	if err == nil && g.getChangeCount() != changeCount {
		return ErrReplicaChanged
	}
	return err
}

// checkIndexed returns an error unless the replica holds span in its index.
func (g *Group) checkIndexed(span store.Range) error {
	isHeld := g.findRange(span.End).Start <= span.Start
	if !isHeld || span.Start >= span.End || span.End > g.replica.GetState().Horizon {
		return fmt.Errorf("the sequences (%d, %d] are not in the index: ranges=%v horizon=%d", span.Start, span.End, g.getRanges(), g.replica.GetState().Horizon)
	}
	return nil
}

// servedScan is a peer's request for versions.
type servedScan struct {
	reader   *Source
	request  *wire.SourceRequest
	span     store.Range
	cursor   store.Cursor
	maxBytes int
	// onPlanned may be nil. store.ScanChunk calls it outside the event loop.
	onPlanned func(next store.Cursor)
}

func (g *Group) scanVersions(task *eventloop.Task, served servedScan, result *Result) error {
	m, reader, request := g.manager, served.reader, served.request
	span, cursor, maxBytes := served.span, served.cursor, served.maxBytes
	if err := g.checkIndexed(span); err != nil {
		return err
	}
	// A scan yields to the live log on the same link, unless a failover is waiting for it.
	isUrgent := g.replica.GetState().IsSealed || g.replica.IsOwnerSuspected(m.getTime())
	queueDelay, logBytesPerSecond := reader.peer.GetLogLoad()
	if !isUrgent && queueDelay > backfillQueueDelay {
		maxBytes = min(maxBytes, minSourceBytes)
		now, rate := m.getTime(), max(logBytesPerSecond*backfillShare, minSourceBytes)
		delay := min(max(reader.backfillTime-now, 0), SourceTimeout/2)
		reader.backfillTime = now + delay + time.Duration(float64(maxBytes)/rate*float64(time.Second))
		task.SleepFor(delay)
	}
	if !isUrgent {
		m.node.AwaitReadTurn(task, maxBytes)
	}
	describesOwner := request.OmitsData && g.replica.GetState().IsOwner
	if describesOwner {
		result.Protection = g.replica.GetKnownProtection()
	}
	var next store.Cursor
	err := g.ReadForCopy(task, func() (err error) {
		switch {
		case request.ListsExtents:
			var extents []store.VersionExtent
			extents, next, result.IsDone, err = m.store.ScanExtents(g.id, span, cursor, maxBytes)
			result.Extents = encodeExtents(extents)
		case describesOwner:
			result.DecodedVersions, next, result.IsDone, err = m.store.ScanZeroRuns(g.id, span, cursor, maxBytes)
		default:
			result.DecodedVersions, next, result.IsDone, err = m.store.ScanChunk(g.id, span, cursor, maxBytes, served.onPlanned)
		}
		if err == nil && cursor == (store.Cursor{}) && !result.IsDone {
			result.EstimatedBytes, err = m.store.EstimateScanBytes(g.id, span)
		}
		if err == nil && describesOwner {
			result.StoredBytes, _, err = m.store.CountStoredBytes(g.id)
		}
		return err
	})
	result.CursorVolume, result.CursorBlock = uint32(next.Volume), next.Block
	result.Horizon, result.Pins = uint64(g.replica.GetScanHorizon(span.End)), g.replica.GetMetadata().Pins
	if result.IsDone {
		result.Receipts = m.store.CopyReceipts(g.id, span).EncodeTable()
	}
	// A witness may have discarded the span during the read.
	return errors.Join(err, g.checkIndexed(span))
}

func (g *Group) readRecords(task *eventloop.Task, span store.Range, maxBytes int) (records []*store.Record, err error) {
	if g.replica.GetState().IsMirror {
		records = g.replica.GetTailRecords(span, maxBytes)
		span.End = min(span.End, g.replica.GetState().End)
	}
	if len(records) == 0 && span.Start < span.End && span.End <= g.replica.GetState().End {
		err = g.ReadForCopy(task, func() (err error) {
			records, err = g.manager.store.ReadRecords(g.id, span.Start, span.End, maxBytes)
			return err
		})
	}
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("the records (%d, %d] are not held", span.Start, span.End)
	}
	return records, err
}

// getDiscardHorizon explains why the replica lacks a version at sequence. It returns the horizon if the replica is
// the owner and has indexed sequence, so the version is overwritten and in no snapshot. Otherwise it returns 0.
func (g *Group) getDiscardHorizon(sequence store.Sequence) store.Sequence {
	state := g.replica.GetState()
	if !state.IsOwner || g.getRecord().GetPendingClone() != nil || g.checkIndexed(store.Range{Start: sequence - 1, End: sequence}) != nil {
		return 0
	}
	return state.Horizon
}

// readVersion returns store.ErrNotRetained if the store lacks the version, and no version and no error if its copy is corrupt.
func (g *Group) readVersion(task *eventloop.Task, address store.Cursor, sequence store.Sequence) ([]store.Version, error) {
	data, isInTail := g.replica.FindTailBlock(address, sequence)
	if !isInTail {
		var version store.Version
		var err error
		task.RunBlocking(func() { version, err = g.manager.store.ReadVersion(g.id, address.Volume, address.Block, sequence) })
		if errors.Is(err, store.ErrNotRetained) {
			return nil, err
		}
		if store.ListCorruptions(err) != nil {
			return nil, nil
		}
		return []store.Version{version}, g.manager.node.CheckStoreError(err)
	}
	if data == nil {
		return nil, nil
	}
	return []store.Version{{
		Volume: address.Volume, Block: address.Block, BlockCount: 1, Sequence: sequence,
		Data: data, Checksums: store.ComputeBlockChecksums(data),
	}}, nil
}
