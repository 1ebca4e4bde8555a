package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A tail is a duplicate if a reachable follower in another region got it first, and is late. This link's
// budget covers only the primary tails, which are the answered records of the other offers. So a
// duplicate uses the link only while no node of the region is fetching a primary tail.

// tailPriorities orders the tail fetches of one node.
type tailPriorities struct {
	primaries []*primaryTail
	// partialBytes is what the last TakeTailProgress has counted of incomplete replies.
	partialBytes int64
	// deferredGroups may have a tailFetch.deferred.
	deferredGroups []*Group
}

// primaryTail is the records (countedEnd, end] of reader's offer, which job delivers.
type primaryTail struct {
	job             *fetchJob
	reader          *tailReader
	countedEnd, end store.Sequence
}

// TakeTailProgress returns the progress of the primary tails since its last call, or nil if there were none.
func (m *Manager) TakeTailProgress() *wire.TailProgress {
	t := &m.tails
	if len(t.primaries) == 0 {
		return nil
	}
	progress, previousPartialBytes := &wire.TailProgress{}, t.partialBytes
	var sources []*Source
	t.partialBytes = 0
	for _, primary := range t.primaries {
		r, source := primary.reader, primary.job.source
		recordBytes := cmp.Or(int64(r.offer.MeanRecordBytes), int64(r.recordBytes))
		position := max(primary.countedEnd, min(r.getStart(), primary.end))
		progress.DeliveredBytes += int64(position-primary.countedEnd) * recordBytes
		primary.countedEnd = position
		if primary.job.isDone {
			continue
		}
		remainingBytes := int64(primary.end-position) * recordBytes
		if !r.hasEpochEnded() && r.receiver.IsLogArriving() {
			remainingBytes += remainingBytes / 2 // A paused owner's log includes held records, and the seal discards what is in flight.
		}
		progress.RemainingBytes += remainingBytes
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
			t.partialBytes += int64(source.peer.GetPartialBytes())
		}
	}
	progress.DeliveredBytes += t.partialBytes - previousPartialBytes
	progress.RemainingBytes = max(0, progress.RemainingBytes-t.partialBytes)
	t.primaries = slices.DeleteFunc(t.primaries, func(primary *primaryTail) bool { return primary.job.isDone })
	return progress
}

// IsFetchingPrimaryTail reports whether the node has a primary tail to fetch from a reachable source.
// A stall does not end that, since the replies can queue behind a paused owner's log.
func (m *Manager) IsFetchingPrimaryTail() bool {
	now := m.getTime()
	return slices.ContainsFunc(m.tails.primaries, func(primary *primaryTail) bool {
		return primary.job.isPending() && !primary.job.source.isLost(now)
	})
}

func (m *Manager) mustDeferDuplicates() bool {
	return m.IsFetchingPrimaryTail() || m.node.IsLocalPeerFetchingPrimaryTail()
}

// applyPriority gives job, which delivers the records of r.offer, the priority of that offer. It never lowers one.
func (r *tailReader) applyPriority(job *fetchJob) {
	if r.offer.IsDuplicate {
		return
	}
	job.isDuplicate = false
	end := store.Sequence(r.offer.End)
	if held := r.tail.findApplicableReport(r.node, r.offer); held != nil {
		end = min(end, store.Sequence(held.firstSequence-1))
	}
	if t := &r.manager.tails; !job.isPrimary && r.getStart() < end {
		job.isPrimary = true
		t.primaries = append(t.primaries, &primaryTail{job: job, reader: r, countedEnd: r.getStart(), end: end})
	}
}

// deferDuplicate keeps r out of its source's queue, where it would take a part of the window.
func (r *tailReader) deferDuplicate() {
	if r.tail.deferred == nil {
		r.manager.tails.deferredGroups = append(r.manager.tails.deferredGroups, r.Group)
	}
	r.tail.deferred, r.endedSessionCount = r, r.source.endedSessionCount
}

// ResumeDuplicateTails runs at each tick. After the epoch's end, the new owner's stream replaces a deferred fetch.
func (m *Manager) ResumeDuplicateTails(now time.Duration) {
	t := &m.tails
	if len(t.deferredGroups) == 0 || m.mustDeferDuplicates() {
		return
	}
	groups := t.deferredGroups
	t.deferredGroups = nil
	for _, g := range groups {
		r := g.tail.deferred
		g.tail.deferred = nil
		// The end of a session fails the primary tails too, and they must resume first.
		isOffered := now-g.tail.buffer.offerTime <= offerLifetime && r.endedSessionCount == r.source.endedSessionCount && !r.source.isLost(now)
		if isOffered && m.node.FindGroup(g.id) == g && !r.hasEpochEnded() {
			r.startJob(now)
		}
	}
}
