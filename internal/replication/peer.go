package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/wire"
)

// peer is everything that a node knows of one other node.
type peer struct {
	engine *Engine
	name   string
	// record is nil while the quorum's list of nodes lacks the peer.
	record *wire.NodeRecord
	// Heartbeats go to a partner, and to any peer that follows a group of this node or is about to.
	isPartner   bool
	streamCount int
	// unconfirmedBytes is the unconfirmed log of all groups of which the peer is a remote follower.
	unconfirmedBytes uint64
	// storePosition is the highest that the peer has sent for storeID. It exposes a later restore of the peer's disk.
	storeID, storePosition uint64

	// Until keepSessionsDeadline, the lease session and the log session stay open without a stream.
	keepSessionsDeadline time.Duration
	// closedLogSession is the last one that the peer had opened, for a while after logCloseTime (known_blocks.go).
	closedLogSession Session
	logCloseTime     time.Duration
	// unregisteredReadTime is when the peer has last read a tail from this node before its registration.
	unregisteredReadTime time.Duration
	// The peer's last offer of a tail has arrived on tailOfferLink, at tailOfferTime.
	tailOfferLink *link
	tailOfferTime time.Duration

	// heldReplies are due in the next PeerMessage.HeldReplies.
	heldReplies []*wire.GroupTail
	// lastReportTime differs for each such message. echoStreams await the echo of one.
	lastReportTime time.Duration
	echoStreams    []*stream

	leaseState
	grantState
	sender sender
	source *transfer.Source
	relay  peerRelay

	compression peerCompression
	// sourceLink is the session of source, or nil.
	sourceLink *link
	// accepted holds the newest session of each lane that the peer opened.
	accepted [LaneBulk + 1]*link
}

// link is one session with a peer.
type link struct {
	session Session
	peer    *peer
	lane    Lane
	// incarnation is the peer's, for a session that it opened, and otherwise 0.
	incarnation uint64
	acceptTime  time.Duration
	isClosed    bool
	receiver    *receiver
	blocks      linkBlocks
	// isSourceUnregistered marks both ends of a bulk session that an unregistered node has accepted.
	isSourceUnregistered bool
	// isForkRequestPending limits a lease session to one such request, so that they never delay a grant for long.
	isForkRequestPending bool
	// For a lease session that this node opened: whether it has delivered a grant, and its last padded request.
	hasGrant    bool
	paddingTime time.Duration
}

func (e *Engine) getPeer(name string) *peer {
	p := e.peers[name]
	if p == nil {
		p = &peer{engine: e, name: name, grantState: grantState{lastGrantTime: e.startTime, earlierGrantTime: e.startTime}}
		p.sender = sender{peer: p, flow: flow.NewLink()}
		p.source = e.transfers.NewSource(transferPeer{p})
		e.peers[name] = p
		e.peerList = append(e.peerList, p)
	}
	return p
}

func (p *peer) isRemote() bool { return p.record.GetRegion() != p.engine.region }

// applyDirectory applies the quorum's list of nodes, which is sorted by name.
func (e *Engine) applyDirectory(nodes []*wire.NodeRecord) {
	var own *wire.NodeRecord
	isListed := map[string]bool{}
	for _, node := range nodes {
		isListed[node.Name] = true
		if node.Name == e.options.NodeName {
			own = node
			e.region, e.health.slowCause = node.Region, node.SlowCause
			e.noteVolatileSeals(node)
		}
	}
	e.admission.flow.SetGuarantee(computeGuarantee(e.options.GuaranteedBytesPerSecond, own, nodes))
	partnersByRegion := map[string][]string{}
	for _, node := range nodes {
		if node.Name == e.options.NodeName {
			continue
		}
		p := e.getPeer(node.Name)
		p.record = node
		p.sender.flow.SetRegion(e.admission.flow.GetRegion(node.Region))
		p.raiseIncarnation(node.Incarnation)
		if _, isKnown := partnersByRegion[node.Region]; !isKnown && own != nil {
			partnersByRegion[node.Region] = wire.ListHeartbeatPeers(nodes, own, node.Region)
		}
		p.isPartner = slices.Contains(partnersByRegion[node.Region], node.Name)
	}
	for _, p := range e.peerList {
		if p.record != nil && !isListed[p.name] {
			// Its seals stay, since its process may still run when a quorum lists it again.
			p.closeSessions()
			p.record = nil
		}
	}
}

