package replication

import "testing"

func TestHealthSampleCountsReadDepthInDiskOperations(t *testing.T) {
	const earlierDiskReadCount = 5000
	for name, test := range map[string]struct {
		readCount, diskReadCount uint64
		expectedDepth            float64
	}{
		"contiguous blocks": {100, 100, 2.5},
		"fragmented blocks": {100, 450, 11.25},
		"holes":             {100, 10, 2.5},
		"no read has ended": {0, 4, 10},
		"hung disk":         {0, 0, 2.5},
	} {
		e := &Engine{}
		e.health.window = healthWindow{
			start: healthCounters{diskReadCount: earlierDiskReadCount}, tickCount: 10, readDepthSum: 25, readCount: test.readCount,
		}
		sample := e.createHealthSample(healthCounters{diskReadCount: earlierDiskReadCount + test.diskReadCount})
		if sample.ReadDepth != test.expectedDepth {
			t.Errorf("%s: ReadDepth=%g, expected %g", name, sample.ReadDepth, test.expectedDepth)
		}
	}
}
