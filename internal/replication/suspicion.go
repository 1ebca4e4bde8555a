package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A peer is suspected once it has been silent for so long that its lease has expired.
// Suspicion decides nothing: it only starts work that shortens a failover.
const suspicionTimeout = LeaseDuration

// isSuspected reports whether p, which may be nil, has been silent for suspicionTimeout.
func (p *peer) isSuspected(now time.Duration) bool {
	return p != nil && p.getSilence(now) > suspicionTimeout
}

// ownerProcess identifies the only process that serves an epoch. A rebuilt record has incarnation 0.
type ownerProcess struct {
	nodeName             string
	storeID, incarnation uint64
}

func getOwnerProcess(record *wire.GroupRecord) ownerProcess {
	return ownerProcess{nodeName: record.Owner.Node, storeID: record.Owner.StoreId, incarnation: record.OwnerIncarnation}
}

// hasReplaced reports whether p runs a later process or another store, whose heartbeats say nothing about process.
func (p *peer) hasReplaced(process ownerProcess) bool {
	return process.incarnation != 0 && p.incarnation > process.incarnation || p.record != nil && p.record.StoreId != process.storeID
}

func (g *group) isOwnerSuspected(now time.Duration) bool {
	if g.membership == nil {
		return false
	}
	process := getOwnerProcess(g.metadata.Record)
	p := g.engine.peers[process.nodeName]
	return p != nil && (p.isSuspected(now) || p.hasReplaced(process))
}

// findFollowerPeer returns the peer that is the group's counted follower in role, or nil if there is
// none or it is not listed.
func (g *group) findFollowerPeer(role wire.Role) *peer {
	p := g.engine.peers[g.metadata.Record.FindCountedFollower(role).GetMember().GetNode()]
	if p == nil || p.record == nil {
		return nil
	}
	return p
}

// prepareFailovers opens the sessions that the standbys of suspected owners would need as owners.
// That takes the handshakes and the first lease out of the time after a promotion.
func (e *Engine) prepareFailovers(now time.Duration) {
	e.preparePromotions(now)
	isSuspected := func(p *peer) bool { return p.isSuspected(now) }
	if e.tickCount%offerTickCount != 0 || !slices.ContainsFunc(e.peerList, isSuspected) {
		return
	}
	for _, g := range e.listGroups() {
		if !g.isStandby() || !g.isOwnerSuspected(now) {
			continue
		}
		if witness := g.findFollowerPeer(wire.Role_ROLE_WITNESS); witness != nil {
			witness.prepareSessions(now)
		}
	}
}

// prepareSessions keeps the lease session and the log session to p open.
func (p *peer) prepareSessions(now time.Duration) {
	p.keepSessionsOpen(now)
	if p.sender.link == nil && p.isReachable(now) {
		p.sender.link = p.openLink(LaneLog)
	}
}

// keepSessionsOpen sends heartbeats to p for a while, although it may be neither partner nor follower.
func (p *peer) keepSessionsOpen(now time.Duration) { p.keepSessionsDeadline = now + suspicionTimeout }
