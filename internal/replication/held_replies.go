package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The records whose replies an owner holds back can be twice the budget. After its crash they must not
// take the link from the answered records of other groups. So the owner tells the mirror where they
// begin, and the mirror's offer tells the followers. The report only orders transfers: an outdated one
// delays a record, and never omits it.

// reportHeldReplies follows each attempt to acknowledge writes.
func (o *owner) reportHeldReplies(now time.Duration) {
	s := o.mirror
	if s == nil || s.peer.leaseLink == nil {
		return
	}
	var firstHeld store.Sequence
	if next := o.acknowledged + 1; next <= o.durable && next > o.confirmed {
		if o.lastThrottleTime == now || now-o.getEntry(next).times.appendTime >= tickInterval {
			firstHeld = next
		}
	}
	if firstHeld == s.sentFirstHeld {
		return
	}
	s.sentFirstHeld = firstHeld
	p := s.peer
	if len(p.heldReplies) == 0 {
		o.engine.scheduler.PostCallback(p.sendHeldReplies)
	}
	p.heldReplies = append(p.heldReplies, &wire.GroupTail{
		GroupId: uint64(o.group.id), Epoch: uint64(o.epoch), FirstHeldSequence: uint64(firstHeld),
	})
}

// sendHeldReplies uses the lease session, since the log session queues behind the held records.
func (p *peer) sendHeldReplies() {
	if p.leaseLink != nil {
		held := &wire.PeerMessage_HeldReplies{HeldReplies: &wire.TailList{Tails: p.heldReplies}}
		p.leaseLink.sendMessage(&wire.PeerMessage{Kind: held}, nil)
	}
	p.heldReplies = nil
}

func (e *Engine) applyHeldReplies(list *wire.TailList) {
	for _, held := range list.Tails {
		if g := e.groups[store.GroupID(held.GroupId)]; g != nil {
			g.tail.heldEpoch, g.tail.firstHeldSequence = store.Epoch(held.Epoch), store.Sequence(held.FirstHeldSequence)
		}
	}
}

// mustYieldToTailFetch reports whether the stream's next record is inherited, while a node of the
// follower's region is still fetching answered records. A new owner cannot tell which inherited ones have a reply.
func (s *stream) mustYieldToTailFetch(now time.Duration) bool {
	o := s.owner
	if s.position >= o.fork || now-o.inheritedLog.epochStartTime >= LossWindow {
		return false
	}
	for _, p := range o.engine.peerList {
		if p.sender.isFetchingTail && p.record.GetRegion() == s.peer.record.GetRegion() && p.isReachable(now) {
			return true
		}
	}
	return false
}

// resumeInheritedLog runs at each tick, for the streams that have yielded.
func (o *owner) resumeInheritedLog() {
	for _, s := range [...]*stream{o.standby, o.witness, o.learner} {
		if s != nil && s.hasConfirmation && s.position < o.fork {
			s.scheduleSend()
		}
	}
}
