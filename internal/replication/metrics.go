package replication

import (
	"maps"
	"math/bits"
	"time"

	"github.com/epochvol/epochvol/internal/replication/transfer"
)

// Metrics are a node's counters and gauges.
type Metrics struct {
	transfer.Metrics
	// MirrorFallbackCount counts the mirror copies that were interrupted for memory or dropped for space.
	MirrorFallbackCount uint64

	// Counters since the process started. Writes and reads are the clients' requests to this node.
	WriteCount, WrittenBlockCount, ReadCount uint64
	LagBreachCount                           uint64
	ScrubbedBytes                            uint64
	// ThrottledWriteCount counts the writes whose group was throttled between their commit and their reply.
	ThrottledWriteCount uint64
	// The parts of a write's latency: a group commit, and a batch's round trip to a mirror.
	CommitDurations, MirrorDurations Histogram
	// SlowestWrites covers the slowest 1% of the writes of each second.
	SlowestWrites StageTotals
	slowestWrites slowestWrites
	// WaitSeconds sums the waits of all writes and flushes by stage.
	WaitSeconds map[string]float64

	// MaxLag is the worst lag of the groups that the node serves.
	MaxLag                                     time.Duration
	OwnedGroupCount, ReplicaCount              int
	ThrottledGroupCount, BackfillingGroupCount int
	// UnfilledCloneCount is the number of replicas that still read through to their base.
	UnfilledCloneCount                              int
	GroupWithoutLeaseCount, WitnessActiveGroupCount int
	// RetainedLogBytes is the log that the owners hold in memory.
	RetainedLogBytes uint64
	// MirrorTailBytes is the log that the mirrors hold in memory.
	MirrorTailBytes uint64
	// ScrubCompletedRatio is the finished part of the latest scrub pass.
	ScrubCompletedRatio float64
	// OverdueScrubCount is 1 while a pass has lasted longer than its period.
	OverdueScrubCount int
	// Peers lists the nodes to which a log session is open.
	Peers []PeerMetrics
	// Tenants has the key "" for the volumes without a tenant.
	Tenants map[string]TenantMetrics
}

// PeerMetrics describes the log that a node sends to one peer.
type PeerMetrics struct {
	Name string
	// The peer has confirmed neither InFlightBytes, which are sent, nor ExposedBytes, which are acknowledged.
	InFlightBytes, ExposedBytes uint64
	// UnsentBytes is the part of ExposedBytes that waits to be sent.
	UnsentBytes         uint64
	DrainBytesPerSecond float64
}

// GetMetrics returns the present values.
func (e *Engine) GetMetrics() Metrics {
	now, metrics := e.getTime(), e.metrics
	metrics.LagBreachCount = e.identity.LagBreachCount
	metrics.Metrics = e.transfers.GetMetrics()
	metrics.UnfilledCloneCount = e.transfers.GetBaseCount()
	metrics.ReplicaCount, metrics.BackfillingGroupCount, metrics.RetainedLogBytes = len(e.groups), e.transfers.GetBackfillCount(), e.admission.retainedBytes
	metrics.slowestWrites.finishInterval(now)
	metrics.SlowestWrites = metrics.slowestWrites.totals
	metrics.WaitSeconds = maps.Clone(metrics.WaitSeconds)
	metrics.Tenants = e.collectTenantMetrics()
	metrics.MirrorTailBytes = e.mirrors.tailBytes
	metrics.ScrubCompletedRatio = e.scrub.getCompletedRatio(e.store.GetUsage().LiveBytes)
	if e.scrub.isOverdue(e.scheduler.GetWallTime()) {
		metrics.OverdueScrubCount = 1
	}
	for _, p := range e.peerList {
		if l := p.sender.flow; p.sender.link != nil {
			metrics.Peers = append(metrics.Peers, PeerMetrics{
				p.name, l.GetInFlightBytes(), l.GetExposedBytes(), l.GetUnsentBytes(), l.GetBytesPerSecond(),
			})
		}
	}
	for _, o := range e.owners {
		if o.isFenced {
			continue
		}
		metrics.OwnedGroupCount++
		metrics.MaxLag = max(metrics.MaxLag, o.getLag(now))
		if o.isThrottled(now) {
			metrics.ThrottledGroupCount++
		}
		if !o.canServe(now) {
			metrics.GroupWithoutLeaseCount++
		}
		isOnlyCopying := o.witness.isFullWitness() && o.standby.isComplete() && o.standby.isCurrent(now)
		if o.witness != nil && !isOnlyCopying && (o.witness.isActive || o.witness.end > 0 && !o.standby.isComplete()) {
			metrics.WitnessActiveGroupCount++
		}
	}
	return metrics
}

const (
	minBucketBound = 125 * time.Microsecond
	bucketCount    = 16
)

// Histogram counts durations in buckets whose bounds double, from 125 µs to 4 s.
type Histogram struct {
	Count  uint64
	Sum    time.Duration
	counts [bucketCount]uint64
}

func (h *Histogram) addDuration(duration time.Duration) {
	h.Count++
	h.Sum += duration
	if index := bits.Len64(uint64(max(duration-1, 0) / minBucketBound)); index < bucketCount {
		h.counts[index]++
	}
}

// GetCumulativeCounts maps each bound, in seconds, to the number of durations at or below it.
func (h *Histogram) GetCumulativeCounts() map[float64]uint64 {
	counts := make(map[float64]uint64, bucketCount)
	var total uint64
	for index, count := range h.counts {
		total += count
		counts[(minBucketBound << index).Seconds()] = total
	}
	return counts
}
