package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A clone's replica reads through to its base until a fill has copied that within the store. The
// replica is complete throughout, so nothing waits for the fill. It only frees the source's blocks,
// and runs for one replica of a node at a time, with a reservation like that of a first copy.

var errNoReservation = errors.New("the rest of the base does not fit in the store")

// baseFills is what the fills of one node share.
type baseFills struct {
	// groups may have a base. The oldest is first.
	groups    []*Group
	isRunning bool
}

// groupBaseFill is the volatile state of one replica's fill.
type groupBaseFill struct {
	isListed  bool
	retryTime time.Duration
	// nextCountTime is the earliest time of another exact count. It is 0 until the fill has lacked space.
	nextCountTime time.Duration
	// nextFreeingTime is the earliest time of another freeOverwrittenBase.
	nextFreeingTime time.Duration
}

// A count reads the base's whole index, so the next one waits countPauseFactor times as long.
const countPauseFactor = 20

// A fill frees its source's replaced blocks after each 1/freeingIntervalDivisor of the usable space.
const freeingIntervalDivisor = 256

// It frees the blocks that the clone has overwritten while less than 1/lowSpaceDivisor of that is writable.
const lowSpaceDivisor = 8

// ResumeBaseFill follows the loading of the replica, and the attachment of a base.
func (g *Group) ResumeBaseFill() {
	if m := g.manager; !g.baseFill.isListed && m.store.HasBase(g.id) {
		g.baseFill.isListed, m.baseFills.groups = true, append(m.baseFills.groups, g)
	}
}

// MayHaveBase is true while the replica has a base, and until the next AdvanceBackfills.
func (g *Group) MayHaveBase() bool { return g.baseFill.isListed }

// GetBaseCount returns the number of replicas that had a base at the last AdvanceBackfills or
// since.
func (m *Manager) GetBaseCount() int { return len(m.baseFills.groups) }

func (m *Manager) advanceBaseFills() {
	fills := &m.baseFills
	fills.groups = slices.DeleteFunc(fills.groups, func(g *Group) bool {
		g.baseFill.isListed = m.node.FindGroup(g.id) == g && m.store.HasBase(g.id)
		return !g.baseFill.isListed
	})
	if fills.isRunning || !slices.ContainsFunc(fills.groups, (*Group).canStartBaseFill) {
		return
	}
	fills.isRunning = true
	m.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		defer func() { fills.isRunning = false }()
		for _, g := range slices.Clone(fills.groups) {
			if !g.canStartBaseFill() {
				continue
			}
			if err := g.fillBase(task); err != nil && !errors.Is(err, ErrReplicaChanged) {
				m.options.Logger.Debug("the copy of a base will be retried", "group", g.id, "error", err)
				g.baseFill.retryTime = m.getTime() + estimateInterval
			}
		}
	})
}

func (g *Group) canStartBaseFill() bool {
	return g.baseFill.retryTime <= g.manager.getTime() && g.needsBaseFill()
}

// needsBaseFill is false while the replica may be about to leave the node.
func (g *Group) needsBaseFill() bool {
	m, record := g.manager, g.getRecord()
	return record != nil && record.SpreadStep == wire.SpreadStep_SPREAD_STEP_NONE &&
		record.VacatedNode != m.options.NodeName && !g.replica.GetState().IsSealed && m.store.HasBase(g.id)
}

// fillBase copies the rest of the base and releases it, unless needsBaseFill becomes false.
func (g *Group) fillBase(task *eventloop.Task) error {
	m, metadata, changeCount := g.manager, g.replica.GetMetadata(), g.getChangeCount()
	if metadata.BaseFill == nil {
		metadata.BaseFill = &wire.Hole{End: uint64(store.BaseSequence)}
	}
	progress, class := metadata.BaseFill, min(g.replica.GetCopyClass(), capacity.ClassRemoteCopy)
	if !progress.IsScanned {
		if err := g.freeOverwrittenBase(task, progress, class); err != nil {
			return err
		}
		reservation, err := g.reserveBaseSpace(task, progress, class)
		if err != nil {
			return err
		}
		defer reservation.ReleaseBytes()
		var nextFreeingBytes uint64
		readChunk := func(task *eventloop.Task, cursor store.Cursor) (*Result, error) {
			if progress.ReceivedBytes >= nextFreeingBytes {
				nextFreeingBytes = progress.ReceivedBytes + m.store.GetUsableBytes()/freeingIntervalDivisor
				if err := g.freeCopiedBase(task, getHoleCursor(progress)); err != nil {
					return nil, err
				}
			}
			if err := g.freeOverwrittenBase(task, progress, class); err != nil {
				return nil, err
			}
			return g.readBaseChunk(task, cursor, class)
		}
		err = g.scanHole(task, progress, readChunk, func(result *Result) {
			reservation.LimitBytes(
				reservation.GetRemainingBytes() - min(reservation.GetRemainingBytes(), uint64(result.DataBytes)),
			)
			g.replica.SaveMetadata()
		})
		if err != nil {
			return err
		}
	}
	if !progress.IsScanned || g.getChangeCount() != changeCount {
		return ErrReplicaChanged
	}
	m.store.ReleaseBase(g.id)
	metadata.BaseFill = nil
	g.replica.SaveMetadata()
	m.node.AwaitDurable(task)
	return nil
}

// freeCopiedBase frees the source's replaced blocks before cursor, which the replica has copied.
func (g *Group) freeCopiedBase(task *eventloop.Task, cursor store.Cursor) (err error) {
	m := g.manager
	m.store.NoteBaseProgress(g.id, cursor)
	m.node.AwaitDurable(task)
	for isDone := false; !isDone && err == nil; {
		task.RunBlocking(func() { isDone, err = m.store.FreeCopiedBase(g.id) })
	}
	return m.node.CheckStoreError(err)
}

