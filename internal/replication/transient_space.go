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
// eviction of a rebuilt standby, and no report that makes the controller move a replica.

// maxLogShortage bounds the wait for witnesses' logs, whose release depends on other nodes.
// After that they count as settled, so that an eviction or a refusal ends the wait.
const maxLogShortage = followerSpaceTimeout

// transientSpace is the last measurement. The node measures only above capacity.PlacementLimit.
type transientSpace struct {
	liveBytes, transientBytes uint64
	isMeasuring               bool
	// lastReliefTime is when the node last had space for every write.
	lastReliefTime time.Duration
}

// getSettledBytes returns a lower bound. What was added since the measurement counts as transient.
func (s *transientSpace) getSettledBytes(liveBytes uint64) uint64 {
	liveBytes = min(liveBytes, s.liveBytes)
	return liveBytes - min(liveBytes, s.transientBytes)
}

// measureTransientBytes also frees overwritten versions, which an index under load would keep.
func (e *Engine) measureTransientBytes() {
	s, usage := &e.classSpace.transient, e.store.GetUsage()
	if usage.LiveBytes <= capacity.RefusalLimit.GetBytes(usage.UsableBytes) {
		s.lastReliefTime = e.getTime()
	}
	if usage.LiveBytes <= capacity.PlacementLimit.GetBytes(usage.UsableBytes) {
		s.liveBytes, s.transientBytes = usage.LiveBytes, 0
		return
	}
	if s.isMeasuring || s.transientBytes == 0 && s.liveBytes == usage.LiveBytes {
		return
	}
	s.isMeasuring = true
	mustFree := isShortOfSpace(e.store.GetClaimedBytes(), usage.UsableBytes) &&
		e.isWithinLimit(e.getSettledBytes(), capacity.FollowerLimit)
	transientLogs := map[store.GroupID]bool{}
	mayAwaitLogs := e.getTime()-s.lastReliefTime < maxLogShortage
	for _, g := range e.getRoleIndex().witnesses {
		// An empty witness may begin a log during the measurement.
		if mayAwaitLogs && (g.end == 0 || g.hasTransientLog()) {
			transientLogs[g.id] = true
		}
	}
	var measured store.FreeableBytes
	var err error
	e.scheduler.RunBlocking(func() {
		if mustFree {
			_, err = e.store.FreeOverwrittenBlocks()
		}
		if err == nil {
			measured, err = e.store.MeasureFreeableBytes(transientLogs)
		}
	}, func() {
		if s.isMeasuring = false; e.checkStoreError(err) == nil {
			s.liveBytes, s.transientBytes = measured.LiveBytes, measured.ImminentBytes
			if isShortOfSpace(measured.LiveBytes, usage.UsableBytes) { // Otherwise nothing frees them soon.
				s.transientBytes += measured.PendingBytes
			}
		}
	})
}

// hasTransientLog reports whether the replica is a witness that its standby is about to make redundant.
func (g *group) hasTransientLog() bool {
	if !g.isRelaySource() || g.holdsRemoteCopy() {
		return false
	}
	standby, progress, now := g.findFollowerPeer(wire.Role_ROLE_STANDBY), g.getRelayProgress(), g.engine.getTime()
	areOthersUp := standby != nil && !standby.isSuspected(now) && !g.isOwnerSuspected(now)
	return areOthersUp && (progress == nil || progress.IsCatchingUp)
}

// getSettledBytes returns the live bytes without the transient ones.
func (e *Engine) getSettledBytes() uint64 {
	return e.classSpace.transient.getSettledBytes(e.store.GetUsage().LiveBytes)
}

func (e *Engine) getTransientBytes() uint64 {
	liveBytes := e.store.GetUsage().LiveBytes
	return liveBytes - e.classSpace.transient.getSettledBytes(liveBytes)
}

// isWithinLimit omits the mirrors' copies from sizeBytes, since they give way before limit.
func (e *Engine) isWithinLimit(sizeBytes uint64, limit capacity.Percent) bool {
	return sizeBytes <= limit.GetBytes(e.store.GetUsableBytes())+e.getEvictableMirrorBytes()
}

// isShortageTransient reports whether the node is short of space, and would refuse nothing once the
// transient bytes are freed.
func (e *Engine) isShortageTransient() bool {
	claimedBytes, usableBytes := e.store.GetClaimedBytes(), e.store.GetUsableBytes()
	settledBytes, limitBytes := e.getSettledBytes(), capacity.RefusalLimit.GetBytes(usableBytes)
	settledBytes -= min(settledBytes, e.getEvictableMirrorBytes())
	// The index frees overwritten versions only down to 1/256 of the usable bytes.
	return isShortOfSpace(claimedBytes, usableBytes) && settledBytes <= limitBytes &&
		claimedBytes > min(settledBytes+usableBytes/256, limitBytes)
}
