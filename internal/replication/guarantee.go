package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file derives the node's share of guaranteed_bandwidth, and measures what the status says about it.

const (
	trafficSampleTime = 3 * time.Second
	// A region is saturated if its links had delayed batches at this share of the ticks, in the last
	// two samples and in the running one. That time spans the last samples of the other nodes, to
	// whose rates the controller adds this one. A saturated link's window can leave 20% without a delay.
	saturatedTickPercent = 75
	// The running sample counts from minRunningTickCount ticks on.
	minRunningTickCount = 8
	// throttledLoadRetention is how long the status reports that writes have waited on a healthy link.
	throttledLoadRetention = 10 * time.Minute
	// A sample counts as throttled if more than one in throttledWriteRatio of its writes waited.
	throttledWriteRatio = 1000
)

// computeGuarantee divides bytesPerSecond equally among the nodes of own's region. The controller
// keeps a new node's IsJoining until the others have counted it.
func computeGuarantee(bytesPerSecond uint64, own *wire.NodeRecord, nodes []*wire.NodeRecord) flow.Guarantee {
	if bytesPerSecond == 0 || own == nil {
		return flow.Guarantee{}
	}
	var nodeCount uint64
	for _, node := range nodes {
		if node.Region == own.Region {
			nodeCount++
		}
	}
	return flow.Guarantee{BytesPerSecond: bytesPerSecond / nodeCount, IsWithheld: own.IsJoining, HomeRegion: own.Region}
}

// trafficMonitor samples the log that the node sends to other regions.
type trafficMonitor struct {
	// The running sample. regions has those to which bytes have been in flight.
	startTime                        time.Duration
	startWriteCount, startBlockCount uint64
	tickCount, waitingWriteCount     uint64
	wasCongested                     bool
	regions                          map[string]*regionSample

	// traffic is the last complete sample.
	traffic []*wire.RegionTraffic
	// delayedPercents has each region's share of delayed ticks in that sample.
	delayedPercents map[string]uint64
	// throttledLoad is the highest load of a throttled sample, in bytes per second, until throttledLoadExpiry.
	throttledLoad       uint64
	throttledLoadExpiry time.Duration
}

type regionSample struct {
	startBytes uint64
	// delayedTickCount counts the ticks at which each link with bytes in flight had a delayed batch.
	delayedTickCount uint64
}

// countThrottledWrite follows the acknowledgement of a write that has waited.
func (o *owner) countThrottledWrite(record *store.Record, now time.Duration) {
	o.engine.metrics.ThrottledWriteCount++
	if !isLargeRecord(record) && o.standby.isCurrent(now) && !o.standby.peer.sender.flow.IsCongested(now) {
		o.engine.traffic.waitingWriteCount++
	}
}

// sampleTraffic runs at each tick.
func (e *Engine) sampleTraffic(now time.Duration) {
	m := &e.traffic
	if now-m.startTime >= trafficSampleTime || m.regions == nil {
		m.finishSample(&e.admission.flow, &e.metrics, now)
	}
	m.tickCount++
	hasDelayedBatch := map[string]bool{}
	for _, p := range e.peerList {
		if link := p.sender.flow; p.record != nil && p.isRemote() && link.GetInFlightBytes() > 0 {
			region := p.record.Region
			isDelayed, isKnown := hasDelayedBatch[region]
			hasDelayedBatch[region] = (isDelayed || !isKnown) && link.HasDelayedBatch(now)
			m.wasCongested = m.wasCongested || link.IsCongested(now)
		}
	}
	for name, isDelayed := range hasDelayedBatch {
		if m.regions[name] == nil {
			m.regions[name] = &regionSample{startBytes: e.admission.flow.GetRegion(name).GetDeliveredBytes()}
		}
		if isDelayed {
			m.regions[name].delayedTickCount++
		}
	}
	m.removeEndedSaturation()
}

// removeEndedSaturation replaces elements of traffic, to which an earlier status may still refer.
func (m *trafficMonitor) removeEndedSaturation() {
	for index, traffic := range m.traffic {
		running := m.regions[traffic.Region]
		isDelayed := running != nil && 100*running.delayedTickCount >= saturatedTickPercent*m.tickCount
		if traffic.IsSaturated && m.tickCount >= minRunningTickCount && !isDelayed {
			m.traffic = slices.Clone(m.traffic)
			m.traffic[index] = &wire.RegionTraffic{Region: traffic.Region, BytesPerSecond: traffic.BytesPerSecond}
		}
	}
}

func (m *trafficMonitor) finishSample(node *flow.Node, metrics *Metrics, now time.Duration) {
	getRate := func(byteCount uint64) uint64 { return uint64(float64(byteCount) / (now - m.startTime).Seconds()) }
	previousPercents := m.delayedPercents
	m.traffic, m.delayedPercents = nil, map[string]uint64{}
	for name, sample := range m.regions {
		percent := 100 * sample.delayedTickCount / m.tickCount
		m.delayedPercents[name] = percent
		m.traffic = append(m.traffic, &wire.RegionTraffic{
			Region: name, BytesPerSecond: getRate(node.GetRegion(name).GetDeliveredBytes() - sample.startBytes),
			IsSaturated: min(percent, previousPercents[name]) >= saturatedTickPercent,
		})
	}
	slices.SortFunc(m.traffic, func(a, b *wire.RegionTraffic) int { return strings.Compare(a.Region, b.Region) })
	if now >= m.throttledLoadExpiry {
		m.throttledLoad = 0
	}
	if !m.wasCongested && m.waitingWriteCount*throttledWriteRatio > metrics.WriteCount-m.startWriteCount {
		load := getRate((metrics.WrittenBlockCount - m.startBlockCount) * store.BlockSizeBytes)
		m.throttledLoad, m.throttledLoadExpiry = max(m.throttledLoad, load), now+throttledLoadRetention
	}
	m.startTime, m.startWriteCount, m.startBlockCount = now, metrics.WriteCount, metrics.WrittenBlockCount
	m.tickCount, m.waitingWriteCount, m.wasCongested, m.regions = 0, 0, false, map[string]*regionSample{}
}
