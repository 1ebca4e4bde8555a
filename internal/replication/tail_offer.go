package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A seal or a restart ends the owner's streams, and leaves its unconfirmed writes, the tail, in one
// region. The recovery that follows can take any time: its controller may fail, or its fetch may
// stall. So the stopped owner and its sealed mirror offer the tail to every remote follower, until
// one has stored it or the next epoch begins. That needs no controller.
//
// A follower stores a tail as it stores a recovery's fetch. It confirms nothing, and the next
// epoch cuts what the fork does not include.
//
// A restarted owner opens no session until a controller has registered it. So the mirror of a silent
// owner offers its tail too. That owner may resume, so the follower only buffers it until a seal.

const (
	// An ordinary move ends within tailOfferDelay, and so sends no record twice.
	tailOfferDelay    = 300 * time.Millisecond
	tailOfferInterval = offerTickCount * tickInterval
	// An owner that has missed two lease requests counts as silent for its mirrors.
	tailSilenceTimeout = 500 * time.Millisecond
)

// tailOffer is a tail that no remote follower is known to hold.
type tailOffer struct {
	group *group
	epoch store.Epoch
	span  store.Range
	// deadline is when the oldest write exceeds the loss window, or 0 if its age is unknown.
	deadline      time.Duration
	nextOfferTime time.Duration
}

// encodeTail converts the deadline with the follower's last grant, since an offer can be delayed.
func (o *tailOffer) encodeTail(receipt grantReceipt) *wire.GroupTail {
	tail := &wire.GroupTail{
		GroupId: uint64(o.group.id), Epoch: uint64(o.epoch), Start: uint64(o.span.Start), End: uint64(o.span.End),
	}
	if o.deadline != 0 && receipt.grantNanoseconds != 0 {
		tail.DeadlineNanoseconds = receipt.grantNanoseconds + int64(o.deadline-receipt.time)
	}
	return tail
}

func (g *group) offerTail(span store.Range, deadline time.Duration) {
	if e := g.engine; span.Start < span.End {
		e.tailOffers = append(e.tailOffers, &tailOffer{
			group: g, epoch: g.getEpoch(), span: span, deadline: deadline, nextOfferTime: e.getTime() + tailOfferDelay,
		})
	}
}

// offerOwnerTail offers only acknowledged and inherited records, which are durable.
func (o *owner) offerOwnerTail() {
	now := o.engine.getTime()
	var deadline time.Duration
	if !o.isLoading {
		deadline = now - o.getLag(now) + LossWindow
	}
	o.group.offerTail(store.Range{Start: o.confirmed, End: max(o.acknowledged, o.fork)}, deadline)
}

// offerStoredTail offers what an earlier process has left as the owner or the mirror.
func (g *group) offerStoredTail() {
	e, record := g.engine, g.metadata.Record
	mirror := record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	for _, member := range [...]*wire.Member{record.GetOwner(), mirror.GetMember()} {
		if member.GetNode() == e.options.NodeName && member.StoreId == e.identity.StoreId {
			g.offerTail(cutBeforeFirst(store.Range{Start: g.horizon, End: g.end}, g.listOwnedLargeRecords()), 0)
		}
	}
}

func (g *group) offerMirrorTail() {
	if g.mirror.getEnd() < g.end { // The owner has sent nothing since this node's restart.
		g.offerStoredTail()
		return
	}
	var deadline time.Duration
	if len(g.arrivals) > 0 && g.mirror.horizon >= store.Sequence(g.metadata.Record.GetFork()) {
		deadline = g.arrivals[0].startTime + LossWindow // An inherited write is older than its arrival.
	}
	span := store.Range{Start: max(g.mirror.start, g.mirror.horizon), End: g.mirror.getEnd()}
	g.offerTail(cutBeforeFirst(span, g.listLargeTailRecords()), deadline)
}

// offerTailsOfSilentOwners visits the mirrors of a peer once for each silence.
func (e *Engine) offerTailsOfSilentOwners(now time.Duration) {
	for _, p := range e.peerList {
		isSilent := !p.isRemote() && p.getSilence(now) > tailSilenceTimeout
		if isSilent && !p.areTailsOffered {
			for _, g := range e.getRoleIndex().mirrors {
				if g.mirror != nil && !g.isSealed() && g.metadata.Record.Owner.Node == p.name {
					g.offerMirrorTail()
				}
			}
		}
		p.areTailsOffered = isSilent
	}
}

