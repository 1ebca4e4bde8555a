package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// host is a machine on the network.
type host struct{ index, region int }

func getControllerHost(region int) host {
	return host{index: maxHostCount - regionCount + region, region: region}
}

type networkState struct {
	latencies [regionCount][regionCount]time.Duration
	// A slow link has extra delay and little bandwidth, which all sessions of the region pair share.
	slowCounts [regionCount][regionCount]int
	idleTimes  [regionCount][regionCount]time.Duration
	// Nothing passes from one host to another while that count is above 0.
	blockCounts [maxHostCount][maxHostCount]int
	// A scenario may set these, to hold back single sessions and to lose single calls.
	isSessionBlocked func(from *endpoint) bool
	isCallLost       func(to *node, request *wire.NodeRequest) bool
	editResponse     func(from *node, response *wire.NodeResponse)
	// editGrant changes a lease grant before it is sent.
	editGrant func(from *node, grant *wire.LeaseGrant)
	// areTailOffersLost applies while isSessionBlocked is set.
	areTailOffersLost bool
	// assignmentTime is added to the transfer of each complete assignment, and to its call's timeout.
	assignmentTime time.Duration
	// wanBytesPerSecond, unless it is 0, is the rate between regions. Unlike a slow link it is no fault, so the loss window applies.
	wanBytesPerSecond int
	// linkBytesPerSecond, unless it is 0, replaces wanBytesPerSecond for one direction of one link.
	linkBytesPerSecond [regionCount][regionCount]int
	// hasSharedUplink gives the links from east one queue.
	hasSharedUplink bool
	// fairUplink, unless it is nil, replaces the queues of the links from east.
	fairUplink *fairUplink
	// localBytesPerSecond, unless it is 0, is the rate of localSender within its region.
	localBytesPerSecond int
	localSender         host
	localIdleTime       time.Duration
	// relayBytesPerSecond, unless it is 0, is the rate from west to north: a scenario's witness to its standby.
	relayBytesPerSecond int
	// slowHost, unless it is nil, receives from other regions at slowBytesPerSecond, on a link of its own.
	slowHost         *host
	slowHostIdleTime time.Duration
	// compressedPercent is what compression removes from each message between regions.
	compressedPercent int
	// isCompressing replaces compressedPercent with the size that the transport would send.
	isCompressing bool
	// isLogReordered models stripes that share a slow link. A log session between regions receives bytes
	// continuously, but its first message is complete only with the last one in flight.
	isLogReordered bool
	// isSendDelayInKernel makes instance.sendDelay a part of TCP's round trip. It is otherwise a wait of the process.
	isSendDelayInKernel bool
}

const (
	fastBytesPerSecond = 100 << 20
	slowBytesPerSecond = 200 << 10
)

func (s *simulation) initializeNetwork() {
	for from := range regionCount {
		s.network.latencies[from][from] = 200 * time.Microsecond
		for to := range from {
			latency := s.chooseDuration(20*time.Millisecond, 40*time.Millisecond)
			s.network.latencies[from][to], s.network.latencies[to][from] = latency, latency
		}
	}
}

func (s *simulation) isBlocked(from, to host) bool {
	return s.network.blockCounts[from.index][to.index] > 0
}

func (s *simulation) isConnected(a, b host) bool { return !s.isBlocked(a, b) && !s.isBlocked(b, a) }

func (s *simulation) chooseLatency(from, to host) time.Duration {
	latency := s.network.latencies[from.region][to.region]
	if s.network.slowCounts[from.region][to.region] > 0 {
		return s.chooseDuration(latency, latency+400*time.Millisecond)
	}
	return s.chooseDuration(latency, latency+latency/4)
}

func (s *simulation) getTransferTime(request *wire.NodeRequest) time.Duration {
	if assignment := request.GetSynchronize().GetAssignment(); assignment == nil || assignment.BaseRevision != 0 {
		return 0
	}
	return s.network.assignmentTime
}

