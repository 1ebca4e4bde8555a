package flow

import (
	"testing"
	"time"
)

// getDelay returns 0 for every fourth index, and otherwise maxDelay.
func getDelay(index int, maxDelay time.Duration) time.Duration {
	return time.Duration(min(index%4, 1)) * maxDelay
}

func TestLimitGrowsOnlyWithDelaysThatBandwidthDoesNotExplain(t *testing.T) {
	const baseBytes = 2 << 20
	for name, test := range map[string]struct {
		bytesPerSecond       float64
		maxDelay             time.Duration
		minFactor, maxFactor float64
	}{
		"fast resource":           {bytesPerSecond: 1e9, minFactor: 1, maxFactor: 1.01},
		"slow resource":           {bytesPerSecond: 50e6, minFactor: 1, maxFactor: 1.01},
		"short delays":            {bytesPerSecond: 1e9, maxDelay: time.Millisecond, minFactor: 1.1, maxFactor: 1.4},
		"long delays":             {bytesPerSecond: 1e9, maxDelay: 40 * time.Millisecond, minFactor: 3, maxFactor: 4},
		"delays of a stalled one": {bytesPerSecond: 1e9, maxDelay: 300 * time.Millisecond, minFactor: 1, maxFactor: 1},
	} {
		var rate ServiceRate
		var now time.Duration
		for index := range 1000 {
			byteCount := rate.ScaleLimit(baseBytes)
			duration := time.Duration(float64(byteCount) / test.bytesPerSecond * float64(time.Second))
			duration += getDelay(index, test.maxDelay)
			now += duration
			rate.RecordSample(byteCount, duration, now)
		}
		if factor := float64(rate.ScaleLimit(baseBytes)) / baseBytes; factor < test.minFactor || factor > test.maxFactor {
			t.Errorf("%s: factor=%.2f, expected %.2f to %.2f", name, factor, test.minFactor, test.maxFactor)
		}
	}
}
