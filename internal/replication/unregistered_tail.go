package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A restarted node knows no peer's address until a controller registers it. So the followers of a
// silent owner open a bulk session to it and to its mirror, on which an unregistered node offers
// and serves its tails and nothing else.
//
// Only one process appends to an epoch, so even a restored or copied store holds a prefix of that
// epoch's log. That process may still run, so the follower buffers the tail and seals nothing.
// A bulk session carries no heartbeat, so the unregistered node does not count as live.

// connectToSilentOwners opens a bulk session to each silent remote owner that this node follows,
// and to its mirrors. Within the loss window it tries at each tick, so that a restarted owner's
// report of held replies precedes the offer of a mirror that has lost it (offerStoredTail).
func (e *Engine) connectToSilentOwners(now time.Duration) {
	for _, p := range e.peerList {
		isSilent := p.record != nil && p.isRemote() && p.getSilence(now) > tailSilenceTimeout
		isDue := p.getSilence(now) < LossWindow || e.tickCount%offerTickCount == 0
		if !isSilent || !isDue {
			continue
		}
		for _, name := range e.getRoleIndex().tailHolders[p.name] {
			if holder := e.peers[name]; holder != nil && holder.record != nil {
				holder.getSourceLink()
			}
		}
	}
}

// HasUnregisteredTails reports whether the node accepts bulk sessions although it is not ready.
func (e *Engine) HasUnregisteredTails() bool {
	return e.revision == 0 && !e.isStopped && e.health.filesError == nil && len(e.tailOffers) > 0
}

func (o *tailOffer) isOfferedTo(nodeName string) bool {
	record := o.group.metadata.Record
	return slices.ContainsFunc(remoteRoles[:], func(role wire.Role) bool {
		return record.FindCountedFollower(role).GetMember().GetNode() == nodeName
	})
}

// acceptUnregisteredSession reports whether it has accepted session. hello must be valid.
func (e *Engine) acceptUnregisteredSession(session Session, hello *wire.Hello) bool {
	isOffered := func(offer *tailOffer) bool { return offer.isOfferedTo(hello.Node) }
	if !e.HasUnregisteredTails() || hello.Lane != uint32(LaneBulk) || hello.Node == "" ||
		!slices.ContainsFunc(e.tailOffers, isOffered) {
		return false
	}
	p := e.getPeer(hello.Node)
	l := &link{session: session, peer: p, lane: LaneBulk, incarnation: hello.Incarnation, isSourceUnregistered: true}
	e.closeLink(p.accepted[LaneBulk])
	p.accepted[LaneBulk], e.sessions[session] = l, l
	// The follower connects to the owner's node at the same time, and that node's report must arrive first.
	e.sendUnregisteredOffer(l, (*tailOffer).lacksOwnersReport)
	if slices.ContainsFunc(e.tailOffers, (*tailOffer).lacksOwnersReport) {
		e.scheduler.PostAfter(tickInterval, func() {
			if e.HasUnregisteredTails() && !l.isClosed {
				e.sendUnregisteredOffer(l, nil)
			}
		})
	}
	return true
}

// verifyUnregisteredSessions applies the check of acceptSession at the node's registration. A valid
// session becomes an ordinary one, since its close would discard the tails in flight.
func (e *Engine) verifyUnregisteredSessions(nodes []*wire.NodeRecord) {
	for _, p := range e.peerList {
		l := p.accepted[LaneBulk]
		if l == nil {
			continue
		}
		isCurrent := func(node *wire.NodeRecord) bool {
			return node.Name == p.name && l.incarnation >= max(p.incarnation, node.Incarnation, node.MinIncarnation)
		}
		if l.isSourceUnregistered && slices.ContainsFunc(nodes, isCurrent) {
			l.isSourceUnregistered = false
		} else {
			e.closeLink(l)
		}
	}
}

// lacksOwnersReport reports whether the offer is a mirror's that knows neither the held records nor the recipient.
func (o *tailOffer) lacksOwnersReport() bool {
	return o.heldReport == nil && o.group.metadata.Record.GetOwner().GetNode() != o.group.engine.options.NodeName
}

// sendUnregisteredOffer accepts a nil isOmitted.
func (e *Engine) sendUnregisteredOffer(l *link, isOmitted func(*tailOffer) bool) {
	list := &wire.TailList{}
	for _, offer := range e.tailOffers {
		if !offer.isOfferedTo(l.peer.name) || isOmitted != nil && isOmitted(offer) {
			continue
		}
		if tail := offer.encodeTailFor(l.peer.name, grantReceipt{}, e.getTime()); tail != nil {
			list.Tails = append(list.Tails, tail)
		}
	}
	// An empty list tells the follower that others get this node's tails first (isSupersededByOwner).
	l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_TailOffer{TailOffer: list}}, nil)
}

// repeatUnregisteredOffers restarts the fetches that have failed, and duplicates the late ones.
func (e *Engine) repeatUnregisteredOffers() {
	if !e.HasUnregisteredTails() {
		return
	}
	isDue := e.tickCount%offerTickCount == 0
	for _, offer := range e.tailOffers {
		isDue = offer.detectLateRecipient(e.getTime()) || isDue
	}
	if !isDue {
		return
	}
	for _, p := range e.peerList {
		if l := p.accepted[LaneBulk]; l != nil {
			e.sendUnregisteredOffer(l, nil)
		}
	}
}

// handleUnregisteredMessage handles a follower's message while this node is not ready.
func (e *Engine) handleUnregisteredMessage(l *link, header *wire.PeerMessage) {
	switch kind := header.Kind.(type) {
	case *wire.PeerMessage_TailReply:
		e.applyTailReply(l, kind.TailReply)
	case *wire.PeerMessage_SourceRequest:
		l.peer.unregisteredReadTime = e.getTime()
		e.serveSource(l, kind.SourceRequest)
	default:
		e.closeLink(l)
	}
}

// readUnregisteredTail repairs no damage, since a mutation could make a restored store look current.
func (e *Engine) readUnregisteredTail(task *eventloop.Task, l *link, request *wire.SourceRequest) *transfer.Result {
	id, start, end := store.GroupID(request.GroupId), store.Sequence(request.After), store.Sequence(request.Through)
	coversRequest := func(offer *tailOffer) bool {
		return offer.group.id == id && offer.epoch == store.Epoch(request.Epoch) && offer.isOfferedTo(l.peer.name) &&
			offer.span.Start <= start && start < end && end <= offer.span.End
	}
	result := &transfer.Result{SourceReply: &wire.SourceReply{RequestNumber: request.RequestNumber}}
	err := fmt.Errorf("node %s is not registered, and serves only its offered tails", e.options.NodeName)
	isRecordRead := request.Operation == wire.SourceOperation_SOURCE_OPERATION_RECORDS
	if isRecordRead && slices.ContainsFunc(e.tailOffers, coversRequest) {
		maxBytes := int(min(max(request.MaxBytes, store.BlockSizeBytes), transfer.MaxSourceBytes))
		task.RunBlocking(func() { result.DecodedRecords, err = e.store.ReadRecords(id, start, end, maxBytes) })
		if g := e.groups[id]; g != nil {
			result.RecordVersion = g.metadata.Record.GetVersion()
		}
	}
	if err != nil {
		result.DecodedRecords, result.Error = nil, wire.DescribeError(err)
	}
	transfer.CutToPiece(request, result)
	return result
}
