package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
)

// fairUplink is one bottleneck for the sessions that leave east. As with TCP, each session has its
// own send buffer, and the busy sessions divide wanBytesPerSecond.
type fairUplink struct {
	// weights is the share of each session, by its destination region. A session with weight 0
	// sends nothing, as during a retransmission timeout.
	weights [regionCount]int
	// senders may have packets with unsentBytes.
	senders     []*endpoint
	isScheduled bool
}

const (
	fairUplinkInterval = time.Millisecond
	// A packet arrives after unsentDelay until transmitPackets has sent it.
	unsentDelay = time.Hour
)

// newFairUplink gives each session to west westWeight times the share of one to north.
func newFairUplink(westWeight int) *fairUplink {
	return &fairUplink{weights: [regionCount]int{north: 1, west: westWeight}}
}

// usesFairUplink reports whether the packets of e wait for networkState.fairUplink.
func (e *endpoint) usesFairUplink() bool {
	return e.node.simulation.network.fairUplink != nil && e.lane != replication.LaneLease &&
		e.node.region == east && e.remote.node.region != east
}

// addFairSender follows the addition of a packet with unsentBytes to e.
func (s *simulation) addFairSender(e *endpoint) {
	uplink := s.network.fairUplink
	if !slices.Contains(uplink.senders, e) {
		uplink.senders = append(uplink.senders, e)
	}
	if !uplink.isScheduled {
		uplink.isScheduled = true
		s.scheduleEvent(fairUplinkInterval, s.transmitPackets)
	}
}

// transmitPackets divides the bytes of one fairUplinkInterval.
func (s *simulation) transmitPackets() {
	uplink, bytesPerSecond := s.network.fairUplink, s.network.wanBytesPerSecond
	if bytesPerSecond == 0 {
		bytesPerSecond = fastBytesPerSecond
	}
	for remainingBytes := bytesPerSecond / int(time.Second/fairUplinkInterval); ; {
		uplink.senders = slices.DeleteFunc(uplink.senders, func(e *endpoint) bool {
			return e.findUnsentPacket() == nil
		})
		totalWeight := 0
		for _, e := range uplink.senders {
			totalWeight += uplink.weights[e.remote.node.region]
		}
		if totalWeight == 0 || remainingBytes < totalWeight {
			break
		}
		shareBytes := remainingBytes / totalWeight
		for _, e := range uplink.senders {
			remainingBytes -= e.transmitBytes(shareBytes * uplink.weights[e.remote.node.region])
		}
	}
	uplink.isScheduled = len(uplink.senders) > 0
	if uplink.isScheduled {
		s.scheduleEvent(fairUplinkInterval, s.transmitPackets)
	}
}

// findUnsentPacket returns the first packet with unsentBytes, or nil.
func (e *endpoint) findUnsentPacket() *packet {
	for index := range e.inFlight {
		if e.inFlight[index].unsentBytes > 0 {
			return &e.inFlight[index]
		}
	}
	return nil
}

// transmitBytes sends up to maxBytes of the first unsent packet, and returns their number.
func (e *endpoint) transmitBytes(maxBytes int) int {
	s, next := e.node.simulation, e.findUnsentPacket()
	sentBytes := min(maxBytes, next.unsentBytes)
	next.unsentBytes -= sentBytes
	if sentBytes > 0 {
		e.remote.lastReceiveTime = s.now
	}
	if next.unsentBytes == 0 {
		latency := s.chooseLatency(e.node.host, e.remote.node.host)
		next.arrivalTime = s.now + latency
		s.scheduleEvent(latency, e.deliverNext)
	}
	return sentBytes
}

// countPartlySentBytes returns what the fair uplink has sent of the packets that have not arrived yet.
func (e *endpoint) countPartlySentBytes() (byteCount int) {
	if !e.usesFairUplink() {
		return 0
	}
	for _, p := range e.inFlight {
		byteCount += len(p.data) - p.savedBytes - p.unsentBytes
	}
	return byteCount
}
