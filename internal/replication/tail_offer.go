package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A seal or a crash ends the owner's streams, and leaves its unconfirmed writes, the tail, in one
// region. The recovery that follows can take any time: its controller may fail, or its fetch may
// stall. So one rule applies, which needs no controller:
//
//	While a replica's owner is sealed or absent, the replica offers its present tail to a
//	remote follower (tail_recipient.go), until one has stored the tail's end or the next epoch begins.
//
// A follower stores a tail as it stores a recovery's fetch. It confirms nothing, and the next
// epoch cuts what the fork does not include. An absent owner may resume, so the follower only
// buffers its tail until a seal. journal/loss-window-worst-cases.md adds up the delays.

const (
	// The recovery that has sealed an epoch usually ends within sealedOfferDelay, and so sends no record twice.
	sealedOfferDelay  = 300 * time.Millisecond
	tailOfferInterval = offerTickCount * tickInterval
	// An owner whose lease request is one tick late counts as absent. A needless offer changes no replica.
	tailSilenceTimeout = (leaseTickCount + 1) * tickInterval
)

var remoteRoles = [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS, wire.Role_ROLE_SPARE}

// groupTail is a replica's state as the holder of a tail.
type groupTail struct {
	// offer is nil, or an element of Engine.tailOffers.
	offer *tailOffer
	// storedReports are the replies of remote followers about the log of storedEpoch, with increasing ends.
	storedEpoch   store.Epoch
	storedReports []storedReport
	recipient     tailRecipient
	// heldReport is the last one from an owner (held_replies.go), or nil.
	heldReport *wire.GroupTail
}

// storedReport means that a remote follower had stored the log through end by receiveTime.
type storedReport struct {
	end         store.Sequence
	receiveTime time.Duration
}

// maxStoredReportCount spans LossWindow for each remote follower. A later report replaces the last, which overstates the lag.
const maxStoredReportCount = len(remoteRoles) * int(LossWindow/tailOfferInterval)

// getStoredEnd returns the last sequence of epoch that a remote follower has reported as stored, or 0.
func (t *groupTail) getStoredEnd(epoch store.Epoch) store.Sequence {
	if t.storedEpoch != epoch || len(t.storedReports) == 0 {
		return 0
	}
	return t.storedReports[len(t.storedReports)-1].end
}

func (t *groupTail) addStoredReport(epoch store.Epoch, report storedReport) {
	if report.end <= t.getStoredEnd(epoch) {
		return
	}
	if t.storedEpoch != epoch {
		t.storedEpoch, t.storedReports = epoch, nil
	}
	t.storedReports = append(t.storedReports[:min(len(t.storedReports), maxStoredReportCount-1)], report)
}

// tailOffer is a tail that no remote follower is known to hold.
type tailOffer struct {
	group           *group
	epoch           store.Epoch
	span            store.Range
	largeSequences  []uint64
	meanRecordBytes uint32
	// heldReport is nil unless the owner of epoch has sent or stored one.
	heldReport *wire.GroupTail
	// deadline is when the oldest write exceeds the loss window, or 0 if its age is unknown.
	deadline      time.Duration
	nextOfferTime time.Duration
}

// encodeTail converts the deadline with the follower's last grant, since an offer can be delayed.
func (o *tailOffer) encodeTail(receipt grantReceipt) *wire.GroupTail {
	tail := &wire.GroupTail{
		GroupId: uint64(o.group.id), Epoch: uint64(o.epoch), Start: uint64(o.span.Start), End: uint64(o.span.End),
		LargeSequences: o.largeSequences, MeanRecordBytes: o.meanRecordBytes,
		FirstHeldSequence: o.heldReport.GetFirstHeldSequence(), HeldDelayNanoseconds: o.heldReport.GetHeldDelayNanoseconds(),
	}
	if o.deadline != 0 && receipt.grantNanoseconds != 0 {
		tail.DeadlineNanoseconds = receipt.grantNanoseconds + int64(o.deadline-receipt.time)
	}
	return tail
}

