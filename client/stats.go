package client

import (
	"context"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// VolumeStats describes a volume's successful requests during one interval.
type VolumeStats struct {
	Node            string         `json:"node"`
	IntervalSeconds float64        `json:"interval_seconds"`
	Read            OperationStats `json:"read"`
	Write           OperationStats `json:"write"`
	Flush           OperationStats `json:"flush"`
	// The delays of the volume's limits, and those of the loss window, summed over the requests.
	LimitThrottledSeconds       float64 `json:"limit_throttled_seconds"`
	ReplicationThrottledSeconds float64 `json:"replication_throttled_seconds"`
	// LagSeconds is the lag at the end of the interval.
	LagSeconds float64 `json:"lag_seconds"`
}

// OperationStats describes the requests of one kind.
type OperationStats struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	// The percentiles of the latency are nil if the interval has no request.
	P50Seconds *float64 `json:"p50_seconds"`
	P99Seconds *float64 `json:"p99_seconds"`
}

// GetVolumeCounters returns a sample for ComputeVolumeStats. A tenant may call it for its volumes.
func (c *Client) GetVolumeCounters(
	ctx context.Context, request *epochvolv1.GetVolumeCountersRequest,
) (*epochvolv1.VolumeCounters, error) {
	return callHedged(ctx, c, adminService.GetVolumeCounters, request)
}

// ComputeVolumeStats describes the interval between two samples of one volume.
// It returns false if the counters have restarted in between, or if second is not the later sample.
func ComputeVolumeStats(first, second *epochvolv1.VolumeCounters) (stats VolumeStats, isValid bool) {
	seconds := time.Duration(second.GetMonotonicNanoseconds() - first.GetMonotonicNanoseconds()).Seconds()
	if first.GetNode() != second.GetNode() || first.GetSeriesId() != second.GetSeriesId() || seconds <= 0 {
		return VolumeStats{}, false
	}
	limitDelay := second.GetLimitThrottledNanoseconds() - first.GetLimitThrottledNanoseconds()
	replicationDelay := second.GetReplicationThrottledNanoseconds() - first.GetReplicationThrottledNanoseconds()
	return VolumeStats{
		Node: second.GetNode(), IntervalSeconds: seconds,
		Read:  computeOperationStats(first.GetRead(), second.GetRead(), seconds),
		Write: computeOperationStats(first.GetWrite(), second.GetWrite(), seconds),
		Flush: computeOperationStats(first.GetFlush(), second.GetFlush(), seconds),

		LimitThrottledSeconds:       time.Duration(limitDelay).Seconds(),
		ReplicationThrottledSeconds: time.Duration(replicationDelay).Seconds(),
		LagSeconds:                  time.Duration(second.GetLagNanoseconds()).Seconds(),
	}, true
}

func computeOperationStats(first, second *epochvolv1.OperationCounters, seconds float64) OperationStats {
	firstCounts := map[uint64]uint64{}
	for _, bucket := range first.GetLatencies() {
		firstCounts[bucket.MinMicroseconds] = bucket.RequestCount
	}
	var buckets []*epochvolv1.LatencyBucket
	var requestCount uint64
	for _, bucket := range second.GetLatencies() {
		if count := bucket.RequestCount - firstCounts[bucket.MinMicroseconds]; count > 0 {
			requestCount += count
			buckets = append(buckets, &epochvolv1.LatencyBucket{
				MinMicroseconds: bucket.MinMicroseconds, MaxMicroseconds: bucket.MaxMicroseconds, RequestCount: count,
			})
		}
	}
	return OperationStats{
		RequestsPerSecond: float64(requestCount) / seconds,
		BytesPerSecond:    float64(second.GetPayloadBytes()-first.GetPayloadBytes()) / seconds,
		P50Seconds:        estimateLatencySeconds(buckets, 0.50*float64(requestCount)),
		P99Seconds:        estimateLatencySeconds(buckets, 0.99*float64(requestCount)),
	}
}

// estimateLatencySeconds interpolates the latency below which rank requests lie.
// It returns nil if buckets is empty.
func estimateLatencySeconds(buckets []*epochvolv1.LatencyBucket, rank float64) *float64 {
	for _, bucket := range buckets {
		count := float64(bucket.RequestCount)
		if rank <= count {
			width := float64(bucket.MaxMicroseconds - bucket.MinMicroseconds)
			return new((float64(bucket.MinMicroseconds) + width*rank/count) / 1e6)
		}
		rank -= count
	}
	return nil
}
