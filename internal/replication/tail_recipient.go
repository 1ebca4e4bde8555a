package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A link's budget covers only the writes that were admitted on it, so a follower that fetched the other
// tails too would delay those writes. Each tail therefore goes first to one follower: the one whose budget
// has admitted the group's last early reply. The others get it if that follower does not report its fetch,
// and another region also if it is late (tail_progress.go). There it is a duplicate (transfer/duplicate_tails.go).

const (
	// tailReplyTimeout is how long a follower may take to report that it is fetching a tail.
	tailReplyTimeout = 3 * tickInterval
	// Within startupTime of a node's start, a follower may yet have to connect to it.
	startupTime = time.Second
	// After maxDuplicateDelay the other region gets the offer at any progress, and not as a duplicate. The
	// links have then delivered their budgets, unless one is slower than the documented bounds.
	maxDuplicateDelay = 4 * time.Second
)

// tailRecipient is the follower that gets a group's offer first.
type tailRecipient struct {
	// member is nil if no follower was reachable at firstOfferTime, which is 0 before the first offer.
	member         *wire.Member
	firstOfferTime time.Duration
	// The other followers get the offer from replyDeadline on, which each report of the member postpones.
	replyDeadline      time.Duration
	firstReplyDeadline time.Duration
	// isLate stays true once isRecipientLate has been.
	isLate bool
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
	recipient.firstReplyDeadline = recipient.replyDeadline
	for _, role := range roles {
		if member := o.group.metadata.Record.FindCountedFollower(role).GetMember(); e.isTailRecipientReachable(member, now) {
			recipient.member = member
			break
		}
	}
	return recipient
}

// encodeTailFor returns the offer for the follower on nodeName, or nil if that must not get it now.
// It then schedules the repetition.
func (o *tailOffer) encodeTailFor(nodeName string, receipt grantReceipt, now time.Duration) *wire.GroupTail {
	g := o.group
	r := &g.tail.recipient
	if r.firstOfferTime == 0 {
		*r = o.chooseRecipient(now)
	}
	if !g.engine.isTailRecipientReachable(r.member, now) || nodeName == r.member.Node {
		return o.encodeTail(receipt)
	}
	startTime, priorityEndTime := r.getReplyDeadline(g.engine), r.firstOfferTime+maxDuplicateDelay
	isOtherRegion := g.metadata.Record.FindFollower(nodeName).GetMember().GetRegion() != r.member.Region
	if isOtherRegion {
		startTime = min(startTime, priorityEndTime)
	}
	if now < startTime && (!isOtherRegion || !r.isLate) {
		o.nextOfferTime = min(o.nextOfferTime, startTime)
		return nil
	}
	tail := o.encodeTail(receipt)
	tail.IsDuplicate = isOtherRegion && now < priorityEndTime
	return tail
}

// detectLateRecipient reports whether the recipient has just become late.
func (o *tailOffer) detectLateRecipient(now time.Duration) bool {
	r := &o.group.tail.recipient
	if r.member == nil || r.isLate {
		return false
	}
	r.isLate = o.isRecipientLate(now)
	return r.isLate
}

func (r *tailRecipient) getReplyDeadline(e *Engine) time.Duration {
	if p := e.peers[r.member.Node]; p != nil && p.unregisteredReadTime != 0 {
		// An unregistered node's offers queue behind its records, which delays the replies.
		return max(r.replyDeadline, p.unregisteredReadTime+tailOfferInterval+tailReplyTimeout)
	}
	return r.replyDeadline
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
