package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A part of the live bytes is transient: overwritten versions, and the logs that a witness holds for
// a standby that is catching up. The slower the disks, the larger that part. The rest is settled.
//
// Transient bytes may delay a write or a copy, but they decide nothing that lasts: no refusal, no
// eviction, and no report that makes the controller move a replica.

// maxLogShortage bounds the wait for witnesses' logs, whose release depends on other nodes.
// After that they count as settled, so that an eviction or a refusal ends the wait.
const maxLogShortage = followerSpaceTimeout

// transientSpace is the last measurement. The node measures only above capacity.PlacementLimit.
type transientSpace struct {
	liveBytes, transientBytes uint64
	// pendingBytes may be overwritten versions too, and is not a part of transientBytes.
	pendingBytes uint64
	// catchUpBytes are freed if the catch-ups end, which nothing bounds. They only postpone evictions.
	catchUpBytes uint64
	// backfilledBytes is the part of the node's total that liveBytes is known to include.
	backfilledBytes uint64
	isMeasuring     bool
	// lastReliefTime is when the node last had space for every write.
	lastReliefTime time.Duration
}

// getSettledBytes returns a lower bound. What was added since the measurement counts as transient.
func (s *transientSpace) getSettledBytes(liveBytes uint64) uint64 {
	liveBytes = min(liveBytes, s.liveBytes)
	return liveBytes - min(liveBytes, s.transientBytes)
}

// countRecentlyCopiedBytes returns what backfills may have added since the measurement.
func (e *Engine) countRecentlyCopiedBytes() uint64 {
	return e.transfers.GetMetrics().BackfilledBytes - e.classSpace.transient.backfilledBytes
}

// getMinTransientBytes returns the measured ones without all that may have been freed since.
func (e *Engine) getMinTransientBytes() uint64 {
	s := &e.classSpace.transient
	if s.transientBytes == 0 {
		return 0
	}
	expectedBytes := s.liveBytes + e.countRecentlyCopiedBytes()
	freedBytes := expectedBytes - min(expectedBytes, e.store.GetUsage().LiveBytes)
	return s.transientBytes - min(s.transientBytes, freedBytes)
}

// measureTransientBytes also frees overwritten versions, which an index under load would keep.
func (e *Engine) measureTransientBytes() {
	s, usage := &e.classSpace.transient, e.store.GetUsage()
	copiedBytes := e.countRecentlyCopiedBytes()
	backfilledBytes := s.backfilledBytes + copiedBytes - min(copiedBytes, usage.UnappliedBytes)
	if usage.LiveBytes <= capacity.RefusalLimit.GetBytes(usage.UsableBytes) {
		s.lastReliefTime = e.getTime()
	}
	if usage.LiveBytes <= capacity.PlacementLimit.GetBytes(usage.UsableBytes) {
		s.liveBytes, s.transientBytes, s.pendingBytes, s.catchUpBytes = usage.LiveBytes, 0, 0, 0
		s.backfilledBytes = backfilledBytes
		return
	}
	if s.isMeasuring || s.transientBytes+s.pendingBytes+s.catchUpBytes == 0 && s.liveBytes == usage.LiveBytes {
		return
	}
	s.isMeasuring = true
	mustFree := e.allocator.NeedsExactUsage(e.store.GetClaimedBytes()) &&
		e.getSettledBytesWithoutMirrors() <= capacity.FollowerLimit.GetBytes(usage.UsableBytes)
	lifetimes := map[store.GroupID]store.Lifetime{}
	mayAwaitLogs := e.getTime()-s.lastReliefTime < maxLogShortage
	for _, g := range e.getRoleIndex().witnesses {
		// An empty witness may begin a log during the measurement.
		if mayAwaitLogs && (g.end == 0 || g.hasTransientLog()) {
			lifetimes[g.id] = store.LifetimeEnding
		} else if g.hasLogOfBriefAbsence() {
			lifetimes[g.id] = store.LifetimeCatchUp
		}
	}
	var measured store.FreeableBytes
	var err error
	e.scheduler.RunBlocking(func() {
		if mustFree {
			_, err = e.store.FreeOverwrittenBlocks()
		}
		if err == nil {
			measured, err = e.store.MeasureFreeableBytes(lifetimes)
		}
	}, func() {
		if s.isMeasuring = false; e.checkStoreError(err) == nil {
			s.liveBytes, s.transientBytes, s.pendingBytes = measured.LiveBytes, measured.ImminentBytes, measured.PendingBytes
			s.catchUpBytes, s.backfilledBytes = measured.CatchUpBytes, backfilledBytes
			if isShortOfSpace(measured.LiveBytes, usage.UsableBytes) { // Below that, new copies need an upper bound.
				s.transientBytes, s.pendingBytes = s.transientBytes+s.pendingBytes, 0
			}
		}
	})
}

