package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A standby that lacks history receives the live log at once, in a new range, and fills the holes
// between its ranges from the owner's index. First copy, catch-up and resynchronization are all this.

type backfillState struct {
	// groups are the standbys and mirrors that have holes.
	groups    []*group
	taskCount int
	// nextRequestTime enforces the node's rate limit.
	nextRequestTime time.Duration
	// isInserting holds back further data once pendingBytes fills a piece, until that is committed.
	pendingBytes int
	isInserting  bool
	insertDone   eventloop.Signal
	// backgroundVerificationCount counts the running full comparisons that follow a resynchronization.
	backgroundVerificationCount uint32
}

type groupBackfill struct {
	isListed, isRunning bool
	retryTime           time.Duration
	totalBytes          uint64
	// The progress of the holes that are open now.
	startTime        time.Duration
	transferredBytes uint64
	isOutOfSpace     bool
	// The replica has the trims of its holes through trimmedThrough.
	trimmedThrough uint64
}

func (g *group) isStandby() bool {
	return g.membership != nil && g.membership.Role == wire.Role_ROLE_STANDBY
}

// reconcileHoles makes the holes match the gaps between the ranges of a standby or a mirror's copy,
// and keeps the progress of unchanged ones.
func (g *group) reconcileHoles() {
	defer g.reconcileOptionalCopy()
	previous := g.metadata.Holes
	g.metadata.Holes = nil
	if !g.isStandby() && !g.holdsMirrorCopy() {
		return
	}
	ranges := g.getRanges()
	for index := 1; index < len(ranges); index++ {
		hole := &wire.Hole{Start: uint64(ranges[index-1].End), End: uint64(ranges[index].Start)}
		for _, candidate := range previous {
			if candidate.Start == hole.Start && candidate.End == hole.End {
				hole = candidate
			}
		}
		g.metadata.Holes = append(g.metadata.Holes, hole)
	}
	if e := g.engine; len(g.metadata.Holes) > 0 && !g.backfill.isListed {
		g.backfill = groupBackfill{isListed: true, isRunning: g.backfill.isRunning, totalBytes: g.backfill.totalBytes, startTime: e.getTime()}
		e.backfill.groups = append(e.backfill.groups, g)
	}
}

func (g *group) getBackfillProgress() *wire.BackfillProgress {
	b := &g.backfill
	switch {
	case len(g.metadata.Holes) > 0:
		estimatedBytes := b.transferredBytes
		for _, hole := range g.metadata.Holes {
			if !hole.IsScanned {
				estimatedBytes += hole.RemainingBytes
			}
		}
		return &wire.BackfillProgress{
			TotalTransferredBytes: b.totalBytes, TransferredBytes: b.transferredBytes,
			EstimatedTotalBytes: estimatedBytes, ElapsedNanoseconds: int64(max(1, g.engine.getTime()-b.startTime)),
			IsOutOfSpace: b.isOutOfSpace, OptionalCopy: g.metadata.OptionalCopy,
		}
	case b.totalBytes > 0 || g.metadata.OptionalCopy != nil:
		return &wire.BackfillProgress{TotalTransferredBytes: b.totalBytes, OptionalCopy: g.metadata.OptionalCopy}
	}
	return nil
}

// advanceBackfills closes the holes that are filled, and starts scans for the others.
func (e *Engine) advanceBackfills() {
	now := e.getTime()
	e.backfill.groups = slices.DeleteFunc(e.backfill.groups, func(g *group) bool {
		g.closeHoles()
		g.updateSpaceShortage()
		g.backfill.isListed = len(g.metadata.Holes) > 0
		return !g.backfill.isListed
	})
	next := 0
	takeGroup := func() *group {
		for ; next < len(e.backfill.groups); next++ {
			if g := e.backfill.groups[next]; g.canStartBackfill(now) {
				return g
			}
		}
		return nil
	}
	for e.backfill.taskCount < maxBackfillTaskCount && takeGroup() != nil {
		e.backfill.taskCount++
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			for g := takeGroup(); g != nil; g = takeGroup() {
				g.runBackfill(task)
			}
			e.backfill.taskCount--
		})
	}
}

func (g *group) canStartBackfill(now time.Duration) bool {
	hasWork := g.findUnscannedHole() != nil || g.needsUnpinning()
	return !g.backfill.isRunning && g.backfill.retryTime <= now && hasWork && !g.isRelayEnding(now) &&
		(g.mirror == nil || g.engine.mirrors.backfillCount < maxMirrorBackfillCount)
}

