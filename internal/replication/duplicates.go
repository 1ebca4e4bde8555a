package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// This file applies the rule of flow/uplink.go to a group and its streams.

// isDuplicate reports whether the stream is a witness's, whose unconfirmed records the standby in
// another region is receiving too. A second remote copy is regular load, which has its own budget.
func (s *stream) isDuplicate(now time.Duration) bool {
	o, standby := s.owner, s.owner.standby
	if s != o.witness || s.isFullWitness() || !standby.isReceiving(now) {
		return false
	}
	isNextForStandby := standby.position >= o.confirmed
	if !standby.hasConfirmation {
		isNextForStandby = o.confirmed < o.fork // The standby first confirms at the end of its tail's fetch.
	}
	return isNextForStandby && standby.peer.record.GetRegion() != s.peer.record.GetRegion()
}

// getStandbyRegionLag returns the age of the oldest exposed write that waits for the standby's region.
func (o *owner) getStandbyRegionLag(now time.Duration) time.Duration {
	if o.standby == nil {
		return o.getLag(now)
	}
	return max(o.getLag(now), o.standby.peer.sender.regionBacklog.GetStandbyAge())
}

// countUnansweredBytes returns the part of the stream's exposed bytes that is inherited and has no reply.
func (s *stream) countUnansweredBytes() uint64 {
	o := s.owner
	start := max(o.getUrgentEnd(), o.confirmed)
	if s.share.ExposedBytes == 0 || start >= o.acknowledged {
		return 0
	}
	return min(o.countBytesBetween(start, o.acknowledged), s.share.ExposedBytes)
}

// isDuplicateWithheld reports whether the stream's records could make exposed writes late.
func (s *stream) isDuplicateWithheld(now time.Duration) bool {
	if !s.isDuplicate(now) {
		return false
	}
	o, link := s.owner, s.peer.sender.flow
	lag := o.getStandbyRegionLag(now)
	progress := o.engine.findTailFetchProgress(o.standby.peer.record.GetRegion(), now)
	if progress == nil {
		isStandbyLate := func() bool { return o.standby.peer.sender.flow.MissesDeadline(link, lag, now) }
		return !link.CanSendDuplicate(isStandbyLate, lag, 0, now)
	}
	isStandbyLate := func() bool { return progress.needsDuplicates(now + LossWindow - lag) }
	return !link.CanSendDuplicate(isStandbyLate, lag, maxInheritedLagError, now)
}

// appendWitnessEntries is appendEntries for a witness's stream.
func (s *stream) appendWitnessEntries(b *batch, quantumBytes int) (hasMore bool) {
	o, now := s.owner, s.owner.engine.getTime()
	payloadBytes := b.payloadBytes
	hasMore = s.appendEntries(b, quantumBytes)
	if b.payloadBytes > payloadBytes && s.isDuplicate(now) {
		s.peer.sender.flow.RecordDuplicate(uint64(b.payloadBytes-payloadBytes), o.getStandbyRegionLag(now), now)
	}
	if !s.isWithheld && s.isFlowing() && s.position < o.durable && s.isDuplicateWithheld(now) {
		admission := &o.engine.admission
		s.isWithheld = true
		admission.withheldDuplicates = append(admission.withheldDuplicates, s)
	}
	return hasMore
}

// resumeDuplicates follows each reply of a remote follower, since a tick would be up to 100 ms late.
func (e *Engine) resumeDuplicates(now time.Duration) {
	e.admission.withheldDuplicates = slices.DeleteFunc(e.admission.withheldDuplicates, func(s *stream) bool {
		s.isWithheld = s.isFlowing() && s.isDuplicateWithheld(now)
		if !s.isWithheld && s.isFlowing() {
			s.peer.sender.overdue = append(s.peer.sender.overdue, s)
			s.enqueueStream()
		}
		return !s.isWithheld
	})
}

// hasUplinkRoomFor reports whether the unconfirmed sequence leaves in time beside the node's duplicates.
func (s *stream) hasUplinkRoomFor(sequence store.Sequence, now time.Duration) bool {
	o, link := s.owner, s.peer.sender.flow
	isDuplicate := s.isDuplicate(now)
	if !isDuplicate && !link.SharesUplinkWithDuplicates() {
		return true
	}
	writeBytes := o.countBytesBetween(o.getExposedEnd(), sequence)
	return link.CanAcknowledgeBesideDuplicates(writeBytes, isDuplicate, o.getStandbyRegionLag(now), now)
}
