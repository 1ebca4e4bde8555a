package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// A link's fair turns interleave the records of all groups. Under overload a large write then gets
// a small part of a slow link, and its group gets no reply until the last byte has arrived. The
// link therefore completes the first waiting write of each starved group, one group at a time.
// journal/progress-under-overload.md has the measurements.

const (
	// starvationTimeout is how long a group with a pending write may get no reply before it is starved.
	starvationTimeout = time.Second
	// After maxPacingDelay without a reply, a confirmed write no longer waits for a lagging standby.
	maxPacingDelay = 2 * time.Second
)

// getReplyDelay returns for how long the group has had a pending write and no acknowledgement.
// It is 0 unless that write is durable on this node.
func (o *owner) getReplyDelay(now time.Duration) time.Duration {
	if o.isFenced || o.acknowledged >= o.durable {
		return 0
	}
	return now - max(o.lastAcknowledgeTime, o.getEntry(o.acknowledged+1).times.arrivalTime)
}

func (o *owner) isStarved(now time.Duration) bool { return o.getReplyDelay(now) >= starvationTimeout }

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
		}
	}
	slices.SortStableFunc(s.starved, func(a, b starvedWrite) int {
		return cmp.Compare(b.stream.owner.getReplyDelay(now), a.stream.owner.getReplyDelay(now))
	})
}

// appendStarvedEntries fills b to about limitBytes with the starved writes.
func (s *sender) appendStarvedEntries(b *batch, limitBytes int, now time.Duration) {
	for len(s.starved) > 0 && b.weight < limitBytes && s.flow.CanSendStarved(s.getPath(), now) {
		next, sequence := s.starved[0].stream, s.starved[0].sequence
		if next.isClosed || next.position >= sequence || next.mustAwaitLargeRecords() ||
			!next.takeTurn(b, min(limitBytes-b.weight, int(next.countUnsentBytes(sequence)))) {
			s.starved = s.starved[1:]
		}
	}
}
