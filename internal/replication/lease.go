package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// leaseState is the lease that a node holds from one peer, for all of its groups.
// The same messages are the heartbeats of the failure detector.
type leaseState struct {
	leaseLink *link
	// leaseProgressTime is when leaseLink was opened or last delivered a grant.
	leaseProgressTime time.Duration
	appliedSealNumber uint64
	// The lease counts for the groups whose record names leaseStoreID.
	leaseStoreID uint64
	leaseExpiry  time.Duration
	// grantorIncarnation is the highest that a grant has named. Only such a process answers this node's seals from memory.
	grantorIncarnation uint64
	// space is the peer's last report, from a grant or a confirmation.
	space *wire.FollowerSpace
	// lastReserveTime is when a report last replaced one that had free space or a reserve.
	lastReserveTime time.Duration
	// receipt is zero until leaseLink has delivered a grant, since the peer's next process has another clock.
	receipt grantReceipt

	heartbeatStartTime      time.Duration
	hasContact              bool
	lastContactTime         time.Duration
	roundTrip, minRoundTrip time.Duration
	route                   flow.Route
	// condition is what observePeers saw last.
	condition peerCondition
	// Until primaryTailExpiry the peer, which is in this node's region, counts as fetching a primary tail.
	primaryTailExpiry time.Duration
}

// grantState is what a node has granted to one peer.
type grantState struct {
	// incarnation is the highest that is known of the peer. No lower one gets a grant.
	incarnation uint64
	// The last grants to that incarnation and to any lower one. Both begin at this node's start,
	// since its previous process may have granted until then.
	lastGrantTime, earlierGrantTime time.Duration
	seals                           []pendingSeal
	// bounds are those of the peer's last two incarnations, newest first.
	bounds         [2]receivedBound
	mirrorActivity mirrorActivity
	heartbeats     heartbeatState
	// reportedContactTime is lastContactTime without the grants that have lacks_lease.
	reportedContactTime time.Duration
}

func (p *peer) raiseIncarnation(incarnation uint64) {
	if incarnation > p.incarnation {
		p.incarnation, p.earlierGrantTime = incarnation, p.lastGrantTime
		p.heartbeats = heartbeatState{}
		// A power loss closes no session, and an idle stream would keep the confirmation of the previous process.
		p.engine.closeLink(p.sender.link)
	}
}

// getLastGrantTime takes 0 for the unknown incarnation in a record of a rebuilt quorum.
func (p *peer) getLastGrantTime(incarnation uint64) time.Duration {
	if incarnation != 0 && incarnation < p.incarnation {
		return p.earlierGrantTime
	}
	return p.lastGrantTime
}

func (p *peer) noteContact(now time.Duration) {
	p.hasContact, p.lastContactTime = true, now
	p.engine.noteRegionContact(p.record.GetRegion(), now)
	if e := p.engine; p.isRemote() && !p.isAwaitingLease(now) {
		if now-e.lastRemoteContact > isolationTimeout {
			e.connectedTime = now
		}
		e.lastRemoteContact = now
	}
}

// getSilence returns the time since the last lease message from the peer, or since the first one to it.
func (p *peer) getSilence(now time.Duration) time.Duration {
	switch {
	case p.hasContact:
		return now - p.lastContactTime
	case p.heartbeatStartTime != 0:
		return now - p.heartbeatStartTime
	}
	return 0
}

func (p *peer) isReachable(now time.Duration) bool {
	return p.record != nil && p.getSilence(now) < contactTimeout+p.minRoundTrip
}

func (p *peer) getLeaseSessionTimeout() time.Duration {
	if !p.leaseLink.hasGrant && p.lastContactTime > p.leaseProgressTime {
		return leaseHandshakeTimeout
	}
	return leaseSessionTimeout
}

func (p *peer) requestLease(now time.Duration) {
	e := p.engine
	if p.record == nil || e.isDiskStalled(now) {
		return
	}
	if p.leaseLink != nil && now-p.leaseProgressTime > p.getLeaseSessionTimeout() {
		e.closeLink(p.leaseLink)
	}
	if p.heartbeatStartTime == 0 {
		p.heartbeatStartTime = now
	}
	if p.leaseLink == nil {
		p.leaseLink, p.leaseProgressTime, p.appliedSealNumber = p.openLink(LaneLease), now, 0
		p.receipt = grantReceipt{}
	}
	p.leaseLink.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_LeaseRequest{LeaseRequest: &wire.LeaseRequest{
		SendNanoseconds: int64(now), AppliedSealNumber: p.appliedSealNumber,
		ConfirmationBound: e.createConfirmationBound(p.receipt, now),
		LacksLease:        now >= p.leaseExpiry, Padding: p.takePadding(now),
		NeedsNoRepair: new(!e.transfers.AwaitsRepairFrom(p.name)), GrantorIncarnation: p.grantorIncarnation,
		IsFetchingPrimaryTail: e.transfers.IsFetchingPrimaryTail(),
	}}}, nil)
}

