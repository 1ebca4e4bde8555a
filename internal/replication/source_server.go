package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// backfillShare is the fraction of a saturated link's drain rate that backfill gets, so that it still converges.
const backfillShare = 0.25

// serveSource answers a peer's read from a replica.
func (e *Engine) serveSource(l *link, request *wire.SourceRequest) {
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		result := &sourceResult{SourceReply: &wire.SourceReply{}}
		if err := e.readSource(task, l.peer, request, result); err != nil {
			result = &sourceResult{SourceReply: &wire.SourceReply{Error: describeError(err)}}
		}
		result.RequestNumber = request.RequestNumber
		var records batch
		for _, record := range result.records {
			records.appendFragment(createFirstFragment(record), record.Data, record.Buffer)
		}
		result.Records = &records.header
		for _, version := range result.versions {
			result.Versions = append(result.Versions, &wire.BlockVersion{
				VolumeId: uint32(version.Volume), Block: version.Block, BlockCount: version.BlockCount,
				Sequence: uint64(version.Sequence), Checksums: version.Checksums,
			})
			records.appendPayload(version.Data, nil)
		}
		l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_SourceReply{SourceReply: result.SourceReply}}, records.payload)
	})
}

func (e *Engine) readSource(task *eventloop.Task, p *peer, request *wire.SourceRequest, result *sourceResult) error {
	g := e.groups[store.GroupID(request.GroupId)]
	if g == nil || g.metadata.Record == nil || g.getEpoch() != store.Epoch(request.Epoch) {
		return fmt.Errorf("no replica of group %x in epoch %d", request.GroupId, request.Epoch)
	}
	changeCount := g.changeCount
	span := store.Range{Start: store.Sequence(request.After), End: store.Sequence(request.Through)}
	cursor := store.Cursor{Volume: store.VolumeID(request.CursorVolume), Block: request.CursorBlock}
	maxBytes := int(min(max(request.MaxBytes, store.BlockSizeBytes), maxSourceBytes))
	var err error
	switch request.Operation {
	case wire.SourceOperation_SOURCE_OPERATION_SCAN:
		if err = g.checkScanIsPinned(request); err == nil {
			err = g.scanVersions(task, p, span, cursor, maxBytes, request.OmitsData, result)
		}
	case wire.SourceOperation_SOURCE_OPERATION_RECORDS:
		result.records, err = g.readRecords(task, span, maxBytes)
	case wire.SourceOperation_SOURCE_OPERATION_ARCHIVE:
		result.records, err = g.readArchive(task, request.Through, span.Start, maxBytes)
	case wire.SourceOperation_SOURCE_OPERATION_DIGEST, wire.SourceOperation_SOURCE_OPERATION_CHANGE_DIGEST:
		pinSequence := max(span.End, store.Sequence(request.PinSequence))
		mode := digestMode{readsData: request.ReadsData, isBackground: request.IsBackground}
		mode.coversOnlyChanges = request.Operation == wire.SourceOperation_SOURCE_OPERATION_CHANGE_DIGEST
		err = g.serveDigest(task, pinSequence, digestRequest{span, cursor, mode}, result)
	case wire.SourceOperation_SOURCE_OPERATION_RESYNC_START:
		result.ResyncStart = uint64(g.getResyncStart())
	case wire.SourceOperation_SOURCE_OPERATION_UNPIN:
		g.releaseDigestPin(task, span.End)
	case wire.SourceOperation_SOURCE_OPERATION_BLOCK:
		result.versions, err = g.readVersion(task, blockAddress{cursor.Volume, cursor.Block}, span.End)
	default:
		err = fmt.Errorf("unknown operation %d", request.Operation)
	}
	if err == nil && g.changeCount != changeCount {
		return errReplicaChanged
	}
	return err
}