// needsSessions includes the node of a reference copy, which is compared only once the owner reaches it,
// and that of a retired mirror, which evicts its copy only while it hears the owner.
func (p *peer) needsSessions(now time.Duration) bool {
	return p.isPartner || p.streamCount > 0 || now < p.keepSessionsDeadline ||
		p.engine.IsReady() && slices.Contains(p.engine.getRoleIndex().copyPeerNames, p.name)
}

func (p *peer) runTick(now time.Duration) {
	if p.record == nil {
		return
	}
	if !p.needsSessions(now) {
		p.engine.closeLink(p.leaseLink)
		p.engine.closeLink(p.sender.link)
		p.heartbeatStartTime = 0
	} else if p.engine.tickCount%leaseTickCount == 0 || p.leaseLink == nil {
		p.requestLease(now)
	}
	p.savePosition()
	p.sender.runTick(now)
	p.compression.resumeOwners()
	p.source.RunTick(now)
	for _, l := range p.accepted {
		// Only an owner that has requested no lease for this long can have left a dead session behind.
		if l != nil && l.lane != LaneBulk && min(p.getSilence(now), now-l.acceptTime) > transfer.SourceTimeout {
			p.engine.closeLink(l)
		}
	}
}

func (p *peer) openLink(lane Lane) *link {
	e := p.engine
	l := &link{session: e.options.Network.OpenSession(p.record, lane), peer: p, lane: lane}
	e.sessions[l.session] = l
	l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_Hello{Hello: &wire.Hello{
		FormatVersion: wire.PeerFormatVersion, ClusterId: e.options.ClusterID, Node: e.options.NodeName,
		Incarnation: e.identity.Incarnation, DestinationNode: p.name, Lane: uint32(lane),
	}}}, nil)
	return l
}

// sendMessage takes over the caller's reference to payload, which may be nil.
func (l *link) sendMessage(header *wire.PeerMessage, payload *pool.Vector) {
	if l.isClosed {
		return
	}
	e := l.peer.engine
	header.StoreId, header.StorePosition = e.identity.StoreId, uint64(e.commit.durablePosition)
	message := encodeMessage(header, payload)
	l.planCompression(header, message)
	l.session.SendMessage(message)
}

func (p *peer) closeSessions() {
	for _, l := range append([]*link{p.leaseLink, p.sender.link, p.sourceLink}, p.accepted[:]...) {
		p.engine.closeLink(l)
	}
}

// closeLink closes l, if it is not nil, and resets the state that depends on it.
func (e *Engine) closeLink(l *link) {
	if l == nil || l.isClosed {
		return
	}
	l.isClosed = true
	l.session.Close()
	delete(e.sessions, l.session)
	switch p := l.peer; l {
	case p.leaseLink:
		p.leaseLink = nil
	case p.sender.link:
		p.sender.resetSession()
	case p.sourceLink:
		p.sourceLink = nil
		p.source.FailCalls()
	case p.accepted[l.lane]:
		p.accepted[l.lane] = nil
		if l.receiver != nil {
			l.receiver.dropLargeRecords()
			p.closedLogSession, p.logCloseTime = l.session, e.getTime()
		}
	}
}

// HandleClose reports that a session has ended.
func (e *Engine) HandleClose(session Session) { e.closeLink(e.sessions[session]) }