// offerTail replaces the group's offer. If the tail is new or has grown, the offer is due after delay.
func (g *group) offerTail(offer tailOffer, delay time.Duration) {
	e, previous := g.engine, g.tail.offer
	offer.group, offer.epoch, offer.nextOfferTime = g, g.getEpoch(), e.getTime()+delay
	if offer.isStored() {
		return
	}
	if previous == nil {
		g.tail.offer, g.tail.recipient = new(offer), tailRecipient{}
		e.tailOffers = append(e.tailOffers, g.tail.offer)
		return
	}
	if previous.epoch == offer.epoch && previous.span.End >= offer.span.End {
		offer.nextOfferTime = previous.nextOfferTime
	}
	*previous = offer
}

// offerOwnerTail offers only acknowledged and inherited records, which are durable.
func (o *owner) offerOwnerTail() {
	now := o.engine.getTime()
	offer := tailOffer{span: store.Range{Start: o.confirmed, End: max(o.acknowledged, o.fork)}, heldReport: o.group.getStoredHeldReport(o.epoch)}
	if !o.isLoading {
		offer.deadline = now - o.getLag(now) + LossWindow
	}
	o.group.offerTail(offer, sealedOfferDelay)
}

// offerStoredTail offers what an earlier process has left as the owner or the mirror.
func (g *group) offerStoredTail() {
	e, record := g.engine, g.metadata.Record
	isOwnStore := func(member *wire.Member) bool {
		return member.GetNode() == e.options.NodeName && member.StoreId == e.identity.StoreId
	}
	offer := tailOffer{span: store.Range{Start: g.horizon, End: g.end}, largeSequences: g.listOwnedLargeRecords()}
	offer.heldReport = g.getStoredHeldReport(g.getEpoch())
	switch isMirror := isOwnStore(record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember()); {
	case isOwnStore(record.GetOwner()), isMirror && offer.heldReport != nil:
		g.offerTail(offer, 0)
	case isMirror:
		g.offerTail(offer, sealedOfferDelay) // If the owner has restarted too, its report of held replies comes first.
	}
}

func (g *group) offerMirrorTail(delay time.Duration) {
	m := g.mirror
	if m.getEnd() < g.end { // The owner has sent nothing since this node's restart.
		g.offerStoredTail()
		return
	}
	offer := tailOffer{span: store.Range{Start: max(m.start, m.horizon), End: m.getEnd()}, largeSequences: g.listLargeTailRecords()}
	if len(g.arrivals) > 0 && m.horizon >= store.Sequence(g.metadata.Record.GetFork()) {
		offer.deadline = g.arrivals[0].startTime + LossWindow // An inherited write is older than its arrival.
	}
	offer.heldReport = g.getStoredHeldReport(g.getEpoch())
	if held := g.tail.heldReport; store.Epoch(held.GetEpoch()) == g.getEpoch() {
		offer.heldReport = held
		g.saveMirrorReport(held)
		offer.span.Start = max(offer.span.Start, min(store.Sequence(held.Start), offer.span.End))
		offer.largeSequences = slices.DeleteFunc(offer.largeSequences, func(large uint64) bool { return large <= held.Start })
	}
	answered := offer.span
	if firstHeld := store.Sequence(offer.heldReport.GetFirstHeldSequence()); firstHeld > answered.Start {
		answered.End = min(answered.End, firstHeld-1)
	}
	offer.meanRecordBytes = m.getMeanRecordBytes(answered)
	g.offerTail(offer, delay)
}

// getMeanRecordBytes requires that the tail holds span. It returns 0 if that is empty.
func (m *mirrorTail) getMeanRecordBytes(span store.Range) uint32 {
	var totalBytes, recordCount uint64
	for sequence := span.Start + 1; sequence <= span.End; sequence++ {
		totalBytes += uint64(len(m.getRecord(sequence).Data) + entryOverheadBytes)
		recordCount++
	}
	return uint32(totalBytes / max(recordCount, 1))
}

