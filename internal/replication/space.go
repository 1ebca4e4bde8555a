package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// updateFirstCopySpace sets isFirstCopyPaused, and returns the bytes that the node's first copies may still add. A pause lasts until
// backfillCommitBytes fit, because a scan's cursor advances only past a whole reply, so a reply that does not fit would repeat.
func (e *Engine) updateFirstCopySpace() int {
	usage, b := e.store.GetUsage(), &e.backfill
	spaceBytes := int(capacity.CopyLimit.GetBytes(usage.UsableBytes)) - int(usage.LiveBytes+usage.UnappliedBytes)
	if b.isFirstCopyPaused = spaceBytes <= 0 || b.isFirstCopyPaused && spaceBytes < backfillCommitBytes; b.isFirstCopyPaused {
		return 0
	}
	return spaceBytes
}

// getMaxPieceBytes returns how much the group's backfill may insert next, which is 0 while it is paused. The
// limit of first copies does not apply to a catch-up, whose writes the live log would have stored too, or to a recovery's fetch.
func (g *group) getMaxPieceBytes() int {
	if spaceBytes := g.engine.updateFirstCopySpace(); spaceBytes < backfillCommitBytes && !g.isSealed() && g.getCompleteEnd() == 0 {
		return spaceBytes
	}
	return backfillCommitBytes
}

// spaceQueue shares a throttled store's space in turns between the owners, each peer's log and each
// backfill. If the first to poll took it all, the other peers would see this node as silent.
type spaceQueue struct {
	waiting   queue[func()]
	isPolling bool
	// turnBytes is what the current turn may still add.
	turnBytes int
}

// takeSpace reports whether the caller may add dataBytes to the store now. Otherwise it calls waitForSpace.
func (e *Engine) takeSpace(dataBytes int) bool {
	q := &e.spaceQueue
	if q.turnBytes <= 0 && q.waiting.count > 0 || e.store.GetSpaceState() == store.SpaceThrottled {
		return false
	}
	q.turnBytes = max(q.turnBytes-dataBytes-entryOverheadBytes, 0)
	return true
}

// waitForSpace calls takeTurn after the earlier callers' turns, while the store is not throttled.
func (e *Engine) waitForSpace(takeTurn func()) {
	q := &e.spaceQueue
	if q.waiting.pushBack(takeTurn); !q.isPolling {
		q.isPolling = true
		e.scheduler.PostCallback(e.pollSpace)
	}
}

func (e *Engine) awaitSpace(task *eventloop.Task) {
	if !e.takeSpace(0) {
		task.AwaitCallback(e.waitForSpace)
	}
}

// pollSpace gives one turn. It posts the next, so that a task that was woken adds its data first.
func (e *Engine) pollSpace() {
	q := &e.spaceQueue
	switch {
	case q.waiting.count == 0 || e.isStopped:
		q.isPolling = false
	case e.store.GetSpaceState() == store.SpaceThrottled:
		e.scheduler.PostAfter(spaceRetryInterval, e.pollSpace)
	default:
		q.turnBytes = spaceTurnBytes
		q.waiting.popFront()()
		q.turnBytes = 0
		e.scheduler.PostCallback(e.pollSpace)
	}
}

// A write that has a sequence can no longer be refused, and one that no remote follower can store would
// stay outside the loss window. So the owner admits a write only if a follower has reported space for it
// and for the node's other unconfirmed writes. Other nodes count on the same space, so the owner
// acknowledges a write before its confirmation only within the node's equal share.

func (e *Engine) updateSpaceState() {
	usage := e.store.GetUsage()
	e.admission.isFull = usage.LiveBytes > capacity.OwnerLimit.GetBytes(usage.UsableBytes)
	e.measureWitnessSpace(usage)
}

func (e *Engine) describeSpace() *wire.FollowerSpace {
	usage := e.store.GetUsage()
	space := &wire.FollowerSpace{UnappliedBytes: usage.UnappliedBytes}
	if limitBytes := capacity.FollowerLimit.GetBytes(usage.UsableBytes); usage.LiveBytes < limitBytes && e.store.GetSpaceState() != store.SpaceFull {
		space.FreeBytes, space.ReservedBytes = limitBytes-usage.LiveBytes, limitBytes-min(limitBytes, e.getWitnessLimitBytes(usage))
	}
	return space
}

// findFollowerSpace returns SpaceFull if w fits in no remote follower that grants a lease, and
// SpaceThrottled if that depends on the space that the node's unconfirmed writes will take.
func (o *owner) findFollowerSpace(w *write, now time.Duration) store.SpaceState {
	dataBytes, state := uint64(len(w.record.Data)), store.SpaceFull
	if dataBytes == 0 {
		return store.SpaceAvailable
	}
	for _, s := range [...]*stream{o.standby, o.witness} {
		if !s.hasLease(now) {
			continue
		}
		switch freeBytes := s.getFreeBytes(now); {
		case s.peer.getPendingBytes()+dataBytes <= freeBytes:
			return store.SpaceAvailable
		case dataBytes <= freeBytes:
			state = store.SpaceThrottled
		}
	}
	return state
}

// getPendingBytes returns what the peer may still have to store for this node, beyond its last report.
func (p *peer) getPendingBytes() uint64 { return p.unconfirmedBytes + p.space.GetUnappliedBytes() }

// isWithinSpaceShare reports whether the peer could store as many pending bytes for every node as for this one.
func (p *peer) isWithinSpaceShare() bool {
	return p.getPendingBytes() <= p.space.GetFreeBytes()/uint64(len(p.engine.peerList))
}

// updateUnconfirmedBytes charges the group's unconfirmed log to both remote followers, since either may have to store it.
func (o *owner) updateUnconfirmedBytes() {
	unconfirmedBytes := o.getEndBytes(o.appended) - o.getEndBytes(o.confirmed)
	o.standby.setUnconfirmedBytes(unconfirmedBytes)
	o.witness.setUnconfirmedBytes(unconfirmedBytes)
}

func (s *stream) setUnconfirmedBytes(unconfirmedBytes uint64) {
	if s != nil {
		s.peer.unconfirmedBytes += unconfirmedBytes - s.unconfirmedBytes
		s.unconfirmedBytes = unconfirmedBytes
	}
}