// HandleMessage handles the next message of a session. The caller must not use message afterwards.
func (e *Engine) HandleMessage(session Session, message *Message) {
	l := e.sessions[session]
	if l == nil {
		e.acceptSession(session, message.header.GetHello())
		return
	}
	if l.isSourceUnregistered && !e.IsReady() {
		e.handleUnregisteredMessage(l, message.header)
		messages.ReleaseObject(message)
		return
	}
	p := l.peer
	if p.incarnation < p.record.GetMinIncarnation() { // acceptSession covers only the sessions that the peer opens.
		e.closeLink(l)
		return
	}
	if header := message.header; l.isSourceUnregistered || l.lane == LaneBulk && header.GetTailOffer() != nil {
		l.isSourceUnregistered = true // Its store ID may be outdated, and must not replace the known position.
	} else if header.StoreId != p.storeID || header.StorePosition > p.storePosition {
		p.storeID, p.storePosition = header.StoreId, header.StorePosition
	}
	switch kind := message.header.Kind.(type) {
	case *wire.PeerMessage_LeaseRequest:
		p.grantLease(l, kind.LeaseRequest)
		p.notePosition(l.incarnation, message.header)
	case *wire.PeerMessage_LeaseGrant:
		l.hasGrant = true
		p.applyGrant(kind.LeaseGrant)
	case *wire.PeerMessage_ForkRequest:
		e.confirmForks(l, kind.ForkRequest)
	case *wire.PeerMessage_ForkReply:
		e.applyForkReply(l, kind.ForkReply)
	case *wire.PeerMessage_FinalReplyMark:
		e.applyFinalReplyMark(kind.FinalReplyMark)
	case *wire.PeerMessage_TailOffer:
		e.acceptTailOffer(l, kind.TailOffer)
	case *wire.PeerMessage_TailReply:
		e.applyTailReply(l, kind.TailReply)
	case *wire.PeerMessage_HeldReplies:
		e.applyHeldReplies(l, kind.HeldReplies)
	case *wire.PeerMessage_LogBatch:
		if l.receiver != nil {
			l.receiver.receiveBatch(message)
		}
		return // The receiver releases the message.
	case *wire.PeerMessage_LogReply:
		if l == p.sender.link {
			p.sender.applyReply(kind.LogReply)
		}
	case *wire.PeerMessage_SourceRequest:
		e.serveSource(l, kind.SourceRequest)
	case *wire.PeerMessage_SourceReply:
		if err := e.knownBlocks.restoreOmittedBlocks(message); err != nil {
			e.logger.Warn("a peer's reply omits blocks that this node lacks", "peer", p.name, "error", err)
			e.closeLink(l) // The next session starts without digests.
			break
		}
		p.source.ApplyReply(e.getTime(), decodeSourceReply(message))
		return // Versions have no reference to the buffer, so it is never recycled.
	case *wire.PeerMessage_Offer:
		e.acceptOffer(l, kind.Offer)
	case *wire.PeerMessage_RelayReport:
		p.applyRelayReport(kind.RelayReport)
	case *wire.PeerMessage_RelayStatus:
		p.applyRelayStatus(kind.RelayStatus)
	}
	messages.ReleaseObject(message)
}

func (e *Engine) acceptSession(session Session, hello *wire.Hello) {
	p := e.peers[hello.GetNode()]
	if hello != nil && (hello.FormatVersion != wire.PeerFormatVersion || hello.ClusterId != e.options.ClusterID || hello.DestinationNode != e.options.NodeName) {
		e.logger.Warn("refused a peer", "peer", hello.Node, "cluster_id", hello.ClusterId,
			"destination_node", hello.DestinationNode, "format_version", hello.FormatVersion)
		p = nil
	} else if hello != nil && e.acceptUnregisteredSession(session, hello) {
		return
	}
	isAccepting := e.IsReady() && e.health.filesError == nil
	if !isAccepting || p == nil || p.record == nil || hello.Incarnation < max(p.incarnation, p.record.MinIncarnation) || hello.Lane > uint32(LaneBulk) {
		session.Close()
		return
	}
	p.raiseIncarnation(hello.Incarnation)
	l := &link{session: session, peer: p, lane: Lane(hello.Lane), incarnation: hello.Incarnation}
	if l.lane == LaneLog {
		l.receiver = &receiver{engine: e, link: l}
	}
	e.closeLink(p.accepted[l.lane])
	p.accepted[l.lane], e.sessions[session] = l, l
	l.acceptTime = e.getTime()
	// A node whose disk hangs still reopens its other sessions.
	if l.lane == LaneLease {
		p.noteContact(l.acceptTime)
		p.reportedContactTime = l.acceptTime
		p.heartbeats.noteAttempt(false, l.acceptTime)
	}
}
