package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A mirror's full copy is an ordinary replica in its store, which takes its records from the tail.
// While the store is busy, the tail keeps them (mirror_pace.go). If memory is short nevertheless,
// the largest tail drops its confirmed ones: its copy then keeps its prefix, later begins a new range,
// and backfills the hole.
//
// A crash keeps a prefix of the store's mutations. So a horizon or a closed hole is never durable
// without the records that justify it, provided that those were appended first.

const (
	// mirrorCommitDelay is how long a mirror's records wait for a commit that other work starts.
	mirrorCommitDelay = 40 * time.Millisecond
	// mirrorResumeDelay is how long a copy that fell behind its tail waits before it begins a range.
	mirrorResumeDelay = 2 * time.Second
	// A copy with maxMirrorRangeCount ranges is cut to the first before it begins another.
	maxMirrorRangeCount = 64
	// The mirrors' part of a commit grows to store all tails in backlogCommitCount commits, up to
	// maxBacklogCommitBytes. It at most doubles, and only after a commit within
	// maxBacklogCommitTime, since one large commit would make a slow disk appear hung.
	backlogCommitCount    = 8
	maxBacklogCommitBytes = 16 << 20
	maxBacklogCommitTime  = diskStallTimeout / 16
	// overdueWriteAge tells a mirror whose disk has stopped from one whose seal waits for several commits.
	overdueWriteAge = diskStallTimeout / 2
)

// mirrorState is what the mirrors of a node share.
type mirrorState struct {
	// tailBytes is the weight of all tails.
	tailBytes uint64
	// growthLimitBytes is what the last commit permits as the mirrors' part of the next.
	growthLimitBytes int
	// waiting are the groups whose tail may have records for the store.
	waiting                     fairqueue.Queue[*group]
	isAwaitingSpace, isTimerSet bool
	// turnCount counts their consecutive turns in the spaceQueue.
	turnCount uint64

	// active are the mirrors that get a tick.
	active []*group
}

// mirrorCopy is the volatile state of one group's copy.
type mirrorCopy struct {
	// isActive means that the group is in mirrorState.active.
	isActive   bool
	flow       groupFlow[*group]
	resumeTime time.Duration
	// sizeBytes is the last measurement. It is 0 before the first one.
	sizeBytes uint64
	// evictedVersion is the version of the record at which the node dropped the copy for space.
	evictedVersion uint64
}

// holdsMirrorCopy reports whether the group is a mirror that is to extend its copy.
func (g *group) holdsMirrorCopy() bool {
	return g.mirror != nil && g.membership.HoldsCopy && !g.isMirrorCopyEvicted()
}

// isMirrorComplete reports whether the store and the tail together hold every sequence from 0.
func (g *group) isMirrorComplete() bool {
	return g.holdsMirrorCopy() && len(g.metadata.Holes) == 0 && g.end >= g.mirror.start
}

// isMirrorCopyObsolete reports whether entry, which may be nil, is a mirror that needs only its tail.
// A sealed one drops nothing, since a recovery may rely on the ranges that it has reported.
func (g *group) isMirrorCopyObsolete(entry *wire.Follower) bool {
	record := g.metadata.Record
	return entry == record.FindCountedFollower(wire.Role_ROLE_MIRROR) && !entry.GetHoldsCopy() &&
		!record.NeedsMirrorCopy() && !g.isSealed()
}

// advanceMirror applies the owner's horizon, and passes the tail's new records to the store.
func (g *group) advanceMirror(horizon store.Sequence) {
	e := g.engine
	g.mirror.horizon = max(g.mirror.horizon, horizon)
	if g.canExtendMirrorCopy() {
		g.mirrorCopy.flow.scheduleItem(&e.mirrors.waiting, g, g)
	}
	e.storeMirrorRecords()
	g.trimMirrorTail()
	if !g.isMirrorIdle() {
		g.activateMirror()
	}
}

// trimMirrorTail drops the confirmed records, but keeps those that the copy lacks if memory permits.
func (g *group) trimMirrorTail() {
	e, m := g.engine, g.mirror
	g.raiseHorizon(m.horizon)
	newStart := m.horizon
	if g.hasMirrorBacklog() {
		newStart = g.end
	}
	m.dropThrough(newStart)
	for e.mirrors.tailBytes >= e.options.MaxRetainedBytes/2 && g.canDropMirrorBacklog() {
		largest := g
		for _, other := range e.mirrors.active {
			if other.canDropMirrorBacklog() && other.mirror.weight > largest.mirror.weight {
				largest = other
			}
		}
		largest.dropMirrorBacklog()
	}
}

// hasMirrorBacklog reports whether the tail keeps confirmed records only because the copy lacks them.
func (g *group) hasMirrorBacklog() bool {
	m := g.mirror
	return g.holdsMirrorCopy() && m.start <= g.end && g.end < min(m.horizon, m.getEnd())
}

func (g *group) canDropMirrorBacklog() bool {
	return g.hasMirrorBacklog() && !g.isSealed() && g.mirror.weight > g.engine.getGuaranteedLogBytes()
}

// dropMirrorBacklog frees the tail's confirmed records, which leaves a hole in the copy.
func (g *group) dropMirrorBacklog() {
	e := g.engine
	g.mirrorCopy.resumeTime = e.getTime() + mirrorResumeDelay
	e.metrics.MirrorFallbackCount++
	g.scheduleConfirmation()
	g.mirror.dropThrough(g.mirror.horizon)
}

func (g *group) canExtendMirrorCopy() bool {
	return g.holdsMirrorCopy() && g.end < g.mirror.getEnd() && !g.isSealed() &&
		(g.end >= g.mirror.start || g.engine.getTime() >= g.mirrorCopy.resumeTime)
}

