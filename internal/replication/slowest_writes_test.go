package replication

import (
	"testing"
	"time"
)

func TestOnlySlowestPercentOfWritesIsSummed(t *testing.T) {
	const unit = time.Millisecond
	var writes slowestWrites
	for index := range 1000 {
		times, now := writeTimes{0, 0, 0, unit}, unit
		if index%50 == 0 {
			times, now = writeTimes{0, unit, 3 * unit, 6 * unit}, 10*unit
		}
		writes.addWrite(&times, now)
	}
	writes.finishInterval(2 * slowestWritesInterval)
	writes.finishInterval(4 * slowestWritesInterval)
	expected := StageTotals{10, [...]time.Duration{10 * unit, 20 * unit, 30 * unit, 40 * unit}}
	if writes.totals != expected {
		t.Fatalf("totals are %v, expected %v", writes.totals, expected)
	}
}

func TestLatencyBucketsAreOrdered(t *testing.T) {
	previousIndex := 0
	for latency := time.Microsecond; latency < time.Hour; latency += latency / 16 {
		index := getLatencyBucketIndex(latency)
		if index < previousIndex || index > previousIndex+1 || index >= latencyBucketCount {
			t.Fatalf("latency=%s has index=%d after index=%d", latency, index, previousIndex)
		}
		previousIndex = index
	}
}
