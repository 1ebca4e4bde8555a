package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An epoch inherits the whole log of the previous one, answered or not. Each owner leaves a replyMark
// for its successor, on its own node and on its mirror. A crash leaves none for the last writes, but the
// mirror knows which replies were held (reply_gate.go). Any other write that no mark covers counts as
// answered when it reached the new owner's node, or was last reported as held.

// inheritedLog is what the recovery has learned from the followers.
type inheritedLog struct {
	remoteEnd store.Sequence
	// No write from firstUnanswered on was answered before its confirmation. It is 0 if that is unknown.
	firstUnanswered store.Sequence
	// clockOffset is the previous owner's wall clock minus this process's monotonic clock.
	clockOffset    time.Duration
	epochStartTime time.Duration
}

// convertTime returns the monotonic time of a reading of the previous owner's wall clock.
func (l inheritedLog) convertTime(unixNanoseconds int64) time.Duration {
	return min(time.Duration(unixNanoseconds)-l.clockOffset, l.epochStartTime)
}

// getRemoteEnd returns the last sequence that is known to have reached another region.
func (o *owner) getRemoteEnd() store.Sequence { return max(o.confirmed, o.inheritedLog.remoteEnd) }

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
	// None of them was answered before minReplyTime.
	minReplyTime time.Duration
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
		g.arrivals = append(g.arrivals, arrival{end, now, now})
	}
}

// noteHeldArrivals records that no write from first on has been answered until now.
func (g *group) noteHeldArrivals(first store.Sequence) {
	index := slices.IndexFunc(g.arrivals, func(a arrival) bool { return a.end >= first })
	if index < 0 || len(g.arrivals) >= maxArrivalCount || g.arrivals[index].minReplyTime == g.engine.lastTickTime {
		return
	}
	if index == 0 || g.arrivals[index-1].end < first-1 {
		answered := g.arrivals[index]
		answered.end = first - 1
		g.arrivals = slices.Insert(g.arrivals, index, answered)
		index++
	}
	for ; index < len(g.arrivals); index++ {
		g.arrivals[index].minReplyTime = g.engine.lastTickTime
	}
}

// createLagState returns the state for the owner of the record's epoch.
func (g *group) createLagState() lagState {
	e, recorded := g.engine, g.metadata.Record.InheritedLog
	if store.Epoch(recorded.GetEpoch()) != g.getEpoch() {
		recorded = &wire.InheritedLog{}
	}
	log := inheritedLog{
		remoteEnd: store.Sequence(recorded.RemoteEnd), epochStartTime: e.getTime(),
		clockOffset: time.Duration(recorded.PreviousUnixNanoseconds - recorded.OwnerNanoseconds),
	}
	log.firstUnanswered = store.Sequence(recorded.FirstUnansweredSequence)
	report := g.getStoredHeldReport(g.getEpoch() - 1)
	if held := g.tail.heldReport; held != nil && store.Epoch(held.Epoch) == g.getEpoch()-1 {
		// A promoted mirror may have echoed a report after its seal.
		log.firstUnanswered, report = store.Sequence(held.FirstHeldSequence), held
	}
	if recorded.PreviousUnixNanoseconds == 0 {
		// The followers have restarted too, so only the node's wall clock spans the downtime.
		log.clockOffset = time.Duration(e.scheduler.GetWallTime().UnixNano()) - e.getTime()
	}
	state := lagState{inheritedLog: log, inheritedMark: g.getInheritedMark(log)}
	if report.GetIsAdmittedOnWitness() && g.horizon < g.end {
		state.admissionChangeCount = 1
	}
	if age := time.Duration(recorded.FetchedAgeNanoseconds); age > LossWindow {
		state.uncountedLag = age
	}
	return state
}

