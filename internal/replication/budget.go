package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// The lag is the time that acknowledged writes need to reach a remote follower. So each link has a budget for
// the bytes that are acknowledged and that its peer has not confirmed, the exposed bytes: what the link
// drains in a fixed time. A reply waits until its write fits. journal/admission.md has the measurements.

// isWithinLossWindow reports whether acknowledging sequence keeps the lag bounded. The standby's
// link sets the pace, and the witness's while the standby is not current.
func (o *owner) isWithinLossWindow(sequence store.Sequence, now time.Duration) bool {
	switch {
	case o.getLag(now) >= maxLag:
		return false
	case o.witness == nil || !o.witness.isActive || o.standby.isCurrent(now):
		return o.standby.hasBudgetFor(sequence, now)
	case !o.standby.isReceiving(now):
		return o.witness.hasBudgetFor(sequence, now)
	}
	return o.standby.hasBudgetFor(sequence, now) || o.witness.hasBudgetFor(sequence, now) && o.standby.takeCatchUpBytes(sequence)
}

// hasBudgetFor reports whether the group may expose its log through sequence on this stream's link.
//
// A group may hold freeBudgetFactor times the budget that would remain free. Groups with a higher demand converge to
// equal amounts, and so to equal rates, and leave room for the others. An equal share of
// the window is permitted beyond that, so that light groups continue while a budget that has shrunk is exceeded.
// Those shares can add to a full budget, so the lag is bounded by the budget plus the window.
func (s *stream) hasBudgetFor(sequence store.Sequence, now time.Duration) bool {
	if s == nil || !s.isActive || s.isStopped || sequence > s.owner.confirmed && !s.canExpose(now) {
		return false
	}
	sender := &s.peer.sender
	windowBytes := sender.getWindowBytes()
	budgetBytes, groupBytes := max(sender.getBudgetBytes(), windowBytes*minBudgetPercent/100), s.countExposedBytes(sequence)
	freeBytes := budgetBytes - min(budgetBytes, sender.exposedBytes-s.exposedBytes+groupBytes)
	return groupBytes <= max(freeBudgetFactor*freeBytes, windowBytes/uint64(s.peer.streamCount))
}

// canExpose reports whether a reply may precede its confirmation on this stream's link. The standby's overload counts for the
// witness too: it gets the log only for moments, in which its link cannot measure that the same load would saturate it.
func (s *stream) canExpose(now time.Duration) bool {
	return s.peer.isReachable(now) && s.peer.isWithinSpaceShare() && !s.peer.sender.hasLongBacklog() &&
		!s.isOverloaded(now) && !s.owner.standby.isOverloaded(now)
}

func (s *stream) isOverloaded(now time.Duration) bool {
	return s != nil && now < s.peer.sender.overloadDeadline
}

// getBudgetBytes returns what the link drains in a short time, plus a burst. That hides stalls and bursts on a link
// with spare capacity. On a saturated one it would gain no throughput and only add to the lag, so it falls to 0, before minBudgetPercent.
func (s *sender) getBudgetBytes() uint64 {
	return uint64((1 - s.saturation) * (s.drainRate*(2*s.peer.minRoundTrip+budgetTime).Seconds() + s.getBurstBytes()))
}

// hasLongBacklog reports whether the link holds more than it admitted itself, as after the owner's restart, and needs maxLag for it.
func (s *sender) hasLongBacklog() bool {
	backlogBytes := max(s.exposedBytes, s.sentBytes-s.receivedBytes)
	return backlogBytes > uint64(s.drainRate*maxLag.Seconds()) && backlogBytes > s.getBudgetBytes()+s.getWindowBytes()
}

// countExposedBytes returns the weight of the log through sequence that the follower has yet to confirm.
func (s *stream) countExposedBytes(sequence store.Sequence) uint64 {
	start := max(s.end, s.startPosition)
	if !s.isActive || !s.canConfirm() || sequence <= start {
		return 0
	}
	return s.owner.getEndBytes(sequence) - s.owner.getEndBytes(start)
}

func (o *owner) updateExposure() {
	o.standby.updateExposedBytes()
	o.witness.updateExposedBytes()
}

// updateExposedBytes charges the acknowledged log to the stream's link.
func (s *stream) updateExposedBytes() {
	if s != nil {
		exposedBytes := s.countExposedBytes(s.owner.acknowledged)
		s.peer.sender.exposedBytes += exposedBytes - s.exposedBytes
		s.exposedBytes = exposedBytes
	}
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
		!p.sender.hasFailed && p.sender.getSilence(now) < standbyLagLimit && p.getSilence(now) < silenceTimeout+2*p.minRoundTrip
}