func (p *peer) grantLease(l *link, request *wire.LeaseRequest) {
	e := p.engine
	now := e.getTime()
	if l.incarnation < p.incarnation {
		e.closeLink(l)
		return
	}
	p.noteContact(now)
	p.reportedContactTime = now
	p.heartbeats.noteAttempt(!request.LacksLease, now)
	p.heartbeats.needsNoRepair = request.GetNeedsNoRepair()
	p.heartbeats.requiresListedGrantor = request.GrantorIncarnation == e.identity.Incarnation
	p.heartbeats.omitsRepairState = request.NeedsNoRepair == nil
	p.notePrimaryTailFetch(request.IsFetchingPrimaryTail, now)
	p.keepConfirmationBound(l.incarnation, request.ConfirmationBound)
	if e.isDiskStalled(now) {
		return
	}
	p.forgetSeals(request.AppliedSealNumber)
	grant := &wire.LeaseGrant{
		SendNanoseconds: request.SendNanoseconds, StoreId: e.identity.StoreId, SealNumber: e.sealNumber,
		Space: e.describeSpace(), GrantNanoseconds: int64(now), LacksLease: p.isLackingLease(now),
		PauseNanoseconds: int64(e.pauseTime), MinListedIncarnation: e.minListedIncarnation, Incarnation: e.identity.Incarnation,
		IsFetchingPrimaryTail: e.transfers.IsFetchingPrimaryTail(), SendsFrames: e.sendsFrames(),
	}
	p.setGrantQuorum(grant)
	for _, pending := range p.seals {
		grant.Seals = append(grant.Seals, &wire.GroupSeal{
			GroupId: uint64(pending.group.id), Epoch: pending.seal.Epoch, Catalog: pending.seal.Catalog,
		})
	}
	p.lastGrantTime = now
	l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_LeaseGrant{LeaseGrant: grant}}, nil)
}

// applyGrant applies the seals first, and then extends the lease from the time at which it was requested.
func (p *peer) applyGrant(grant *wire.LeaseGrant) {
	e := p.engine
	now, sendTime := e.getTime(), time.Duration(grant.SendNanoseconds)
	for _, seal := range grant.Seals {
		if seal.Catalog != nil {
			e.applyCatalogSeal(store.GroupID(seal.GroupId), seal.Catalog)
			continue
		}
		e.applySeal(store.GroupID(seal.GroupId), store.Epoch(seal.Epoch))
	}
	hadLease := p.leaseExpiry > now && p.leaseStoreID == grant.StoreId
	p.grantorIncarnation = max(p.grantorIncarnation, grant.Incarnation)
	if p.isGrantorListed(grant) {
		p.leaseExpiry = min(sendTime, now) + LeaseDuration
	} else if !hadLease {
		p.leaseExpiry = min(p.leaseExpiry, now)
	}
	p.appliedSealNumber, p.leaseStoreID, p.leaseProgressTime = grant.SealNumber, grant.StoreId, now
	p.applySpace(grant.Space, now)
	p.compression.lacksFrames = !grant.SendsFrames
	p.notePrimaryTailFetch(grant.IsFetchingPrimaryTail, now)
	p.noteContact(now)
	if !grant.LacksLease {
		p.reportedContactTime = now
	}
	if p.isRemote() {
		e.remoteLeaseExpiry = max(e.remoteLeaseExpiry, p.leaseExpiry)
		p.receipt = grantReceipt{grant.GrantNanoseconds, now, e.scheduler.GetWallTime().UnixNano()}
	}

	p.applyEcho(sendTime - 1) // A mirror of 77829a80 echoes no report.
	p.recordRoundTrip(max(now-sendTime, time.Microsecond), time.Duration(grant.PauseNanoseconds), now)
	if !hadLease {
		for _, o := range e.owners {
			o.resumeRequests()
		}
		e.stateChanged.NotifyWaiters()
	}
}

// recordTickInterval measures the pauses of this process. Leases can miss those, and TCP can share them.
func (e *Engine) recordTickInterval(interval time.Duration) {
	e.pauseTime = max(e.pauseTime-e.pauseTime/16, min(interval-tickInterval, flow.StallTimeout))
}

// recordRoundTrip takes the round trip of a lease, and the peer's Engine.pauseTime. TCP's average
// follows a change sooner on a busy log session than on the lease session.
func (p *peer) recordRoundTrip(roundTrip, pauseTime, now time.Duration) {
	sample := flow.RoundTripSample{Lease: roundTrip, TCP: roundTrip}
	if p.isRemote() {
		sample.TCP = max(p.leaseLink.getRoundTrip(), p.sender.link.getRoundTrip())
		sample.IsOvertaken = p.sender.flow.IsOvertaken()
	}
	delay := p.route.RecordRoundTrip(sample, now)
	delay.InProcesses = max(delay.InProcesses, pauseTime, p.engine.pauseTime)
	p.sender.flow.RecordLeaseDelay(delay)
	p.roundTrip, p.minRoundTrip = roundTrip, p.route.GetMinRoundTrip()
}

// getRoundTrip accepts a nil link.
func (l *link) getRoundTrip() time.Duration {
	if l == nil {
		return 0
	}
	return l.session.GetRoundTrip()
}
