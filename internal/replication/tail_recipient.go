package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A link's budget covers only the writes that were admitted on it, so a follower that fetched the other
// tails too would delay those writes. Each tail therefore goes first to one follower: the one whose budget
// has admitted the group's last early reply. The others get it if that follower does not report its fetch.

const (
	// tailReplyTimeout is how long a follower may take to report that it is fetching a tail.
	tailReplyTimeout = 3 * tickInterval
	// Within startupTime of a node's start, a follower may yet have to connect to it.
	startupTime = time.Second
	// After maxDuplicateDelay the links have delivered their budgets, unless one is slower than the documented bounds.
	maxDuplicateDelay = 4 * time.Second
)

// tailRecipient is the follower that gets a group's offer first.
type tailRecipient struct {
	// member is nil if no follower was reachable at firstOfferTime, which is 0 before the first offer.
	member         *wire.Member
	firstOfferTime time.Duration
	// The other followers get the offer from replyDeadline on.
	replyDeadline time.Duration
}

// noteAdmission precedes the exposure of sequence, which isWithinLossWindow has permitted.
func (o *owner) noteAdmission(sequence store.Sequence, now time.Duration) {
	if sequence <= max(o.confirmed, o.reserved) {
		return
	}
	isOnWitness := o.witness.hasBudgetFor(sequence, now) && (!o.standby.isCurrent(now) || !o.standby.hasBudgetFor(sequence, now))
	if isOnWitness != o.isAdmittedOnWitness() {
		o.admissionChangeCount++
	}
}

func (o *owner) isAdmittedOnWitness() bool { return o.admissionChangeCount%2 == 1 }

// isTailRecipientReachable accepts a nil member. An unregistered node knows nothing of its peers.
func (e *Engine) isTailRecipientReachable(member *wire.Member, now time.Duration) bool {
	p := e.peers[member.GetNode()]
	return member != nil && (!e.IsReady() || p != nil && p.isReachable(now))
}

func (o *tailOffer) chooseRecipient(now time.Duration) tailRecipient {
	e, roles := o.group.engine, remoteRoles
	if o.heldReport.GetIsAdmittedOnWitness() {
		roles = [...]wire.Role{wire.Role_ROLE_WITNESS, wire.Role_ROLE_SPARE, wire.Role_ROLE_STANDBY}
	}
	recipient := tailRecipient{firstOfferTime: now, replyDeadline: now + tailReplyTimeout}
	if !e.IsReady() || now-e.startTime < startupTime {
		recipient.replyDeadline += tailOfferInterval
	}
	for _, role := range roles {
		if member := o.group.metadata.Record.FindCountedFollower(role).GetMember(); e.isTailRecipientReachable(member, now) {
			recipient.member = member
			break
		}
	}
	return recipient
}

// withholdFrom reports whether the follower on nodeName must not get the offer now, and then schedules its repetition.
func (o *tailOffer) withholdFrom(nodeName string, now time.Duration) bool {
	g := o.group
	r := &g.tail.recipient
	if r.firstOfferTime == 0 {
		*r = o.chooseRecipient(now)
	}
	if !g.engine.isTailRecipientReachable(r.member, now) || nodeName == r.member.Node {
		return false
	}
	endTime := r.replyDeadline
	if p := g.engine.peers[r.member.Node]; p != nil && p.unregisteredReadTime != 0 {
		// An unregistered node's offers queue behind its records, which delays the replies.
		endTime = max(endTime, p.unregisteredReadTime+tailOfferInterval+tailReplyTimeout)
	}
	if g.metadata.Record.FindFollower(nodeName).GetMember().GetRegion() != r.member.Region {
		endTime = min(endTime, r.firstOfferTime+maxDuplicateDelay)
	}
	if now >= endTime {
		return false
	}
	o.nextOfferTime = min(o.nextOfferTime, endTime)
	return true
}

// findInheritedLogRecipient applies the same rule to a new owner's streams. It returns nil once the fork is confirmed.
func (o *owner) findInheritedLogRecipient(now time.Duration) *stream {
	s := o.standby
	if o.isAdmittedOnWitness() {
		s = o.witness
	}
	if o.confirmed >= o.fork || s == nil || !s.isActive || s.isStopped || !s.peer.isReachable(now) {
		return nil
	}
	return s
}

// markInheritedLogRecipient reserves the recipient's region until the next tick, if an inherited write may have a reply.
func (o *owner) markInheritedLogRecipient() {
	first := o.inheritedLog.firstUnanswered
	if s := o.findInheritedLogRecipient(o.engine.getTime()); s != nil && (first == 0 || first-1 > o.confirmed) {
		s.peer.sender.inheritedLogEndTickCount = o.engine.tickCount + 2
	}
}
