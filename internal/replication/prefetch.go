package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// While the failure detector waits for its timeout, the followers of a silent owner do the slow parts of a failover,
// without a controller. The witness offers its ranges, and the standby fetches what it lacks and opens the sessions
// that it would need as the owner. That decides nothing: within one epoch a sequence has one record, and the
// witness has only what the owner could have sent to the standby. journal/recovery-time.md has the measurements.

const (
	// An owner is suspected once it has been silent for so long that its lease has expired.
	suspicionTimeout = LeaseDuration
	// Offers are repeated at every offerTickCount ticks, since they have no reply.
	offerTickCount = 5
	// maxPrefetchBytes bounds the data in flight from one witness. A seal discards it, and the fetch waits behind it.
	maxPrefetchBytes = maxSourceBytes
)

// prefetchState is what a standby keeps for the witness of groups whose owner it suspects.
type prefetchState struct {
	// Until keepSessionsDeadline, the lease session and the log session stay open without a stream.
	keepSessionsDeadline time.Duration
	isPrefetching        bool
}

// isSuspected reports whether p, which may be nil, has been silent for suspicionTimeout.
func (p *peer) isSuspected(now time.Duration) bool {
	return p != nil && p.getSilence(now) > suspicionTimeout
}

func (g *group) isOwnerSuspected(now time.Duration) bool {
	return g.membership != nil && g.engine.peers[g.metadata.Record.Owner.Node].isSuspected(now)
}

// findFollowerPeer returns the peer that is the group's counted follower in role, or nil if there is none or it is not listed.
func (g *group) findFollowerPeer(role wire.Role) *peer {
	if p := g.engine.peers[g.metadata.Record.FindCountedFollower(role).GetMember().GetNode()]; p != nil && p.record != nil {
		return p
	}
	return nil
}

// prepareFailovers acts as the standby or the witness of each group whose owner is suspected.
func (e *Engine) prepareFailovers(now time.Duration) {
	if e.tickCount%offerTickCount != 0 || !slices.ContainsFunc(e.peerList, func(p *peer) bool { return p.isSuspected(now) }) {
		return
	}
	offers := map[*peer][]*wire.GroupFetch{}
	for _, g := range e.listGroups() {
		switch {
		case !g.isOwnerSuspected(now):
		case g.isStandby():
			if witness := g.findFollowerPeer(wire.Role_ROLE_WITNESS); witness != nil {
				witness.keepSessionsOpen(now)
			}
		// A sealed witness may have fetched records that are not durable on the owner. A complete one is promoted itself.
		case g.membership.Role == wire.Role_ROLE_WITNESS && !g.isSealed() && g.getCompleteEnd() < g.end:
			standby := g.findFollowerPeer(wire.Role_ROLE_STANDBY)
			source := &wire.FetchSource{Ranges: encodeRanges(g.getRanges()), Horizon: uint64(g.horizon)}
			offers[standby] = append(offers[standby], &wire.GroupFetch{GroupId: uint64(g.id), Epoch: uint64(g.getEpoch()), Sources: []*wire.FetchSource{source}})
		}
	}
	for _, p := range e.peerList {
		if groups := offers[p]; len(groups) > 0 {
			p.getSourceLink().sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_Offer{Offer: &wire.FetchRequest{Groups: groups}}}, nil)
		}
	}
}

// keepSessionsOpen takes the handshakes and the first lease out of the time between a promotion and the first reply.
func (p *peer) keepSessionsOpen(now time.Duration) {
	p.keepSessionsDeadline = now + suspicionTimeout
	if p.sender.link == nil && p.isReachable(now) {
		p.sender.link = p.openLink(LaneLog)
	}
}

// acceptOffer prefetches from the witness p, unless its previous offer is still in progress.
func (p *peer) acceptOffer(offer *wire.FetchRequest) {
	if p.isPrefetching {
		return
	}
	p.isPrefetching = true
	p.engine.scheduler.SpawnTask(func(task *eventloop.Task) {
		runFetches(task, len(offer.Groups), maxPrefetchBytes, func(task *eventloop.Task, index int, budget *fetchBudget) {
			p.prefetchGroup(task, offer.Groups[index], budget)
		})
		p.engine.awaitDurable(task)
		p.isPrefetching = false
	})
}

// prefetchGroup completes an unsealed standby as far as the offered ranges permit. A seal and a start of the owner's stream end it.
func (p *peer) prefetchGroup(task *eventloop.Task, fetch *wire.GroupFetch, budget *fetchBudget) {
	e := p.engine
	g := e.groups[store.GroupID(fetch.GroupId)]
	if g == nil || g.getEpoch() != store.Epoch(fetch.Epoch) || !g.isStandby() || g.isSealed() || g.isFetching ||
		!g.isOwnerSuspected(e.getTime()) || len(fetch.Sources) != 1 || e.isFull() {
		return
	}
	completeEnd := g.getCompleteEnd()
	fetch.Sources[0].Node, fetch.Fork = p.name, wire.GetChainEnd(append(encodeRanges(g.getRanges()), fetch.Sources[0].Ranges...))
	if store.Sequence(fetch.Fork) <= completeEnd {
		return
	}
	g.stopStream()
	g.changeCount++ // Ends a backfill.
	// The witness has not kept the state at a digest's pin.
	g.temporaryPins = slices.DeleteFunc(g.temporaryPins, func(pin *temporaryPin) bool { return pin.sequence > completeEnd })
	g.applyPins()
	if err := g.fetchThroughFork(task, fetch, budget); err != nil {
		e.logger.Debug("a prefetch ended early", "group", g.id, "error", err)
	}
}