// getFirstUnanswered returns the value of SealResult.FirstUnansweredSequence.
func (g *group) getFirstUnanswered() uint64 {
	switch held := g.tail.heldReport; {
	case g.replyMark.epoch == g.getEpoch():
		return max(uint64(g.replyMark.sequence), g.metadata.Record.GetFork()) + 1
	case g.metadata.Record.Owner.Node == g.engine.options.NodeName:
		return g.getStoredHeldReport(g.getEpoch()).GetFirstHeldSequence()
	case g.mirror == nil:
		return 0
	case store.Epoch(held.GetEpoch()) == g.getEpoch() && held.FirstHeldSequence != 0:
		return held.FirstHeldSequence
	case g.membership.State == wire.FollowerState_FOLLOWER_STATE_COUNTED && g.isMirrorSynchronized():
		return uint64(g.mirror.getEnd()) + 1
	}
	return 0
}

func (g *group) getInheritedMark(log inheritedLog) replyMark {
	mark := g.replyMark
	if saved := g.metadata.ReplyMark; mark.epoch == 0 {
		saveTime := g.engine.startTime
		if saved.GetSaveUnixNanoseconds() != 0 {
			saveTime = min(saveTime, log.convertTime(saved.SaveUnixNanoseconds))
		}
		mark = decodeReplyMark(saved, saveTime)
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
	return o.getInheritedLagAfter(o.getDeliveredEnd(), now)
}

// getDeliveredEnd extends getRemoteEnd by the tail that this node has offered, as far as followers have reported
// it stored within LossWindow. The recovery can take seconds after its last seal, and its record omits that tail.
func (o *owner) getDeliveredEnd() store.Sequence {
	end, tail, history := o.getRemoteEnd(), &o.group.tail, o.group.metadata.Record.History
	if len(history) < 2 || store.Epoch(history[len(history)-2].Epoch) != tail.storedEpoch {
		return end
	}
	for _, report := range tail.storedReports {
		if o.getInheritedLagAfter(end, report.receiveTime) > LossWindow {
			break
		}
		end = max(end, min(report.end, o.fork))
	}
	return end
}

// getInheritedLagAfter returns the lag at now, if another region had the writes through deliveredEnd then.
func (o *owner) getInheritedLagAfter(deliveredEnd store.Sequence, now time.Duration) time.Duration {
	entry, mark := o.findWrite(deliveredEnd, o.acknowledged), o.inheritedMark
	switch {
	case entry == nil:
		return 0
	case entry.record.Sequence <= mark.sequence:
		return now - mark.replyTime
	case entry.record.Sequence <= mark.unansweredEnd, o.group.isOwnedLargeRecord(&entry.record),
		o.inheritedLog.firstUnanswered != 0 && entry.record.Sequence >= o.inheritedLog.firstUnanswered:
		return 0
	}
	for _, a := range o.group.arrivals {
		if a.end >= entry.record.Sequence {
			return now - a.minReplyTime
		}
	}
	// An earlier process has stored the write, or the recovery has fetched it.
	return now - o.inheritedLog.convertTime(entry.record.UnixNanoseconds)
}

func (o *owner) isNextReplyHeld() bool {
	next := o.acknowledged + 1
	return next > o.confirmed && next <= o.appended && (o.getEntry(next).needsConfirmation || isLargeRecord(&o.getEntry(next).record))
}

func (o *owner) getReplyMark(now time.Duration) replyMark {
	mark, lag := o.inheritedMark, o.getLag(now)
	isBeyondMark := lag > 0 && o.confirmed >= mark.sequence
	if o.confirmed >= o.fork || isBeyondMark {
		mark = replyMark{sequence: o.acknowledged, replyTime: now - lag}
	}
	if o.engine.isShuttingDown && o.confirmed >= o.fork {
		mark.unansweredEnd = o.appended
	} else if o.isNextReplyHeld() {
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
	mark.SaveUnixNanoseconds = o.engine.scheduler.GetWallTime().UnixNano()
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
		g.owner.inheritedMark = g.getInheritedMark(g.owner.inheritedLog)
	}
}
