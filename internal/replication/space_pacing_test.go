package replication

import (
	"testing"
	"time"
)

// A collector frees 16 MiB every 100 ms, and pauses once for 300 ms. The writers have unlimited data.
func TestPacedWritersFollowTheCollectorWithoutStalls(t *testing.T) {
	const stepBytes, stepInterval, duration = 16 << 20, 100 * time.Millisecond, 10 * time.Second
	const pauseTime, pauseDuration = 6 * time.Second, 300 * time.Millisecond
	var pacer spacePacer
	var lastWriteTime, maxStall time.Duration
	remainingBytes := int64(384 << 20)
	for now := time.Duration(0); now < duration; now += spaceRetryInterval {
		if now%stepInterval == 0 && (now < pauseTime || now >= pauseTime+pauseDuration) {
			remainingBytes += stepBytes
		}
		for remainingBytes >= 0 && !pacer.mustWait(remainingBytes, now) {
			pacer.debtBytes += spaceTurnBytes
			remainingBytes -= spaceTurnBytes
			maxStall, lastWriteTime = max(maxStall, now-lastWriteTime), now
		}
	}
	if maxStall > 10*time.Millisecond {
		t.Errorf("the writers stalled for %v", maxStall)
	}
	if settledBytes := int64(stepBytes * pacingHorizon / stepInterval); remainingBytes > settledBytes {
		t.Errorf("remainingBytes=%d, expected the writers to use all but %d", remainingBytes, settledBytes)
	}
}
