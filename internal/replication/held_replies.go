package replication

import (
	"sort"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The records whose replies an owner holds back can be twice the budget. After its crash they must not
// take the link from the answered records of other groups. So the owner tells the mirror where they
// begin, and the mirror's offer tells the followers. An outdated report delays a record,
// so reply_gate.go answers a record that was reported only once the mirror has a later report.

// findFirstHeldSequence returns the first record whose reply waits, or will wait, for more than the
// commit and the mirror. It returns 0 if there is none. isWaiting tests the first record without a reply.
func (o *owner) findFirstHeldSequence(now time.Duration, isWaiting func(*logEntry) bool) store.Sequence {
	next := o.getExposedEnd() + 1
	switch inherited := o.inheritedLog.firstUnanswered; {
	case o.confirmed < o.fork && inherited != 0 && inherited <= o.fork:
		return max(inherited, o.confirmed+1) // This owner may fail too, before it has delivered the inherited log.
	case max(next, o.confirmed+1) > o.appended:
		return 0
	case isWaiting(o.getEntry(next)):
		return max(next, o.confirmed+1) // A confirmed write can wait for the slower follower.
	case next <= o.confirmed, o.countBytesBetween(next-1, o.appended) <= flow.MinWindowBytes:
		return 0
	}
	// The mirror and the store receive a burst before the owner has tried to answer it.
	s := o.findAdmittingStream()
	if s != nil && s.peer.sender.flow.IsBudgetContended(s.share, now) {
		return next // The bursts of many groups can each fit in the same part of the budget.
	}
	if s.hasBudgetFor(o.appended, now) {
		return 0
	}
	return next + store.Sequence(sort.Search(int(o.appended-next), func(index int) bool {
		return !s.hasBudgetFor(next+store.Sequence(index), now)
	}))
}

// getUrgentEnd returns the last record that may be sent ahead of the fair order. That is the last
// acknowledged one, but some inherited records are known to have no reply.
func (o *owner) getUrgentEnd() store.Sequence {
	if first := o.inheritedLog.firstUnanswered; o.confirmed < o.fork && first > 0 {
		return min(o.acknowledged, first-1)
	}
	return o.acknowledged
}

// reportHeldReplies follows each attempt to acknowledge writes, and each turn of the mirror's stream.
func (o *owner) reportHeldReplies(now time.Duration) {
	s := o.mirror
	if s == nil || s.peer.leaseLink == nil {
		return
	}
	firstHeld := o.findFirstHeldSequence(now, func(next *logEntry) bool {
		return o.lastThrottleTime == now || now-next.times.appendTime >= tickInterval
	})
	p, gate := s.peer, &s.gate
	if gate.needsEcho(firstHeld) {
		gate.echoLink, gate.nextLimit, gate.reportTime = p.leaseLink, 0, 0
		p.echoStreams = append(p.echoStreams, s)
	} else if firstHeld == gate.sentFirstHeld && o.admissionChangeCount == gate.sentChangeCount {
		return
	}
	gate.sentFirstHeld, gate.sentChangeCount = firstHeld, o.admissionChangeCount
	gate.lowerLimit(firstHeld)
	if len(p.heldReplies) == 0 {
		o.engine.scheduler.PostCallback(p.sendHeldReplies)
	}
	p.heldReplies = append(p.heldReplies, &wire.GroupTail{
		GroupId: uint64(o.group.id), Epoch: uint64(o.epoch), Start: uint64(o.getHorizon()),
		FirstHeldSequence: uint64(firstHeld), HeldDelayNanoseconds: int64(o.getHeldDelay()), IsAdmittedOnWitness: o.isAdmittedOnWitness(),
	})
}

// getHeldDelay returns the value of GroupTail.HeldDelayNanoseconds.
func (o *owner) getHeldDelay() time.Duration {
	if remote := o.findAdmittingStream(); remote != nil {
		return remote.peer.sender.flow.GetWorstDrainTime()
	}
	return 0
}

// sendHeldReplies uses the lease session, since the log session queues behind the held records.
func (p *peer) sendHeldReplies() {
	if p.leaseLink != nil {
		list := &wire.TailList{Tails: p.heldReplies}
		p.lastReportTime = max(p.engine.getTime(), p.lastReportTime+1)
		for _, s := range p.echoStreams {
			if s.gate.reportTime == 0 {
				s.gate.reportTime, list.ReportNanoseconds = p.lastReportTime, int64(p.lastReportTime)
			}
		}
		p.leaseLink.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_HeldReplies{HeldReplies: list}}, nil)
	}
	p.heldReplies = nil
}

func (e *Engine) applyHeldReplies(l *link, list *wire.TailList) {
	for _, held := range list.Tails {
		if g := e.groups[store.GroupID(held.GroupId)]; g != nil {
			if previous := g.tail.heldReport; previous.GetEpoch() == held.Epoch && previous.GetFirstHeldSequence() != 0 {
				g.noteHeldArrivals(store.Sequence(previous.FirstHeldSequence))
			}
			g.tail.heldReport = held
			g.saveMirrorReport(nil)
		}
	}
	if list.ReportNanoseconds != 0 {
		echo := &wire.PeerMessage_TailReply{TailReply: &wire.TailList{ReportNanoseconds: list.ReportNanoseconds}}
		l.sendMessage(&wire.PeerMessage{Kind: echo}, nil)
	}
}

// mustYieldToTailFetch reports whether the stream's next record is inherited, while a node of the follower's
// region is still fetching answered records. A stream that duplicates another also yields to the other groups' streams.
// All links can share a bottleneck, so a duplicate or an unanswered record also yields to another region's timely fetch.
func (s *stream) mustYieldToTailFetch(now time.Duration) bool {
	o := s.owner
	if s.position >= o.fork || now-o.inheritedLog.epochStartTime >= LossWindow {
		return false
	}
	recipient := o.findInheritedLogRecipient(now)
	isDuplicate := recipient != nil && recipient != s && recipient.peer.record.GetRegion() != s.peer.record.GetRegion()
	if isDuplicate && o.isTailFetchTimely(recipient.peer.record.GetRegion(), now) && !s.isDuplicate(now) {
		return true // Otherwise isDuplicateWithheld decides, whose probe must not wait for this verdict.
	}
	if isUnanswered := s.position >= o.getUrgentEnd(); isUnanswered && o.isAnyTailFetchTimely(now) {
		return true
	}
	for _, p := range o.engine.peerList {
		isBusy := p.sender.isFetchingTail || isDuplicate && o.engine.tickCount < p.sender.inheritedLogEndTickCount
		if isBusy && p.record.GetRegion() == s.peer.record.GetRegion() && p.isReachable(now) {
			return true
		}
	}
	return false
}

// resumeInheritedLog runs at each tick, for the streams that have yielded.
func (o *owner) resumeInheritedLog() {
	o.markInheritedLogRecipient()
	for _, s := range [...]*stream{o.standby, o.witness, o.learner} {
		if s != nil && s.hasConfirmation && s.position < o.fork {
			s.scheduleSend()
		}
	}
}
