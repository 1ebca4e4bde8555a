package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// This file applies the rule of package flow to a group and its streams.

// isWithinLossWindow reports whether acknowledging sequence keeps the lag bounded. The standby's
// link sets the pace, and the witness's while the standby is silent or not current.
func (o *owner) isWithinLossWindow(sequence store.Sequence, now time.Duration) bool {
	switch {
	case o.getLag(now) >= flow.StallTimeout:
		return false
	case sequence <= o.confirmed && o.getReplyDelay(now) >= maxPacingDelay:
		return true
	case sequence <= o.confirmed && o.standby.canCatchUpSoon(sequence, now):
		return true
	case sequence > o.confirmed && (!o.canEachFollowerStoreLog(now) || o.mustAwaitLateStandby(now)):
		return false
	case sequence > o.confirmed && (o.engine.isShuttingDown || isLargeRecord(&o.getEntry(sequence).record)):
		return false
	case o.exceedsMovedLog(sequence, 0, now):
		return false
	case sequence > o.confirmed && (o.standby.overtakesStarvedWrite(sequence) || o.witness.overtakesStarvedWrite(sequence)):
		return false
	case o.isStandbyBypassed() && o.witness.hasBudgetFor(sequence, now):
		return true
	case sequence <= o.confirmed && o.standby != nil && o.standby.peer.sender.isSilent(now):
		return true
	case o.needsHedge(now) && !o.standby.hasBudgetFor(sequence, now) && o.witness.hasBudgetFor(sequence, now):
		o.witnessNeededTime = now // The standby's link may be too slow for this write.
		return true
	case o.witness == nil || !o.witness.isActive,
		o.standby.isCurrent(now) && (sequence > o.confirmed || !o.isStandbyCatchingUp(now)):
		return o.standby.hasBudgetFor(sequence, now) && !o.witness.exceedsSharedBudget(sequence, now)
	case !o.standby.isReceiving(now):
		return sequence <= o.confirmed || o.witness.hasBudgetFor(sequence, now)
	}
	return o.standby.hasBudgetFor(sequence, now) || o.witness.hasBudgetFor(sequence, now) && o.standby.takeCatchUpBytes(sequence)
}

// exceedsSharedBudget reports whether an early reply to sequence would put a second remote copy ahead
// of the standbys on its link. Its exposed log could otherwise take all of their budget. It accepts a nil stream.
func (s *stream) exceedsSharedBudget(sequence store.Sequence, now time.Duration) bool {
	return s.isFullWitness() && sequence > s.owner.confirmed && s.isReceiving(now) &&
		s.peer.sender.carriesStandbyLog && !s.hasBudgetFor(sequence, now)
}

// canCatchUpSoon reports whether the link delivers the log through sequence in about flow.StallTimeout.
// A write that the other follower has confirmed then need not wait for this one. It accepts a nil stream.
func (s *stream) canCatchUpSoon(sequence store.Sequence, now time.Duration) bool {
	if s == nil || !s.isActive || s.end < s.owner.logStart || s.owner.getAgeAfter(s.end, now) >= flow.StallTimeout {
		return false
	}
	return s.peer.sender.flow.CanPaceConfirmedLog(s.countUnsentBytes(sequence))
}

// hasBudgetFor reports whether this stream permits the acknowledgement of sequence, the next one.
func (s *stream) hasBudgetFor(sequence store.Sequence, now time.Duration) bool {
	if s == nil || !s.isActive || s.isStopped {
		return false
	}
	o, p := s.owner, s.peer
	if sequence <= s.end {
		return true
	}
	if sequence > o.confirmed && (!p.isReachable(now) || p.sender.isYielding || !s.hasSpaceFor(sequence)) {
		return false
	}
	if sequence > o.confirmed && sequence <= o.reserved {
		return true
	}
	if s.mustAwaitTurn(sequence) || sequence > o.confirmed && !s.hasUplinkRoomFor(sequence, now) {
		return false
	}
	return p.sender.flow.CanAcknowledge(s.describeWrite(sequence, now), now)
}

// describeWrite returns what the acknowledgement of sequence, the next one, would add to the stream's link.
func (s *stream) describeWrite(sequence store.Sequence, now time.Duration) flow.Write {
	o := s.owner
	return flow.Write{
		UnsentBytes:        s.countUnsentBytes(max(sequence, o.reserved)) - s.share.UnsentBytes,
		ExposedBytes:       o.countBytesBetween(max(o.confirmed, sequence-1), sequence),
		GroupBytes:         o.countBytesBetween(o.confirmed, o.appended),
		BulkBytes:          o.countBulkBytesBefore(sequence),
		IsConfirmed:        sequence <= o.confirmed,
		IsStandbySuspended: o.standby != nil && o.standby.peer.sender.flow.IsSuspended(now),
	}
}

// overtakesStarvedWrite reports whether sequence, once acknowledged, would be sent before a write that
// starves on this stream's link. Only a light group may do that. It accepts a nil stream.
func (s *stream) overtakesStarvedWrite(sequence store.Sequence) bool {
	if s == nil || !s.isActive || sequence <= s.position || !s.peer.sender.hasStarvedWrite {
		return false
	}
	return !s.peer.sender.flow.IsLight(s.owner.countBytesBetween(s.owner.confirmed, s.owner.appended))
}

