package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A follower's reserve is the space between the standbys' limit and a full store. It keeps the loss
// window when one follower is at its limit and the other fails:
//
//  1. An owner acknowledges an unconfirmed write only if each follower could store it, with its reserve.
//  2. A standby stores a record in its reserve once the confirmation is overdue, whatever the cause.
//  3. A confirmed record does not use the reserve, since rule 1 does not count it. The
//     exception is a standby that must stay whole (whole_standby.go).
//  4. Other data that exceeds a node's share of the reserve waits for reserveReleaseDelay.
//  5. If the reserve is taken anyway, an overdue acknowledged record uses the margin of a full store.
//     An admitted record cannot fail either, so it follows after reserveReleaseDelay.

// reserveReleaseDelay is the time in which the owners stop counting on a reserve, and the records
// that they have acknowledged become overdue and are stored.
const reserveReleaseDelay = contactTimeout + 2*flow.StallTimeout

// releasePeriod is a period in which a caller repeatedly needs space that others may still release.
// While a fetch has one, the node reports no reserve.
type releasePeriod struct{ releaseTime, endTime time.Duration }

// AwaitSpace implements transfer.Replica. Only a recovery's fetch can enter the reserve.
func (r transferReplica) AwaitSpace(task *eventloop.Task) {
	e := r.engine
	if r.isSealed() && e.getUnclaimedBytes(capacity.ClassStandby) == 0 {
		task.SleepFor(e.classSpace.withdrawal.extendPeriod(e.getTime()))
	}
	e.awaitSpace(task)
}

// extendPeriod returns what remains of the period's first reserveReleaseDelay.
func (p *releasePeriod) extendPeriod(now time.Duration) time.Duration {
	if now >= p.endTime {
		p.releaseTime = now + reserveReleaseDelay
	}
	p.endTime = max(now, p.releaseTime) + reserveReleaseDelay
	return max(p.releaseTime-now, 0)
}

// isReleased reports whether the period lasts, and its first reserveReleaseDelay has passed.
func (p *releasePeriod) isReleased(now time.Duration) bool {
	return p.releaseTime <= now && now < p.endTime
}

// canEachFollowerStoreLog reports whether the node's unconfirmed log fits in each follower that grants a lease.
func (o *owner) canEachFollowerStoreLog(now time.Duration) bool {
	for _, s := range [...]*stream{o.standby, o.witness} {
		if s.hasLease(now) && !s.peer.isWithinReserveShare() {
			return false
		}
	}
	return true
}

func (p *peer) isWithinReserveShare() bool {
	return p.isWithinShare(p.getPendingBytes(), p.getFreeBytesWithReserve())
}

// hasAdmissionShare reports whether the group may add dataBytes to the node's pending bytes.
func (s *stream) hasAdmissionShare(dataBytes uint64) bool {
	p := s.peer
	return s.unconfirmedBytes == 0 || s.unconfirmedBytes+dataBytes <= lightGroupBytes ||
		p.isWithinShare(p.getPendingBytes()+dataBytes, p.getFreeBytesWithReserve())
}

func (p *peer) getFreeBytesWithReserve() uint64 {
	return p.space.GetFreeBytes() + p.space.GetBeyondLimitBytes()
}

// applySpace stores the peer's report.
func (p *peer) applySpace(space *wire.FollowerSpace, now time.Duration) {
	if p.getFreeBytesWithReserve() > 0 {
		p.lastReserveTime = now
	}
	p.space = space
}

// getMarginEnd returns the last record that the follower must store even if it is full, or 0.
func (s *stream) getMarginEnd(now time.Duration) store.Sequence {
	o, p := s.owner, s.peer
	isFull := s.canConfirm() && p.space != nil && p.getFreeBytesWithReserve() == 0
	if isFull && o.confirmed < o.appended && now-max(o.progressTime, p.lastReserveTime) >= reserveReleaseDelay {
		return o.appended
	}
	return s.getOverdueEnd(now)
}

// getRequiredEnd returns the last record that the follower must store beyond its limit, or 0.
// Unacknowledged records are required only if nothing is confirmed any more: they cannot fail, and
// would block every later trim. The queue of a slow witness is no reason to use the reserve.
func (s *stream) getRequiredEnd(now time.Duration) store.Sequence {
	switch o, hasMissedLog := s.owner, s.mustStoreMissedLog(now); {
	case s != o.standby || o.confirmed == o.appended && !hasMissedLog:
	case hasMissedLog, now-o.progressTime >= reserveReleaseDelay,
		now-o.progressTime >= flow.StallTimeout && s.peer.isWithinReserveShare():
		return o.appended
	}
	return s.getMarginEnd(now)
}

// getOverdueEnd returns the last acknowledged record if the oldest unconfirmed one is overdue, or 0.
func (s *stream) getOverdueEnd(now time.Duration) store.Sequence {
	if o := s.owner; s.canConfirm() && o.getAgeAfter(o.confirmed, now) >= flow.StallTimeout {
		return o.acknowledged
	}
	return 0
}

// mustSkipConfirmedLog reports whether a start at position would store confirmed records in the reserve.
func (s *stream) mustSkipConfirmedLog(now time.Duration) bool {
	confirmedBytes := s.owner.countBytesBetween(s.position, s.owner.getHorizon())
	return s.getRequiredEnd(now) > 0 && !s.mustStoreMissedLog(now) &&
		!s.peer.isWithinShare(confirmedBytes, s.peer.space.GetFreeBytes())
}