// getMaxMirrorCommitBytes bounds the mirrors' part of a commit, for which the node's writers wait.
func (e *Engine) getMaxMirrorCommitBytes() int {
	limitBytes := maxCommitBytes
	if e.hasWriters() {
		limitBytes = maxSharedCommitBytes
	}
	s := &e.mirrors
	return max(limitBytes, min(int(s.tailBytes/backlogCommitCount), s.growthLimitBytes))
}

// noteCommit follows a commit that has stored mirrorBytes of the tails in duration.
func (s *mirrorState) noteCommit(mirrorBytes int, duration time.Duration) {
	s.growthLimitBytes = 0
	if duration < maxBacklogCommitTime {
		s.growthLimitBytes = min(2*mirrorBytes, maxBacklogCommitBytes)
	}
}

// storeMirrorRecords appends records of the waiting groups, as far as the next commit has room.
func (e *Engine) storeMirrorRecords() {
	s := &e.mirrors
	for s.waiting.GetItemCount() > 0 && !s.isAwaitingSpace && e.commit.mirrorBytes < e.getMaxMirrorCommitBytes() {
		turn := s.waiting.GetNextFlow()
		g := turn.PeekItem()
		if !g.canExtendMirrorCopy() {
			turn.PopItem(0)
			continue
		}
		dataBytes := g.mirror.getDataBytes(g.end + 1)
		if e.store.GetSpaceState() == store.SpaceFull || !e.store.CanFit(uint64(dataBytes)) {
			turn.PopItem(0) // The next tick evicts the copy or tries again.
			continue
		}
		if s.isAwaitingSpace = !e.takeSpace(dataBytes); s.isAwaitingSpace {
			e.waitForMirrorTurn()
			return
		}
		turn.ChargeCost(int64(dataBytes + entryOverheadBytes))
		g.extendMirrorCopy()
		g.trimMirrorTail()
		e.commit.mirrorBytes += dataBytes + entryOverheadBytes
		e.scheduleMirrorCommit()
	}
}

// extendMirrorCopy appends the tail's next record, or begins a range if the tail has dropped that.
func (g *group) extendMirrorCopy() {
	if g.end >= g.mirror.start {
		g.appendRecord(g.mirror.getRecord(g.end + 1))
		return
	}
	if ranges := g.getRanges(); len(ranges) >= maxMirrorRangeCount {
		if permit := g.requestDiscard(discardMirrorCopy); permit != nil {
			permit.discardAfter(ranges[0].End)
		}
	}
	g.beginRange(g.mirror.start)
	g.scheduleConfirmation()
}

// storeMirrorTail appends the whole tail of a recovery's candidate, if that is a mirror.
func (g *group) storeMirrorTail() {
	for g.mirror != nil && g.end < g.mirror.getEnd() {
		if !g.engine.store.CanFit(uint64(g.mirror.getDataBytes(g.end + 1))) {
			return
		}
		g.extendMirrorCopy()
	}
}

// scheduleMirrorCommit starts a commit after mirrorCommitDelay, or now if it is half full.
func (e *Engine) scheduleMirrorCommit() {
	s := &e.mirrors
	if e.commit.mirrorBytes >= e.getMaxMirrorCommitBytes()/2 {
		e.requestMirrorCommit()
	} else if !s.isTimerSet {
		s.isTimerSet = true
		e.scheduler.PostAfter(mirrorCommitDelay, func() {
			s.isTimerSet = false
			e.requestMirrorCommit()
		})
	}
}

func (e *Engine) requestMirrorCommit() {
	if !e.commit.isRequestedByMirror {
		e.commit.isRequestedByMirror = true
		e.callWhenDurable(e.storeMirrorRecords)
	}
}

// describeMirror describes the copy and the tail as one replica.
func (g *group) describeMirror() *wire.SealResult {
	m, replica := g.mirror, g.engine.store.GetReplica(g.id)
	isCounted := g.membership.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
	result := &wire.SealResult{
		Ranges: transfer.EncodeRanges(replica.Ranges), Horizon: uint64(replica.Horizon),
		EndUnixNanoseconds:   replica.EndUnixNanoseconds,
		IsMirrorSynchronized: isCounted && g.isMirrorSynchronized(),
		IsMirrorComplete:     g.isMirrorComplete(),
		IsDiskWriteOverdue:   g.engine.getDiskWriteAge(g.engine.getTime()) >= overdueWriteAge,
		LargeRecordSequences: g.listLargeTailRecords(), FirstUnansweredSequence: g.getFirstUnanswered(),
	}
	if m.start > g.end {
		result.Ranges = append(result.Ranges, &wire.SequenceRange{Start: uint64(m.start)})
		result.Horizon = uint64(m.start)
	}
	if m.getEnd() > g.end {
		result.Ranges[len(result.Ranges)-1].End = uint64(m.getEnd())
		result.EndUnixNanoseconds = m.endUnixNanoseconds
	}
	return result
}

// describeMirrors adds the state of the copies of the mirror and its learner to status.
func (o *owner) describeMirrors(status *wire.GroupStatus, now time.Duration) {
	if s := o.mirror; s != nil {
		status.IsMirrorComplete = status.IsMirrorSynchronized && s.isMirrorComplete
		status.MirrorBackfill = s.backfill
	}
	if s := o.mirrorLearner; s != nil {
		needsCopy := s.follower.HoldsCopy || o.group.metadata.Record.NeedsMirrorCopy()
		status.IsMirrorLearnerReady = s.isSynchronized && s.isCurrent(now) &&
			(s.isMirrorComplete || !needsCopy)
		status.MirrorBackfill = s.backfill
	}
}