// hasTransientLog reports whether the replica is a witness that its standby is about to make redundant.
// The controller keeps the copy of a retired full witness for reuse, until the settled bytes require its eviction.
func (g *group) hasTransientLog() bool {
	if !g.isRelaySource() || g.holdsRemoteCopy() || g.metadata.Record.FindFollower(g.engine.options.NodeName).IsFullWitness {
		return false
	}
	standby, progress, now := g.findFollowerPeer(wire.Role_ROLE_STANDBY), g.getRelayProgress(), g.engine.getTime()
	areOthersUp := standby != nil && !standby.isSuspected(now) && !g.isOwnerSuspected(now)
	return areOthersUp && (progress == nil || progress.IsCatchingUp)
}

// hasLogOfBriefAbsence reports whether the replica is the witness of a standby that may only be restarting.
func (g *group) hasLogOfBriefAbsence() bool {
	standby := g.findFollowerPeer(wire.Role_ROLE_STANDBY)
	return g.isRelaySource() && !g.holdsRemoteCopy() && standby != nil &&
		standby.isHeardWithin(maxLogShortage, g.engine.getTime())
}

// getSettledBytes returns the live bytes without the transient ones.
func (e *Engine) getSettledBytes() uint64 {
	return e.classSpace.transient.getSettledBytes(e.store.GetUsage().LiveBytes)
}

// getLastingBytes returns the bytes that can evict a copy or a drill. It also omits the blocks of which
// the index does not know yet whether they are overwritten, and the catchUpBytes. Bytes that have
// made writes wait for reserveReleaseDelay are not about to be freed: a slow disk needs their space for as long as its load lasts.
func (e *Engine) getLastingBytes(now time.Duration) uint64 {
	if now-max(e.classSpace.transient.lastReliefTime, e.startTime) > reserveReleaseDelay {
		return e.store.GetUsage().LiveBytes
	}
	settledBytes := e.getSettledBytes()
	return settledBytes - min(settledBytes, e.classSpace.transient.pendingBytes+e.classSpace.transient.catchUpBytes)
}

// getTransientBytes omits what copies have added since the measurement, since the controller plans
// other copies in the space of the result.
func (e *Engine) getTransientBytes() uint64 {
	s, liveBytes := &e.classSpace.transient, e.store.GetUsage().LiveBytes
	addedBytes := liveBytes - min(liveBytes, s.liveBytes)
	return liveBytes - s.getSettledBytes(liveBytes) - min(addedBytes, e.countRecentlyCopiedBytes())
}

// getSettledBytesWithoutMirrors omits the evictable mirrors' copies, and what the node has evicted.
func (e *Engine) getSettledBytesWithoutMirrors() uint64 {
	v, settledBytes := &e.evictor, e.getSettledBytes()
	omittedBytes := v.freeingBytes + v.evictableBytes[capacity.KindThirdCopy] + v.evictableBytes[capacity.KindSecondCopy]
	return settledBytes - min(settledBytes, omittedBytes)
}

// isShortageTransient reports whether the node is short of space, and would refuse nothing once the
// transient bytes are freed.
func (e *Engine) isShortageTransient() bool {
	claimedBytes, usableBytes := e.store.GetClaimedBytes(), e.store.GetUsableBytes()
	settledBytes, limitBytes := e.getSettledBytesWithoutMirrors(), capacity.RefusalLimit.GetBytes(usableBytes)
	// The index frees overwritten versions only down to 1/256 of the usable bytes.
	return isShortOfSpace(claimedBytes, usableBytes) && settledBytes <= limitBytes &&
		claimedBytes > min(settledBytes+usableBytes/256, limitBytes)
}