// offerTailsOfAbsentOwners runs at each tick, so an offer includes the records that arrive late.
func (e *Engine) offerTailsOfAbsentOwners(now time.Duration) {
	for _, mirrored := range e.getRoleIndex().mirroredOwners {
		if !e.isOwnerAbsent(mirrored.process, now) {
			continue
		}
		for _, g := range mirrored.groups {
			if g.mirror != nil && !g.isSealed() {
				g.offerMirrorTail(0)
			}
		}
	}
}

// isOwnerAbsent reports whether process, of this node's region, may have stopped sending its log.
func (e *Engine) isOwnerAbsent(process ownerProcess, now time.Duration) bool {
	p := e.peers[process.nodeName]
	return p == nil || p.accepted[LaneLease] == nil || p.getSilence(now) > tailSilenceTimeout || p.hasReplaced(process)
}

func (o *tailOffer) isStored() bool {
	return o.span.Start >= o.span.End || o.group.tail.getStoredEnd(o.epoch) >= o.span.End
}

// isObsolete reports whether the epoch has ended, or its owner ships the tail again.
func (o *tailOffer) isObsolete() bool {
	g, e := o.group, o.group.engine
	if g.getEpoch() != o.epoch || g.owner != nil {
		return true
	}
	return g.mirror != nil && !g.isSealed() && !e.isOwnerAbsent(getOwnerProcess(g.metadata.Record), e.getTime())
}

func (e *Engine) removeTailOffers(isEnded func(*tailOffer) bool) {
	e.tailOffers = slices.DeleteFunc(e.tailOffers, func(offer *tailOffer) bool {
		if isEnded(offer) {
			offer.group.tail.offer = nil
		}
		return offer.group.tail.offer == nil
	})
}

// sendTailOffers uses the lease sessions, which are open and have no queue.
func (e *Engine) sendTailOffers(now time.Duration) {
	e.removeTailOffers((*tailOffer).isObsolete)
	if len(e.tailOffers) == 0 {
		return
	}
	tails := map[string][]*wire.GroupTail{}
	for _, offer := range e.tailOffers {
		isDue := offer.detectLateRecipient(now) || now >= offer.nextOfferTime
		if isDue {
			offer.nextOfferTime = now + tailOfferInterval
		}
		for _, role := range remoteRoles {
			p := offer.group.findFollowerPeer(role)
			if p == nil {
				continue
			}
			p.keepSessionsOpen(now)
			if !isDue {
				continue
			}
			if tail := offer.encodeTailFor(p.name, p.receipt, now); tail != nil {
				tails[p.name] = append(tails[p.name], tail)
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

func (e *Engine) applyTailReply(l *link, reply *wire.TailList) {
	if reply.ReportNanoseconds != 0 && l == l.peer.leaseLink {
		l.peer.applyEcho(time.Duration(reply.ReportNanoseconds))
		return
	}
	if reply.Progress != nil {
		e.applyTailProgress(l.peer.name, reply.Progress, e.getTime())
		return
	}
	for _, id := range reply.FetchingGroupIds {
		if g := e.groups[store.GroupID(id)]; g != nil && l.peer.name == g.tail.recipient.member.GetNode() {
			g.tail.recipient.replyDeadline = e.getTime() + tailOfferInterval + tailReplyTimeout
		}
	}
	for _, stored := range reply.Tails {
		g, epoch := e.groups[store.GroupID(stored.GroupId)], store.Epoch(stored.Epoch)
		if g == nil || g.getEpoch() != epoch {
			continue
		}
		g.tail.addStoredReport(epoch, storedReport{end: store.Sequence(stored.End), receiveTime: e.getTime()})
	}
	e.removeTailOffers((*tailOffer).isStored)
}
