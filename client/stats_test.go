package client

import (
	"math"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestVolumeStatsDescribeOnlyTheInterval(t *testing.T) {
	createSample := func(seconds int64, fastCount, slowCount uint64) *epochvolv1.VolumeCounters {
		return &epochvolv1.VolumeCounters{
			Node: "east-1", SeriesId: 7, MonotonicNanoseconds: seconds * 1e9, LagNanoseconds: seconds * 1e6,
			LimitThrottledNanoseconds: seconds * 5e8, ReplicationThrottledNanoseconds: seconds * 25e7,
			Write: &epochvolv1.OperationCounters{
				PayloadBytes: 4096 * (fastCount + slowCount),
				Latencies: []*epochvolv1.LatencyBucket{
					{MinMicroseconds: 1024, MaxMicroseconds: 1280, RequestCount: fastCount},
					{MinMicroseconds: 8192, MaxMicroseconds: 10240, RequestCount: slowCount},
				},
			},
		}
	}
	first, second := createSample(10, 5, 9000), createSample(12, 5+196, 9000+4)
	stats, isValid := ComputeVolumeStats(first, second)
	if !isValid || stats.Read.P50Seconds != nil {
		t.Fatalf("stats=%+v isValid=%t, expected valid stats without a read latency", stats, isValid)
	}
	for name, values := range map[string][2]float64{
		"IOPS":              {stats.Write.RequestsPerSecond, 100},
		"bandwidth":         {stats.Write.BytesPerSecond, 409600},
		"p50":               {*stats.Write.P50Seconds, (1024 + 256*100/196.0) / 1e6},
		"p99":               {*stats.Write.P99Seconds, 9216 / 1e6},
		"limit delay":       {stats.LimitThrottledSeconds, 1},
		"replication delay": {stats.ReplicationThrottledSeconds, 0.5},
		"lag":               {stats.LagSeconds, 0.012},
	} {
		if math.Abs(values[0]-values[1]) > 1e-9 {
			t.Errorf("%s is %g, expected %g", name, values[0], values[1])
		}
	}
	if _, isValid := ComputeVolumeStats(second, first); isValid {
		t.Error("samples in the wrong order are valid")
	}
	second.SeriesId++
	if _, isValid := ComputeVolumeStats(first, second); isValid {
		t.Error("samples of two series are valid")
	}
}