// freeOverwrittenBase frees the source's replaced blocks that the fill has not reached and will not copy.
// It reads the rest of the base's index, so it pauses like a count.
func (g *Group) freeOverwrittenBase(task *eventloop.Task, progress *wire.Hole, class capacity.Class) (err error) {
	m, cursor := g.manager, getHoleCursor(progress)
	startTime := m.getTime()
	if startTime < g.baseFill.nextFreeingTime ||
		m.options.Allocator.GetWritableBytes(class) >= m.store.GetUsableBytes()/lowSpaceDivisor {
		return nil
	}
	for isDone := false; !isDone && err == nil; {
		task.RunBlocking(func() { cursor, isDone, err = m.store.FreeOverwrittenBase(g.id, cursor) })
	}
	g.baseFill.nextFreeingTime = m.getTime() + countPauseFactor*(m.getTime()-startTime)
	return m.node.CheckStoreError(err)
}

// reserveBaseSpace first tries an estimate, which includes the blocks that the clone has overwritten,
// and omits what the fill frees of its source.
func (g *Group) reserveBaseSpace(
	task *eventloop.Task, progress *wire.Hole, class capacity.Class,
) (*capacity.Reservation, error) {
	m, cursor, receivedBytes := g.manager, getHoleCursor(progress), progress.ReceivedBytes
	reservation, _, err := g.reserveMeasuredBytes(task, class, func() (uint64, error) {
		baseBytes, err := m.store.EstimateScanBytes(g.id, store.Range{End: store.BaseSequence})
		return baseBytes - min(baseBytes, receivedBytes), err
	})
	startTime := m.getTime()
	if !errors.Is(err, errNoReservation) || startTime < g.baseFill.nextCountTime {
		return reservation, err
	}
	reservation, missingBytes, err := g.reserveMeasuredBytes(task, class, func() (uint64, error) {
		baseBytes, err := m.store.CountBaseBytes(g.id, cursor)
		if err != nil {
			return 0, err
		}
		freeableBytes, err := m.store.EstimateFreeableBaseBytes(g.id)
		return baseBytes - min(baseBytes, freeableBytes), err
	})
	if missingBytes > 0 && g.baseFill.nextCountTime == 0 {
		m.options.Logger.Warn("the fill of a clone waits for space, and keeps its source's blocks until then",
			"group", g.id, "missing_bytes", missingBytes)
	}
	g.baseFill.nextCountTime = m.getTime() + countPauseFactor*(m.getTime()-startTime)
	return reservation, err
}

// reserveMeasuredBytes calls measureBytes outside the loop.
func (g *Group) reserveMeasuredBytes(
	task *eventloop.Task, class capacity.Class, measureBytes func() (uint64, error),
) (reservation *capacity.Reservation, missingBytes uint64, err error) {
	m, changeCount := g.manager, g.getChangeCount()
	var sizeBytes uint64
	task.RunBlocking(func() { sizeBytes, err = measureBytes() })
	switch {
	case err != nil:
		return nil, 0, m.node.CheckStoreError(err)
	case g.getChangeCount() != changeCount:
		return nil, 0, ErrReplicaChanged
	}
	request := capacity.Request{Class: class, GrowthBytes: int64(sizeBytes)}
	reservation, decision := m.options.Allocator.ReserveBytes(request, request.GrowthBytes, nil)
	if decision.Verdict != capacity.Admit {
		return nil, uint64(-decision.SpareBytes), errNoReservation
	}
	return reservation, 0, nil
}

// readBaseChunk is the scanRequester of a fill.
func (g *Group) readBaseChunk(task *eventloop.Task, cursor store.Cursor, class capacity.Class) (*Result, error) {
	m, maxBytes := g.manager, maxChunkBytes
	if m.node.HasClients() {
		maxBytes = minSourceBytes
	}
	limit := &m.backfill.mirrorLimit
	maxBytes = limit.limitRequestBytes(maxBytes)
	for delay := limit.takeBytes(maxBytes, m.getTime()); delay > 0; delay = limit.takeBytes(maxBytes, m.getTime()) {
		task.SleepFor(delay)
	}
	m.node.AwaitReadTurn(task, maxBytes)
	if !g.needsBaseFill() {
		return nil, ErrReplicaChanged
	}
	result := &Result{SourceReply: &wire.SourceReply{}}
	var next store.Cursor
	err := g.ReadForCopy(task, func() (err error) {
		result.DecodedVersions, next, result.IsDone, err = m.store.ScanVersions(
			g.id,
			store.Range{End: store.BaseSequence},
			cursor,
			maxBytes,
		)
		return err
	})
	if err != nil {
		return nil, err
	}
	result.CursorVolume, result.CursorBlock = uint32(next.Volume), next.Block
	for _, version := range result.DecodedVersions {
		result.DataBytes += len(version.Data)
	}
	limit.returnBytes(maxBytes - result.DataBytes)
	if m.options.Allocator.GetWritableBytes(class) < uint64(result.DataBytes) {
		return nil, errStoreFull // Client writes have taken the reserved space.
	}
	return result, nil
}

// noteRecordVersion follows each reply of a source, before the replica stores its data.
func (g *Group) noteRecordVersion(result *Result) {
	if metadata := g.replica.GetMetadata(); metadata.Record != nil &&
		result.RecordVersion > metadata.CopiedRecordVersion {
		metadata.CopiedRecordVersion = result.RecordVersion
		g.replica.SaveMetadata()
	}
}