// reserveBandwidth returns the time until byteCount more bytes have left the region.
func (s *simulation) reserveBandwidth(from, to host, byteCount int) time.Duration {
	rate, idleTime := time.Duration(fastBytesPerSecond), &s.network.idleTimes[from.region][to.region]
	switch {
	case from.region == to.region && s.network.localBytesPerSecond != 0 && from == s.network.localSender:
		rate, idleTime = time.Duration(s.network.localBytesPerSecond), &s.network.localIdleTime
	case s.network.slowCounts[from.region][to.region] > 0:
		rate = slowBytesPerSecond
	case from.region == to.region:
	case from.region == west && to.region == north && s.network.relayBytesPerSecond != 0:
		rate = time.Duration(s.network.relayBytesPerSecond)
	case s.network.slowHost != nil && to == *s.network.slowHost:
		rate, idleTime = slowBytesPerSecond, &s.network.slowHostIdleTime
	case s.network.linkBytesPerSecond[from.region][to.region] != 0:
		rate = time.Duration(s.network.linkBytesPerSecond[from.region][to.region])
	case s.network.wanBytesPerSecond != 0:
		rate = time.Duration(s.network.wanBytesPerSecond)
	}
	if s.network.hasSharedUplink && from.region == east && to.region != east {
		idleTime = &s.network.idleTimes[east][north]
	}
	*idleTime = max(*idleTime, s.now) + time.Duration(byteCount)*time.Second/rate
	return *idleTime - s.now
}

// endpoint is one end of a session. It implements replication.Session.
type endpoint struct {
	node *node
	// instance is nil until the first message reaches the accepting end.
	instance *instance
	remote   *endpoint
	lane     replication.Lane
	isOpener bool
	isClosed bool
	// hasAddedStripe lets a scenario end a stall of the earlier connections.
	hasAddedStripe bool
	// inFlight holds what this end has sent and the other has not received, in order.
	inFlight     []packet
	deliverNext  func()
	isDelivering bool
	// lastReceiveTime is when this end has last received a message.
	lastReceiveTime time.Duration
	// undeliveredPages have arrived at this end in messages that it will never receive.
	undeliveredPages [][]byte
}

type packet struct {
	arrivalTime time.Duration
	// data is nil for the end of the session.
	data       []byte
	savedBytes int
	// unsentBytes wait for networkState.fairUplink.
	unsentBytes int
}

// OpenSession implements replication.Network.
func (i *instance) OpenSession(peer *wire.NodeRecord, lane replication.Lane) replication.Session {
	local := &endpoint{node: i.node, instance: i, lane: lane, isOpener: true}
	local.remote = &endpoint{node: i.simulation.findNode(peer.Name), remote: local, lane: lane}
	i.addEndpoint(local)
	return local
}

func (i *instance) addEndpoint(e *endpoint) {
	i.endpoints = append(slices.DeleteFunc(i.endpoints, func(other *endpoint) bool { return other.isClosed }), e)
}

func (e *endpoint) SendMessage(vector *pool.Vector) {
	defer vector.ReleaseVector()
	if e.isClosed || e.instance.isDead {
		return
	}
	data := slices.Concat(vector.Slices...)
	e.instance.inspectMessage(e, data)
	if e.lane == replication.LaneLease && e.node.simulation.network.editGrant != nil {
		data = e.node.simulation.applyGrantEdit(e.node, data)
	}
	if !e.node.simulation.isLostTailOffer(data) {
		e.sendPacket(data, e.compressMessage(vector, len(data)))
	}
}

func (e *endpoint) AddStripe() { e.hasAddedStripe, e.remote.hasAddedStripe = true, true }

// IsCongested is true only for reordered log, since a simulated link has no TCP that could report progress.
func (e *endpoint) IsCongested(time.Duration) bool { return e.isReordering() }

func (*endpoint) SetPathCongested(bool) {}

func (e *endpoint) HasReceivedWithin(interval time.Duration) bool {
	return e.node.simulation.now-e.lastReceiveTime < interval || e.remote.isReordering()
}

// isReordering reports whether networkState.isLogReordered delays what e has sent.
func (e *endpoint) isReordering() bool {
	return e.node.simulation.network.isLogReordered && len(e.inFlight) > 0 &&
		e.lane == replication.LaneLog && e.isOpener && e.node.region != e.remote.node.region
}