// findUnscannedHole returns nil unless the owner's stream is flowing, since a scan needs the owner, and the store has space.
func (g *group) findUnscannedHole() *wire.Hole {
	index := slices.IndexFunc(g.metadata.Holes, func(hole *wire.Hole) bool { return !hole.IsScanned })
	if index < 0 || !g.inbound.isFlowing || g.inbound.receiver.link.isClosed || g.getMaxPieceBytes() == 0 {
		return nil
	}
	return g.metadata.Holes[index]
}

func (g *group) runBackfill(task *eventloop.Task) {
	e := g.engine
	g.backfill.isRunning = true
	defer func() { g.backfill.isRunning = false }()
	if g.mirror != nil {
		e.mirrors.backfillCount++
		defer func() { e.mirrors.backfillCount-- }()
	}
	var err error
	if g.needsUnpinning() {
		err = g.unpinAndTrim(task)
	}
	for hole := g.findUnscannedHole(); hole != nil && err == nil; hole = g.findUnscannedHole() {
		err = g.backfillHole(task, hole)
	}
	if err != nil {
		if !errors.Is(err, errReplicaChanged) {
			e.logger.Debug("backfill will be retried", "group", g.id, "error", err)
		}
		g.backfill.retryTime = e.getTime() + retryInterval
		return
	}
	g.closeHoles()
}

// backfillHole scans hole to its end, or until the owner's stream stops.
func (g *group) backfillHole(task *eventloop.Task, hole *wire.Hole) error {
	requestBytes := minSourceBytes
	requestNext := func(task *eventloop.Task, cursor store.Cursor) (*sourceResult, error) {
		return g.requestPacedScan(task, hole, cursor, &requestBytes)
	}
	return g.scanHole(task, hole, requestNext, func(result *sourceResult) { g.recordProgress(hole, result) })
}

// scanRequester reads the versions from cursor on. It returns no result to end the scan early.
type scanRequester func(task *eventloop.Task, cursor store.Cursor) (*sourceResult, error)

// scanHole inserts each reply during the request for the next one, and then calls noteProgress.
// The hole's cursor advances only past inserted versions.
func (g *group) scanHole(task *eventloop.Task, hole *wire.Hole, requestNext scanRequester, noteProgress func(*sourceResult)) error {
	changeCount, cursor := g.changeCount, getHoleCursor(hole)
	var received *sourceResult
	for {
		var next *sourceResult
		var errs [2]error
		task.RunParallel(len(errs), len(errs), func(task *eventloop.Task, index int) {
			switch {
			case g.changeCount != changeCount:
				errs[index] = errReplicaChanged
			case index == 0 && (received == nil || !received.IsDone):
				next, errs[index] = requestNext(task, cursor)
			case index == 1 && received != nil:
				if errs[index] = g.applyScan(task, hole, received); errs[index] == nil {
					noteProgress(received)
				}
			}
		})
		if err := errors.Join(errs[:]...); err != nil || next == nil {
			return err
		}
		received, cursor = next, store.Cursor{Volume: store.VolumeID(next.CursorVolume), Block: next.CursorBlock}
	}
}

// requestPacedScan waits for the node's rate limit, and adapts requestBytes to the reply's latency.
// It returns no result if hole is no longer the one to scan.
func (g *group) requestPacedScan(task *eventloop.Task, hole *wire.Hole, cursor store.Cursor, requestBytes *int) (*sourceResult, error) {
	e := g.engine
	rate := float64(max(e.options.BackfillBytesPerSecond, store.BlockSizeBytes))
	getTransferTime := func(byteCount int) time.Duration {
		return time.Duration(float64(byteCount) / rate * float64(time.Second))
	}
	nextRequestTime := &e.backfill.nextRequestTime
	if g.mirror != nil {
		nextRequestTime = &e.mirrors.nextRequestTime
	}
	// The request's size is reserved from the rate limit, and what it leaves unused is returned.
	maxBytes := min(*requestBytes, int(rate/4), max(minSourceBytes, 2*maxSourceBytes/e.backfill.taskCount))
	now := e.getTime()
	startTime := max(*nextRequestTime, now)
	*nextRequestTime = startTime + getTransferTime(maxBytes)
	if startTime > now {
		task.SleepFor(startTime - now)
	}
	if g.findUnscannedHole() != hole {
		return nil, nil
	}
	result, err := g.requestScan(task, g.metadata.Record.Owner.Node, createScanRequest(hole, cursor, maxBytes))
	if err != nil {
		return nil, err
	}
	*nextRequestTime -= getTransferTime(maxBytes - result.dataBytes)
	if e.getTime()-startTime < time.Second {
		*requestBytes = min(2*maxBytes, maxSourceBytes)
	} else {
		*requestBytes = max(maxBytes/2, minSourceBytes)
	}
	return result, nil
}

