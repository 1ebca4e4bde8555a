package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An epoch inherits the whole log of the previous one, answered or not. Each owner leaves a replyMark
// for its successor, on its own node and on its mirror. A crash leaves none for the last writes, so
// a write that no mark covers counts as answered when it reached the new owner's node.

// replyMark means that the unconfirmed writes of epoch through sequence were answered, the oldest at
// replyTime. The later ones through unansweredEnd get no reply before their confirmation.
type replyMark struct {
	epoch                   store.Epoch
	sequence, unansweredEnd store.Sequence
	replyTime               time.Duration
}

func (m replyMark) encodeMark(now time.Duration) *wire.ReplyMark {
	return &wire.ReplyMark{
		Epoch: uint64(m.epoch), Sequence: uint64(m.sequence), UnansweredEnd: uint64(m.unansweredEnd),
		AgeNanoseconds: int64(now - m.replyTime),
	}
}

func decodeReplyMark(mark *wire.ReplyMark, encodeTime time.Duration) replyMark {
	return replyMark{
		epoch: store.Epoch(mark.GetEpoch()), sequence: store.Sequence(mark.GetSequence()),
		unansweredEnd: store.Sequence(mark.GetUnansweredEnd()), replyTime: encodeTime - time.Duration(mark.GetAgeNanoseconds()),
	}
}

// arrival means that the records after the previous arrival, through end, reached the node at startTime or just after.
type arrival struct {
	end       store.Sequence
	startTime time.Duration
}

// maxArrivalCount spans LossWindow. Later records join the last arrival, which overstates their lag.
const maxArrivalCount = int(LossWindow / tickInterval)

// recordArrival notes that the node holds the log through end, of which horizon is confirmed.
func (g *group) recordArrival(horizon, end store.Sequence) {
	g.arrivals = slices.DeleteFunc(g.arrivals, func(a arrival) bool { return min(a.end, end) <= horizon })
	switch now, count := g.engine.lastTickTime, len(g.arrivals); {
	case end <= horizon, count > 0 && end <= g.arrivals[count-1].end:
	case count == maxArrivalCount, count > 0 && now == g.arrivals[count-1].startTime:
		g.arrivals[count-1].end = end
	default:
		g.arrivals = append(g.arrivals, arrival{end, now})
	}
}

// createLagState returns the state for the owner of the record's epoch.
func (g *group) createLagState() lagState {
	g.recordArrival(g.horizon, g.end)
	return lagState{leaseStartTime: g.engine.getTime(), inheritedMark: g.getInheritedMark()}
}

func (g *group) getInheritedMark() replyMark {
	mark := g.replyMark
	if mark.epoch == 0 {
		// Only the wall clock spans a restart, and it can jump. The downtime therefore counts as 0.
		mark = decodeReplyMark(g.metadata.ReplyMark, g.engine.startTime)
	}
	history, end := g.metadata.Record.History, max(mark.sequence, mark.unansweredEnd)
	if store.Epoch(history[0].Epoch) > mark.epoch+1 {
		end = 0 // The forks in between are no longer known.
	}
	for _, entry := range history {
		if store.Epoch(entry.Epoch) > mark.epoch {
			end = min(end, store.Sequence(entry.Fork))
		}
	}
	mark.sequence, mark.unansweredEnd = min(mark.sequence, end), min(mark.unansweredEnd, end)
	return mark
}

// getInheritedLag is getLag while the fork is not confirmed.
func (o *owner) getInheritedLag(now time.Duration) time.Duration {
	entry, mark := o.findUnconfirmedWrite(o.acknowledged), o.inheritedMark
	switch {
	case entry == nil:
		return 0
	case entry.record.Sequence <= mark.sequence:
		return now - mark.replyTime
	case entry.record.Sequence <= mark.unansweredEnd:
		return 0
	}
	arrivals := o.group.arrivals // They reach the fork.
	index := slices.IndexFunc(arrivals, func(a arrival) bool { return a.end >= entry.record.Sequence })
	return now - arrivals[index].startTime
}

func (o *owner) isNextReplyHeld() bool {
	next := o.acknowledged + 1
	return next > o.confirmed && next <= o.appended && o.getEntry(next).needsConfirmation
}

func (o *owner) getReplyMark(now time.Duration) replyMark {
	mark, lag := o.inheritedMark, o.getLag(now)
	isBeyondMark := lag > 0 && o.confirmed >= mark.sequence
	if o.confirmed >= o.fork || isBeyondMark {
		mark = replyMark{sequence: o.acknowledged, replyTime: now - lag}
	}
	if o.isNextReplyHeld() {
		mark.unansweredEnd = o.acknowledged + 1
	}
	mark.epoch = o.epoch
	return mark
}

// saveReplyMark stores the mark for the next process, unless the stored one shows the same state.
func (o *owner) saveReplyMark(now time.Duration) {
	mark, saved := o.getReplyMark(now).encodeMark(now), o.group.metadata.ReplyMark
	isSameMark := saved.GetEpoch() == mark.Epoch && saved.GetSequence() == mark.Sequence &&
		saved.GetUnansweredEnd() == mark.UnansweredEnd
	if isSameMark && (mark.AgeNanoseconds == 0 || time.Duration(saved.GetAgeNanoseconds()) > LossWindow) {
		return
	}
	o.markSaveTime, o.group.metadata.ReplyMark = now, mark
	o.group.saveMetadata()
	o.engine.callWhenDurable(func() {}) // Starts a commit.
}

// leaveFinalReplyMark runs once the owner answers nothing more.
func (o *owner) leaveFinalReplyMark() {
	g, now := o.group, o.engine.getTime()
	g.replyMark = o.getReplyMark(now)
	if o.confirmed >= o.fork {
		g.replyMark.unansweredEnd = o.appended
	}
	if o.mirror == nil || o.mirror.peer.leaseLink == nil || o.confirmed == o.appended {
		return
	}
	final := &wire.FinalReplyMark{GroupId: uint64(g.id), Mark: g.replyMark.encodeMark(now)}
	o.mirror.peer.leaseLink.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_FinalReplyMark{FinalReplyMark: final}}, nil)
}

func (e *Engine) applyFinalReplyMark(final *wire.FinalReplyMark) {
	g, mark := e.groups[store.GroupID(final.GroupId)], decodeReplyMark(final.Mark, e.getTime())
	if g == nil || mark.epoch <= g.replyMark.epoch {
		return
	}
	g.replyMark = mark
	if g.owner != nil {
		g.owner.inheritedMark = g.getInheritedMark()
	}
}