// checkIndexed returns an error unless the replica holds span in its index.
func (g *group) checkIndexed(span store.Range) error {
	isHeld := g.findRange(span.End).Start <= span.Start
	if !isHeld || span.Start >= span.End || span.End > g.horizon {
		return fmt.Errorf("the sequences (%d, %d] are not in the index: ranges=%v horizon=%d", span.Start, span.End, g.getRanges(), g.horizon)
	}
	return nil
}

func (g *group) scanVersions(task *eventloop.Task, p *peer, span store.Range, cursor store.Cursor, maxBytes int,
	omitsData bool, result *sourceResult,
) error {
	e := g.engine
	if err := g.checkIndexed(span); err != nil {
		return err
	}
	// A scan yields to the live log on the same link, unless a failover is waiting for it.
	isUrgent := g.isSealed() || g.isOwnerSuspected(e.getTime())
	if !isUrgent && p.sender.flow.GetQueueDelay() > backfillQueueDelay {
		maxBytes = min(maxBytes, minSourceBytes)
		now, rate := e.getTime(), max(p.sender.flow.GetBytesPerSecond()*backfillShare, minSourceBytes)
		delay := min(max(p.source.backfillTime-now, 0), sourceTimeout/2)
		p.source.backfillTime = now + delay + time.Duration(float64(maxBytes)/rate*float64(time.Second))
		task.SleepFor(delay)
	}
	scan := e.store.ScanVersions
	if omitsData && g.owner != nil {
		scan, result.Protection = e.store.ScanZeroRuns, g.owner.getKnownProtection()
	}
	var next store.Cursor
	err := g.readForCopy(task, func() (err error) {
		if result.versions, next, result.IsDone, err = scan(g.id, span, cursor, maxBytes); err == nil && cursor == (store.Cursor{}) && !result.IsDone {
			result.EstimatedBytes, err = e.store.EstimateScanBytes(g.id, span)
		}
		return err
	})
	result.CursorVolume, result.CursorBlock = uint32(next.Volume), next.Block
	result.Horizon, result.Pins = uint64(g.getScanHorizon(span.End)), g.metadata.Pins
	if result.IsDone {
		result.Receipts = e.store.CopyReceipts(g.id, span).EncodeTable()
	}
	// A witness may have discarded the span during the read.
	return errors.Join(err, g.checkIndexed(span))
}

func (g *group) readRecords(task *eventloop.Task, span store.Range, maxBytes int) (records []*store.Record, err error) {
	if g.mirror != nil {
		records = g.mirror.getRecords(span.Start, span.End, maxBytes)
		span.End = min(span.End, g.end)
	}
	if len(records) == 0 && span.Start < span.End && span.End <= g.end {
		err = g.readForCopy(task, func() (err error) {
			records, err = g.engine.store.ReadRecords(g.id, span.Start, span.End, maxBytes)
			return err
		})
	}
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("the records (%d, %d] are not held", span.Start, span.End)
	}
	return records, err
}

// readVersion returns no version and no error if the replica has no good copy.
func (g *group) readVersion(task *eventloop.Task, address blockAddress, sequence store.Sequence) ([]store.Version, error) {
	if g.mirror == nil || sequence <= g.mirror.start || sequence > g.mirror.getEnd() {
		var version store.Version
		var err error
		task.RunBlocking(func() { version, err = g.engine.store.ReadVersion(g.id, address.volume, address.block, sequence) })
		if errors.Is(err, store.ErrNotRetained) || store.ListCorruptions(err) != nil {
			return nil, nil
		}
		return []store.Version{version}, g.engine.checkStoreError(err)
	}
	for _, record := range g.mirror.getRecords(sequence-1, sequence, 1) {
		// A placeholder does not have a checksum of the record.
		if data := findBlockData(record, address); data != nil && slices.Contains(record.Checksums, store.ComputeChecksum(data)) {
			return []store.Version{{
				Volume: address.volume, Block: address.block, BlockCount: 1, Sequence: sequence, Data: data, Checksums: store.ComputeBlockChecksums(data),
			}}, nil
		}
	}
	return nil, nil
}