// A simulated message leaves at once, and arrives whole unless it waits for networkState.fairUplink.
func (e *endpoint) GetPartialBytes() int { return e.remote.countPartlySentBytes() }
func (*endpoint) GetQueuedBytes() int    { return 0 }

func (e *endpoint) ListUndeliveredPages() [][]byte { return e.undeliveredPages }

func (e *endpoint) Close() {
	if !e.instance.isDead {
		e.closeEndpoint()
	}
}

// closeEndpoint ends the session. What is in flight may still arrive, even after the messages of a later session.
func (e *endpoint) closeEndpoint() {
	if e.isClosed {
		return
	}
	if e.isClosed = true; len(e.inFlight) > 0 {
		e.inFlight = e.inFlight[:e.node.simulation.random.IntN(len(e.inFlight)+1)]
	}
	e.sendPacket(nil, 0)
}

// resetEndpoint closes the session without the engine's request.
func (e *endpoint) resetEndpoint() {
	if i := e.instance; !e.isClosed {
		e.closeEndpoint()
		if i != nil {
			i.PostCallback(func() { i.engine.HandleClose(e) })
		}
	}
}

func (e *endpoint) sendPacket(data []byte, savedBytes int) {
	s, from, to := e.node.simulation, e.node.host, e.remote.node.host
	delay := s.chooseLatency(from, to)
	if e.instance != nil {
		delay += e.instance.sendDelay
	}
	unsentBytes := 0
	if e.usesFairUplink() && data != nil {
		delay, unsentBytes = unsentDelay, len(data)-savedBytes
		s.addFairSender(e)
	} else if e.lane != replication.LaneLease {
		delay += s.reserveBandwidth(from, to, len(data)-savedBytes)
	}
	e.inFlight = append(e.inFlight, packet{s.now + delay, data, savedBytes, unsentBytes})
	if e.deliverNext == nil {
		e.deliverNext = e.deliverPackets
	}
	if !e.isDelivering {
		e.isDelivering = true
		s.scheduleEvent(delay, e.deliverNext)
	}
}

// deliverPackets delivers what is due. Across a partition it retransmits, as TCP does.
func (e *endpoint) deliverPackets() {
	s, remote := e.node.simulation, e.remote
	for len(e.inFlight) > 0 {
		next := e.inFlight[0]
		if e.isReordering() {
			next.arrivalTime = e.inFlight[len(e.inFlight)-1].arrivalTime
		}
		switch {
		case next.arrivalTime > s.now:
			s.scheduleEvent(next.arrivalTime-s.now, e.deliverNext)
			return
		case !s.isBlocked(e.node.host, remote.node.host) && !remote.node.isPoweredOff && (s.network.isSessionBlocked == nil || !s.network.isSessionBlocked(e)):
			e.inFlight = slices.Delete(e.inFlight, 0, 1)
			remote.lastReceiveTime = s.now
			remote.receivePacket(next.data, next.savedBytes)
		case e.isClosed && s.hasChance(30):
			e.inFlight = nil
		default:
			s.scheduleEvent(s.chooseDuration(50*time.Millisecond, 600*time.Millisecond), e.deliverNext)
			return
		}
	}
	e.isDelivering = false
}

func (e *endpoint) receivePacket(data []byte, savedBytes int) {
	if e.instance == nil && !e.isClosed && e.node.instance != nil {
		e.instance = e.node.instance
		e.instance.addEndpoint(e)
	}
	i := e.instance
	if e.isClosed || i == nil || i.isDead || data == nil {
		e.resetEndpoint()
		return
	}
	message, err := replication.DecodeMessage(pool.CopyToBuffer(data))
	if err != nil {
		i.simulation.reportFailure("node %s cannot decode a message of node %s: %v", e.node.name, e.remote.node.name, err)
		return
	}
	message.SavedBytes = savedBytes
	i.PostCallback(func() {
		i.observeSpaceReport(e.remote, data)
		i.engine.HandleMessage(e, message)
	})
}
