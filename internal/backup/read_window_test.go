package backup

import (
	"testing"
	"time"
)

func TestReadWindowFollowsThePathAndNotTheQueue(t *testing.T) {
	var window readWindow
	expectReadCount := func(description string, expected int64) {
		t.Helper()
		if actual := maxWindowBytes / window.getReadWeight(readBlockCount*blockBytes); actual != expected {
			t.Errorf("%s: %d reads fit, expected %d", description, actual, expected)
		}
	}
	recordLatencies := func(latency time.Duration, count int) {
		for range count {
			window.recordLatency(latency)
		}
	}
	recordLatencies(10*time.Second, 4)
	expectReadCount("after the wait for a connection", 32)
	recordLatencies(time.Millisecond, 1)
	recordLatencies(50*time.Millisecond, 1000)
	expectReadCount("at a busy owner", 36)
	window.clearSamples()
	recordLatencies(80*time.Millisecond, minLatencySampleCount)
	expectReadCount("in another region", 256)
}
