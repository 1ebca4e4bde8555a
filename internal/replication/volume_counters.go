package replication

import (
	"fmt"
	"math/bits"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The bounds of OperationCounters.GetCumulativeCounts double from 128 µs to 4.2 s.
const minExportedBoundMicroseconds, maxExportedBoundMicroseconds = 1 << 7, 1 << 22

// RequestTotals sums a set of successful requests.
type RequestTotals struct {
	RequestCount, PayloadBytes uint64
	TotalLatency               time.Duration
}

// OperationCounters covers a volume's successful requests of one of OperationNames.
type OperationCounters struct {
	RequestTotals
	// latencyCounts is indexed by getLatencyBucketIndex.
	latencyCounts [latencyBucketCount]uint64
}

// VolumeCounters covers the requests that one owner has served for one volume and tenant.
type VolumeCounters struct {
	Operations [len(OperationNames)]OperationCounters
	// The delays of the volume's limits, and those of the loss window, summed over the requests.
	LimitThrottledTime, ReplicationThrottledTime time.Duration
}

// VolumeMetrics describes one volume that the node owns.
type VolumeMetrics struct {
	Name, Tenant string
	Lag          time.Duration
	// Counters is a copy. It is nil if the volume has had no request.
	Counters *VolumeCounters
}

type volumeUsage struct {
	counters VolumeCounters
	// seriesID is 0 until a controller first reads the counters.
	seriesID uint64
	// rankedTotals is the sum of counters.Operations at the start of the rankings' interval.
	rankedTotals RequestTotals
}

func (c *OperationCounters) addRequest(payloadBytes uint64, latency time.Duration) {
	c.RequestCount++
	c.PayloadBytes += payloadBytes
	c.TotalLatency += latency
	c.latencyCounts[getLatencyBucketIndex(latency)]++
}

// getBucketMinMicroseconds returns the lowest latency for which getLatencyBucketIndex gives index.
func getBucketMinMicroseconds(index int) uint64 {
	shift := max(index/4-1, 0)
	return uint64(index-4*shift) << shift
}

// GetCumulativeCounts maps each exported bound, in seconds, to the number of latencies below it.
func (c *OperationCounters) GetCumulativeCounts() map[float64]uint64 {
	counts := map[float64]uint64{}
	var total uint64
	for index, count := range c.latencyCounts {
		total += count
		bound := getBucketMinMicroseconds(index + 1)
		isInRange := bound >= minExportedBoundMicroseconds && bound <= maxExportedBoundMicroseconds
		if isInRange && bits.OnesCount64(bound) == 1 {
			counts[float64(bound)/1e6] = total
		}
	}
	return counts
}

func (c *OperationCounters) convertToMessage() *epochvolv1.OperationCounters {
	message := &epochvolv1.OperationCounters{PayloadBytes: c.PayloadBytes}
	for index, count := range c.latencyCounts {
		if count > 0 {
			message.Latencies = append(message.Latencies, &epochvolv1.LatencyBucket{
				MinMicroseconds: getBucketMinMicroseconds(index),
				MaxMicroseconds: getBucketMinMicroseconds(index + 1),
				RequestCount:    count,
			})
		}
	}
	return message
}

// finishRankingInterval returns the totals of the requests since its previous call.
func (u *volumeUsage) finishRankingInterval() RequestTotals {
	previous := u.rankedTotals
	u.rankedTotals = RequestTotals{}
	for index := range u.counters.Operations {
		operation := &u.counters.Operations[index]
		u.rankedTotals.RequestCount += operation.RequestCount
		u.rankedTotals.PayloadBytes += operation.PayloadBytes
		u.rankedTotals.TotalLatency += operation.TotalLatency
	}
	return RequestTotals{
		RequestCount: u.rankedTotals.RequestCount - previous.RequestCount,
		PayloadBytes: u.rankedTotals.PayloadBytes - previous.PayloadBytes,
		TotalLatency: u.rankedTotals.TotalLatency - previous.TotalLatency,
	}
}

// discardFormerTenantUsage keeps a tenant from seeing the requests of the group's previous tenant.
func (o *owner) discardFormerTenantUsage() {
	if tenant := o.group.metadata.Record.GetTenant(); tenant != o.usage.volumesTenant {
		o.usage.volumes, o.usage.volumesTenant = nil, tenant
	}
}

func (o *owner) getVolumeUsage(id store.VolumeID) *volumeUsage {
	o.discardFormerTenantUsage()
	return findOrCreateEntry(&o.usage.volumes, id)
}

// getReplicationDelay returns how long the reply to a write has waited since its commit, if the
// loss window has held the group's replies meanwhile. It returns 0 otherwise.
func (o *owner) getReplicationDelay(write *blockio.Request, now time.Duration) time.Duration {
	sequence := store.Sequence(write.Sequence)
	if o.lastThrottleTime < write.StartTime || sequence <= o.logStart || sequence > o.acknowledged {
		return 0
	}
	// The record of a resent write can be durable before the request arrives.
	durableTime := max(o.getEntry(sequence).times.durableTime, write.StartTime)
	if o.lastThrottleTime < durableTime {
		return 0
	}
	return now - durableTime
}

// sampleVolumeCounters serves wire.NodeRequest_VolumeCounters.
func (e *Engine) sampleVolumeCounters(request *wire.VolumeCountersRequest) *wire.NodeResponse {
	g, now := e.groups[store.GroupID(request.GroupId)], e.getTime()
	if g == nil || g.owner == nil || !g.owner.canServe(now) ||
		g.metadata.Record.FindVolumeByID(request.VolumeId) == nil || g.metadata.Record.Tenant != request.Tenant {
		return &wire.NodeResponse{Error: fmt.Sprintf("node %s does not serve the volume yet", e.options.NodeName)}
	}
	usage := g.owner.getVolumeUsage(store.VolumeID(request.VolumeId))
	if usage.seriesID == 0 {
		usage.seriesID = uint64(e.scheduler.GetWallTime().UnixNano())
	}
	counters := &usage.counters
	return &wire.NodeResponse{VolumeCounters: &epochvolv1.VolumeCounters{
		Node: e.options.NodeName, SeriesId: usage.seriesID, MonotonicNanoseconds: int64(now),
		Read:  counters.Operations[operationRead].convertToMessage(),
		Write: counters.Operations[operationWrite].convertToMessage(),
		Flush: counters.Operations[operationFlush].convertToMessage(),

		LimitThrottledNanoseconds:       int64(counters.LimitThrottledTime),
		ReplicationThrottledNanoseconds: int64(counters.ReplicationThrottledTime),
		LagNanoseconds:                  int64(g.owner.getLag(now)),
	}}
}

// ListVolumeMetrics describes every volume that the node owns.
func (e *Engine) ListVolumeMetrics() (volumes []VolumeMetrics) {
	now := e.getTime()
	for _, o := range e.owners {
		if o.isFenced {
			continue
		}
		o.discardFormerTenantUsage()
		record, lag := o.group.metadata.Record, o.getLag(now)
		for _, volume := range record.GetVolumes() {
			metrics := VolumeMetrics{Name: volume.Name, Tenant: record.Tenant, Lag: lag}
			if usage := o.usage.volumes[store.VolumeID(volume.Id)]; usage != nil {
				metrics.Counters = new(usage.counters)
			}
			volumes = append(volumes, metrics)
		}
	}
	return volumes
}
