package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// A link's fair turns interleave the records of all groups. Under overload a large write then gets
// a small part of a slow link, and its group gets no reply until the last byte has arrived. The
// link therefore completes the first waiting write of each starved group, one group at a time.
// journal/progress-under-overload.md has the measurements.

// After maxPacingDelay without a reply, a confirmed write no longer waits for a lagging standby.
const maxPacingDelay = 2 * time.Second

// getReplyDelay returns for how long the group has had a pending write and no acknowledgement.
// It is 0 unless that write is durable on this node.
func (o *owner) getReplyDelay(now time.Duration) time.Duration {
	if o.isFenced || o.acknowledged >= o.durable {
		return 0
	}
	return now - max(o.lastAcknowledgeTime, o.getEntry(o.acknowledged+1).times.arrivalTime)
}

func (o *owner) isStarved(now time.Duration) bool {
	return o.getReplyDelay(now) >= flow.StarvationTimeout
}

// isDelayedByConfirmedLog reports whether the group is about to starve, because its standby's link must
// first send log that only the witness has confirmed. That is left when a hedge ends with batches in flight.
// isWitnessFaster decides for a late standby.
func (o *owner) isDelayedByConfirmedLog(now time.Duration) bool {
	return o.standby != nil && o.standby.position < o.confirmed && o.acknowledged == o.confirmed &&
		o.getReplyDelay(now) >= flow.StarvationTimeout/2 && o.standby.peer.sender.flow.GetFollowerDelay() == 0
}

// recordLinkWait follows a false hasLinkRoom for w. The link's unconfirmed log, for which w waits,
// may belong to groups that are not starved themselves.
func (o *owner) recordLinkWait(w *write, now time.Duration) {
	o.lastThrottleTime = now
	isStarved := now-max(o.lastAcknowledgeTime, w.request.StartTime) >= flow.StarvationTimeout
	if s := o.findAdmittingStream(); isStarved && s.isReceiving(now) && !s.canAssignSequence(len(w.record.Data)) {
		s.peer.sender.flow.RecordStarvation(now)
		s.peer.sender.starvedAdmissionEndTickCount = o.engine.tickCount + 2 // Each tick renews it.
	}
}

// overtakesStarvedAdmission reports whether a starved group waits for room in this stream's link,
// and a write of dataBytes would have to wait too. If the group's other link admitted that write,
// it could count on this one a moment later, and keep it full. It accepts a nil stream.
func (s *stream) overtakesStarvedAdmission(dataBytes int) bool {
	return s != nil && s.isActive && s.owner.engine.tickCount < s.peer.sender.starvedAdmissionEndTickCount &&
		!s.canAssignSequence(dataBytes)
}

// findStarvedStream returns the stream that has the least to send for a starved group's next
// acknowledgement, or nil. Records above 2 MiB have their own order (large_records.go).
func (o *owner) findStarvedStream(now time.Duration) (nearest *stream) {
	sequence := o.acknowledged + 1
	if !o.isStarved(now) || sequence <= o.confirmed || isLargeRecord(&o.getEntry(sequence).record) {
		return nil
	}
	for _, s := range [...]*stream{o.standby, o.witness} {
		if s.isReceiving(now) && s.getLimit() >= sequence &&
			(nearest == nil || s.countUnsentBytes(sequence) < nearest.countUnsentBytes(sequence)) {
			nearest = s
		}
	}
	return nearest
}

// starvedWrite is a write that its stream sends ahead of the fair turns.
type starvedWrite struct {
	stream   *stream
	sequence store.Sequence
}

// collectStarvedWrites orders the link's starved writes by the age of their groups' last replies.
func (s *sender) collectStarvedWrites(now time.Duration) {
	s.starved = nil
	for turn := range s.ready.IterateReadyFlows {
		if next := turn.PeekItem(); next.owner.findStarvedStream(now) == next {
			s.starved = append(s.starved, starvedWrite{next, next.owner.acknowledged + 1})
			s.flow.RecordStarvation(now)
		}
	}
	slices.SortStableFunc(s.starved, func(a, b starvedWrite) int {
		return cmp.Compare(b.stream.owner.getReplyDelay(now), a.stream.owner.getReplyDelay(now))
	})
}

// appendStarvedEntries fills b to about limitBytes with the starved writes.
func (s *sender) appendStarvedEntries(b *batch, limitBytes int, now time.Duration) {
	for len(s.starved) > 0 && b.weight < limitBytes && s.flow.CanSend(s.getPath(), now) && s.flow.CanSendUnacknowledged(now) {
		next, sequence := s.starved[0].stream, s.starved[0].sequence
		if next.isClosed || next.position >= sequence || next.mustAwaitLargeRecords() ||
			!next.takeTurn(b, min(limitBytes-b.weight, int(next.countUnsentBytes(sequence)))) {
			s.starved = s.starved[1:]
		}
	}
}
