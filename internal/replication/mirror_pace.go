package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// A copy with a hole must fetch before it can take over, and a backfill costs more than the writes that it replaces.
// So a mirror that is merely busy slows its writers. It falls behind only while it is stalled, slow or full.
// journal/bugs/busy-mirrors-fall-behind.md has the measurements.

const (
	// Once a write that was answered lateMirrorLag ago is still unsent, the mirror's session
	// gets a larger window for lateMirrorTickCount.
	lateMirrorLag       = 100 * time.Millisecond
	lateMirrorTickCount = 10
	// From maxMirrorLag on, the group's replies follow the rate of its mirror.
	maxMirrorLag = 500 * time.Millisecond

	// A node whose tails wait for its store holds each session's next batch for up to maxMirrorHoldTime,
	// which is less than the owner's flow.SilenceTimeout.
	maxMirrorHoldTime      = 200 * time.Millisecond
	mirrorHoldPollInterval = 5 * time.Millisecond
	// In a throttled store, the tails get up to maxMirrorTurnCount further turns in a row.
	maxMirrorTurnCount = 8
)

// getMirrorLag returns the age of the oldest answered write that waits for the mirror's window, so a delay
// alone slows no light writer. It returns 0 if sequence is sent, or the mirror keeps no copy or cannot follow.
func (o *owner) getMirrorLag(sequence store.Sequence, now time.Duration) time.Duration {
	s := o.mirror
	if s == nil || sequence <= s.position || !s.keepsFullCopy() || o.isMirrorLeaving || !s.isFlowing() || !s.isResponsive(now) || s.isSlow() {
		return 0
	}
	return o.getAgeAfter(s.position, now)
}

// takeMirrorBytes reports whether sequence may be acknowledged without leaving the mirror's copy behind.
func (o *owner) takeMirrorBytes(sequence store.Sequence, now time.Duration) bool {
	lag := o.getMirrorLag(sequence, now)
	if lag >= lateMirrorLag {
		o.mirror.peer.sender.lateMirrorEndTickCount = o.engine.tickCount + lateMirrorTickCount
	}
	return !o.engine.isMirrorLagExcessive(lag) || o.mirror.takeCatchUpBytes(sequence)
}

// isMirrorLagExcessive is true for any lag once the log has half of the size at which trimLog stops waiting for copies.
func (e *Engine) isMirrorLagExcessive(lag time.Duration) bool {
	return lag >= maxMirrorLag || lag > 0 && e.admission.retainedBytes >= e.options.MaxRetainedBytes/4
}

// hasLateMirror reports whether other regions overtake the session. A short queue on it then speeds up no reply.
func (s *sender) hasLateMirror() bool { return s.peer.engine.tickCount < s.lateMirrorEndTickCount }

// mustHoldMirrorBatch reports whether the next batch from the node's own region waits for the store.
// That begins at half of the size at which the tails drop their backlog.
func (r *receiver) mustHoldMirrorBatch() bool {
	e := r.engine
	if e.mirrors.tailBytes < e.options.MaxRetainedBytes/4 || e.mirrors.waiting.GetItemCount() == 0 {
		return false
	}
	now := e.getTime()
	isStoreWorking := e.getDiskWriteAge(now) < flow.SilenceTimeout && e.health.slowCause == ""
	return isStoreWorking && now-r.lastApplyTime < maxMirrorHoldTime
}

// waitForMirrorTurn continues storeMirrorRecords in the tails' next turn. The tails of all owners are one
// waiter, whereas each remote peer is another, so they get more turns as they grow.
func (e *Engine) waitForMirrorTurn() {
	s, waiting := &e.mirrors, &e.spaceQueue.waiting
	e.waitForSpace(func() {
		s.isAwaitingSpace = false
		e.storeMirrorRecords()
	})
	// They get all further turns at the size from which mustHoldMirrorBatch applies.
	turnCount := min(s.tailBytes*maxMirrorTurnCount/(e.options.MaxRetainedBytes/4), maxMirrorTurnCount)
	if s.turnCount++; s.turnCount <= turnCount {
		waiting.moveToFront(waiting.count - 1)
	} else {
		s.turnCount = 0
	}
}