// isObsolete reports whether the epoch has ended, or its owner ships the tail again.
func (o *tailOffer) isObsolete() bool {
	g := o.group
	if g.getEpoch() != o.epoch || g.owner != nil {
		return true
	}
	return g.mirror != nil && !g.isSealed() && !g.engine.getPeer(g.metadata.Record.Owner.Node).areTailsOffered
}

// cutBeforeFirst ends span before the first of unansweredSequences. No later write has a reply.
func cutBeforeFirst(span store.Range, unansweredSequences []uint64) store.Range {
	if len(unansweredSequences) > 0 {
		span.End = store.Sequence(unansweredSequences[0] - 1)
	}
	return span
}

// sendTailOffers uses the lease sessions, which are open and have no queue.
func (e *Engine) sendTailOffers(now time.Duration) {
	e.tailOffers = slices.DeleteFunc(e.tailOffers, (*tailOffer).isObsolete)
	if len(e.tailOffers) == 0 {
		return
	}
	tails := map[string][]*wire.GroupTail{}
	for _, offer := range e.tailOffers {
		isDue := now >= offer.nextOfferTime
		if isDue {
			offer.nextOfferTime = now + tailOfferInterval
		}
		for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS, wire.Role_ROLE_SPARE} {
			p := offer.group.findFollowerPeer(role)
			if p == nil {
				continue
			}
			p.keepSessionsOpen(now)
			if isDue {
				tails[p.name] = append(tails[p.name], offer.encodeTail(p.receipt))
			}
		}
	}
	for _, p := range e.peerList {
		if len(tails[p.name]) > 0 && p.leaseLink != nil {
			offer := &wire.PeerMessage_TailOffer{TailOffer: &wire.TailList{Tails: tails[p.name]}}
			p.leaseLink.sendMessage(&wire.PeerMessage{Kind: offer}, nil)
		}
	}
}

// acceptTailOffer starts to fetch the tails that the node lacks, and replies with the others.
func (e *Engine) acceptTailOffer(l *link, offer *wire.TailList) {
	reply := &wire.TailList{}
	for _, tail := range offer.Tails {
		g := e.groups[store.GroupID(tail.GroupId)]
		if g == nil || g.membership == nil || g.mirror != nil {
			continue
		}
		if g.isStoppedOwner(l, tail) {
			g.sealEpoch() // The controller's seal may never arrive.
		}
		switch end := g.getAcceptedTailEnd(l, tail); {
		case end == 0:
		case end <= g.end:
			reply.Tails = append(reply.Tails, tail)
		default:
			tail.End = uint64(end)
			g.transfer.StartTailFetch(l.peer.name, tail)
		}
	}
	if len(reply.Tails) > 0 {
		message := &wire.PeerMessage{Kind: &wire.PeerMessage_TailReply{TailReply: reply}}
		e.callWhenDurable(func() { l.sendMessage(message, nil) })
	}
}

// isStoppedOwner reports whether tail, from l, proves that nobody serves the replica's epoch.
func (g *group) isStoppedOwner(l *link, tail *wire.GroupTail) bool {
	record := g.metadata.Record
	return record.Epoch == tail.Epoch && record.Owner.Node == l.peer.name && !l.isSourceUnregistered
}

// getAcceptedTailEnd returns the last record of tail that the replica takes, or 0. A new owner
// offers the tail of the previous epoch until it receives its record.
func (g *group) getAcceptedTailEnd(l *link, tail *wire.GroupTail) store.Sequence {
	record := g.metadata.Record
	if record.Epoch == tail.Epoch {
		return store.Sequence(tail.End)
	}
	history := record.History
	isPreviousEpoch := len(history) > 1 && history[len(history)-2].Epoch == tail.Epoch
	if isPreviousEpoch && l.isFromOwner(record) && g.inbound.receiver == nil {
		return store.Sequence(min(tail.End, record.GetFork()))
	}
	return 0
}

func (e *Engine) applyTailReply(reply *wire.TailList) {
	storedEpochs := map[store.GroupID]store.Epoch{}
	for _, tail := range reply.Tails {
		storedEpochs[store.GroupID(tail.GroupId)] = store.Epoch(tail.Epoch)
	}
	e.tailOffers = slices.DeleteFunc(e.tailOffers, func(offer *tailOffer) bool {
		return storedEpochs[offer.group.id] == offer.epoch
	})
}