// findAdmittingStream returns the receiving stream whose link takes the most unconfirmed log, or nil.
// The group's log counts only on that link. Otherwise the groups that one link admits could keep
// the other above its limit, and starve the groups that use only the other.
func (o *owner) findAdmittingStream() *stream {
	standby, witness, now := o.standby, o.witness, o.engine.lastTickTime
	switch {
	case witness == nil || !witness.isActive:
		return standby
	case standby == nil || !standby.isReceiving(now) && witness.isReceiving(now):
		return witness
	case witness.isReceiving(now) && witness.peer.sender.flow.GetUnconfirmedLimitBytes() > standby.peer.sender.flow.GetUnconfirmedLimitBytes():
		return witness
	}
	return standby
}

// hasLinkRoom reports whether the group's links take another write of dataBytes.
func (o *owner) hasLinkRoom(dataBytes int) bool {
	s := o.findAdmittingStream()
	return s != nil && s.isActive && s.canAssignSequence(dataBytes) &&
		!o.standby.overtakesStarvedAdmission(dataBytes) && !o.witness.overtakesStarvedAdmission(dataBytes)
}

func (s *stream) canAssignSequence(dataBytes int) bool {
	groupBytes := s.owner.countBytesBetween(s.owner.confirmed, s.owner.appended)
	return s.peer.sender.flow.CanAssignSequence(uint64(dataBytes+entryOverheadBytes), groupBytes)
}

// resumeWaitingWrites reconsiders the writes for which hasLinkRoom was false, in their fair order.
func (e *Engine) resumeWaitingWrites() {
	e.resumeHeldWrites()
	if owners := &e.admission.owners; owners.GetItemCount() > 0 {
		owners.ResumeAll()
		e.scheduleWork()
	}
}

// mustAwaitTurn reports whether sequence is an unsent write of a heavy group, while several tenants
// wait for its link or region. Once acknowledged, it would be sent ahead of their turns.
func (s *stream) mustAwaitTurn(sequence store.Sequence) bool {
	sender := &s.peer.sender
	isShared := sender.ready.GetReadyTenantCount() > 1 || sender.regionShare.fraction > 0
	return sequence > s.position && isShared && s.isHeavy()
}

// countBytesBetween returns the weight of the retained records in (start, end].
func (o *owner) countBytesBetween(start, end store.Sequence) uint64 {
	if end <= start {
		return 0
	}
	return o.getEndBytes(end) - o.getEndBytes(start)
}

// countUnsentBytes returns the weight of the log through sequence that the stream has yet to send.
func (s *stream) countUnsentBytes(sequence store.Sequence) uint64 {
	recordBytes := s.owner.countBytesBetween(s.position, sequence)
	return recordBytes - min(recordBytes, uint64(s.fragmentBytes))
}

// updateExposure charges the acknowledged and unconfirmed log to the group's links.
func (o *owner) updateExposure() {
	o.exposedBytes = 0
	if !o.isFenced {
		o.exposedBytes = o.countBytesBetween(o.confirmed, o.getExposedEnd())
	}
	o.standby.updateShare()
	o.witness.updateShare()
}

// updateShare charges the group's exposed bytes to the stream's link. It accepts a nil stream.
func (s *stream) updateShare() {
	if s == nil {
		return
	}
	var share flow.Share
	if o := s.owner; !o.isFenced && s.isActive && s.canConfirm() {
		if s == o.findAdmittingStream() && !s.isBlockedBySpace() {
			share.UnconfirmedBytes = o.countBytesBetween(o.confirmed, o.appended)
		}
		share.ExposedBytes = o.exposedBytes
		share.UnsentBytes = min(s.countUnsentBytes(o.getExposedEnd()), o.exposedBytes)
	}
	s.peer.sender.flow.ReplaceShare(s.share, share)
	s.share = share
	s.updatePartialBytes()
}

// takeCatchUpBytes limits the writes on the witness's pace to half of what a lagging standby receives.
// Otherwise a load between the rates of the two links would keep that standby incomplete for as long as it lasts.
func (s *stream) takeCatchUpBytes(sequence store.Sequence) bool {
	if s.catchUpBytes < 0 {
		return false
	}
	s.catchUpBytes -= int(s.owner.getEndBytes(sequence) - s.owner.getEndBytes(sequence-1))
	return true
}

// isReceiving reports whether the follower takes the log, however slowly. Unlike isResponsive, it
// tolerates the gaps between the confirmations of a saturated link, while the follower grants leases.
func (s *stream) isReceiving(now time.Duration) bool {
	if s == nil || !s.isFlowing() || !s.hasLease(now) {
		return false
	}
	p := s.peer
	return s.isResponsive(now) ||
		!p.sender.hasFailed && p.sender.flow.GetSilence(now) < flow.MaxFollowerLag && p.getSilence(now) < flow.SilenceTimeout+2*p.minRoundTrip
}
