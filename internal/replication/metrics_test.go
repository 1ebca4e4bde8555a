package replication

import (
	"testing"
	"time"
)

func TestHistogramCountsEachDurationFromItsBound(t *testing.T) {
	var histogram Histogram
	for _, duration := range []time.Duration{0, time.Millisecond, time.Millisecond + 1, time.Minute} {
		histogram.addDuration(duration)
	}
	counts := histogram.GetCumulativeCounts()
	if counts[0.0005] != 1 || counts[0.001] != 2 || counts[0.002] != 3 || counts[4.096] != 3 || histogram.Count != 4 {
		t.Errorf("counts=%v count=%d, expected 1, 2, 3 and 3 of 4 at 0.5, 1, 2 and 4,096 ms", counts, histogram.Count)
	}
}
