package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestLatencyIsWithinItsReportedBucket(t *testing.T) {
	for microseconds := uint64(0); microseconds < 100e6; microseconds += 1 + microseconds/50 {
		var counters OperationCounters
		latency := time.Duration(microseconds) * time.Microsecond
		counters.addRequest(0, latency)
		bucket := counters.convertToMessage().Latencies[0]
		if microseconds < bucket.MinMicroseconds || microseconds >= bucket.MaxMicroseconds {
			t.Fatalf("a latency of %s is in bucket %v", latency, bucket)
		}
		for bound, count := range counters.GetCumulativeCounts() {
			if (count == 1) != (float64(microseconds)/1e6 < bound) {
				t.Fatalf("a latency of %s has count %d below %g s", latency, count, bound)
			}
		}
	}
}

func createCountingOwner() (*owner, *blockio.Request) {
	metadata := &wire.ReplicaMetadata{Record: &wire.GroupRecord{Tenant: "acme"}}
	request := &blockio.Request{Command: blockio.CommandWrite, Length: 512, OnComplete: func(*blockio.Request) {}}
	return &owner{engine: &Engine{}, group: &group{metadata: metadata}}, request
}

func TestVolumeCountersOutlastRankingsAndRestartWithTheTenant(t *testing.T) {
	o, request := createCountingOwner()
	for range 2 {
		o.completeRequest(request, time.Millisecond)
		if actual := o.getVolumeUsage(0).finishRankingInterval(); actual != (RequestTotals{1, 512, time.Millisecond}) {
			t.Errorf("the interval has %+v, expected one request", actual)
		}
	}
	if count := o.getVolumeUsage(0).counters.Operations[operationWrite].RequestCount; count != 2 {
		t.Errorf("the volume has %d writes, expected 2", count)
	}
	o.group.metadata.Record.Tenant = "globex"
	if *o.getVolumeUsage(0) != (volumeUsage{}) {
		t.Error("the new tenant sees the requests of the previous one")
	}
}

func BenchmarkCompleteRequest(b *testing.B) {
	o, request := createCountingOwner()
	for index := 0; b.Loop(); index++ {
		o.completeRequest(request, time.Duration(index%4096)*time.Microsecond)
	}
}