func (g *group) recordProgress(hole *wire.Hole, result *sourceResult) {
	hole.RemainingBytes = max(hole.RemainingBytes, result.EstimatedBytes, uint64(result.dataBytes)) - uint64(result.dataBytes)
	g.backfill.transferredBytes += uint64(result.dataBytes)
	g.backfill.totalBytes += uint64(result.dataBytes)
	g.saveMetadata()
	g.scheduleConfirmation()
}

func getHoleCursor(hole *wire.Hole) store.Cursor {
	return store.Cursor{Volume: store.VolumeID(hole.CursorVolume), Block: hole.CursorBlock}
}

func createScanRequest(hole *wire.Hole, cursor store.Cursor, maxBytes int) *wire.SourceRequest {
	return &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_SCAN, After: hole.Start, Through: hole.End,
		CursorVolume: uint32(cursor.Volume), CursorBlock: cursor.Block, MaxBytes: uint32(maxBytes),
	}
}

// requestScan reads versions from node, and adopts its pins.
func (g *group) requestScan(task *eventloop.Task, node string, request *wire.SourceRequest) (*sourceResult, error) {
	result, err := g.callSource(task, node, request)
	if err != nil {
		return nil, err
	}
	for _, pin := range result.Pins {
		if pin.Sequence <= request.Through {
			g.pinSnapshot(pin.SnapshotId, store.Sequence(pin.Sequence))
		}
	}
	return result, nil
}

func (g *group) applyScan(task *eventloop.Task, hole *wire.Hole, result *sourceResult) error {
	if err := g.insertVersions(task, result.versions); err != nil {
		return err
	}
	receipts, err := receipt.DecodeTable(result.Receipts)
	if err != nil {
		return err
	}
	g.engine.store.MergeReceipts(g.id, new(receipts.CopyRange(hole.Start, hole.End)))
	hole.CursorVolume, hole.CursorBlock, hole.IsScanned = result.CursorVolume, result.CursorBlock, result.IsDone
	hole.RequiredEnd = max(hole.RequiredEnd, result.Horizon)
	return nil
}

var errStoreFull = errors.New("the store is full")

// insertVersions adds versions to the replica's holes, a small piece in each commit.
func (g *group) insertVersions(task *eventloop.Task, versions []store.Version) error {
	e, changeCount := g.engine, g.changeCount
	b := &e.backfill
	for len(versions) > 0 {
		if e.awaitSpace(task); b.isInserting {
			task.WaitUntil(&b.insertDone, sourceTimeout, func() bool { return !b.isInserting })
			continue
		}
		maxPieceBytes := backfillCommitBytes // Zeroed runs alone need no space.
		if slices.ContainsFunc(versions, func(version store.Version) bool { return len(version.Data) > 0 }) {
			maxPieceBytes = g.getMaxPieceBytes()
		}
		switch {
		case g.changeCount != changeCount:
			return errReplicaChanged
		case maxPieceBytes == 0:
			return errStoreFull
		}
		var piece []store.Version
		pieceBytes := 0
		for ; len(versions) > 0 && pieceBytes < maxPieceBytes; versions = versions[1:] {
			if version := versions[0]; version.Sequence <= g.horizon && !g.isVolumeDeleted(version.Volume) {
				piece = append(piece, version)
				pieceBytes += len(version.Data) + entryOverheadBytes
			}
		}
		e.store.InsertVersions(g.id, piece)
		e.metrics.BackfilledBytes += uint64(pieceBytes - len(piece)*entryOverheadBytes)
		if b.pendingBytes += pieceBytes; b.pendingBytes >= backfillCommitBytes {
			b.isInserting = true
			e.awaitDurable(task)
			b.isInserting, b.pendingBytes = false, 0
			b.insertDone.NotifyWaiters()
		}
	}
	if g.changeCount != changeCount {
		return errReplicaChanged
	}
	return nil
}

// closeHoles joins the ranges once every hole is scanned. The owner may have discarded versions of a hole
// that were overwritten during the scan, so the replica must also hold everything that overwrote them.
func (g *group) closeHoles() {
	var requiredEnd store.Sequence
	for _, hole := range g.metadata.Holes {
		if !hole.IsScanned {
			return
		}
		requiredEnd = max(requiredEnd, store.Sequence(hole.RequiredEnd))
	}
	if len(g.metadata.Holes) == 0 || g.end < requiredEnd || g.isSealed() {
		return
	}
	g.raiseHorizon(requiredEnd)
	// From the top, so that a crash in between leaves no range that lacks what a later hole holds.
	for _, hole := range slices.Backward(g.metadata.Holes) {
		g.addRange(store.Range{Start: store.Sequence(hole.Start), End: store.Sequence(hole.End)})
	}
	g.metadata.Holes = nil
	g.saveMetadata()
	g.scheduleConfirmation()
	if g.mirror != nil {
		g.engine.scheduleMirrorCommit() // Its confirmation starts no commit.
	}
}
