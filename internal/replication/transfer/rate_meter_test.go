package transfer

import (
	"testing"
	"time"
)

func TestRateMeterMeasuresOnlyLongTransfers(t *testing.T) {
	const tickInterval = 100 * time.Millisecond
	var meter rateMeter
	var now time.Duration
	for _, phase := range []struct {
		name                    string
		duration                time.Duration
		busyTickCount           int // Of every 10 ticks.
		tickBytes, expectedRate uint64
	}{
		{"short transfers", 10 * time.Second, 2, 4096, 0},
		{"long transfer", 5 * time.Second, 10, 10e6, 100e6},
		{"slower link", 15 * time.Second, 10, 1e6, 10e6},
		{"pause", time.Second, 0, 0, 10e6},
		{"short transfers after a long one", 30 * time.Second, 2, 4096, 10e6},
		{"expiry", rateLifetime, 0, 0, 0},
		{"stalled link", 5 * time.Second, 10, 0, minMeasuredBytesPerSecond},
		{"pause after the stall", time.Second, 0, 0, minMeasuredBytesPerSecond},
		{"short transfers after the stall", time.Second, 1, 200e3, 1e6},
	} {
		for tick := range int(phase.duration / tickInterval) {
			isBusy := tick%10 < phase.busyTickCount
			if isBusy {
				meter.addBytes(int(phase.tickBytes))
			}
			now += tickInterval
			meter.advanceTime(now, isBusy)
		}
		if rate := meter.getBytesPerSecond(); rate < phase.expectedRate*9/10 || rate > phase.expectedRate*11/10 {
			t.Fatalf("%s: the rate is %d bytes/s, expected %d", phase.name, rate, phase.expectedRate)
		}
	}
}

func TestSustainedRateOmitsThePeakAfterALargeReply(t *testing.T) {
	const tickInterval, replyTickCount, bytesPerSecond = 100 * time.Millisecond, 40, 70_000
	var meter rateMeter
	for tick := 1; tick <= 20*replyTickCount; tick++ {
		if tick%replyTickCount == 0 {
			meter.addBytes(int(bytesPerSecond * replyTickCount * tickInterval / time.Second))
		}
		meter.advanceTime(time.Duration(tick)*tickInterval, true)
	}
	if rate := meter.getSustainedBytesPerSecond(); rate < bytesPerSecond || rate > bytesPerSecond*11/10 {
		t.Errorf("the sustained rate is %d bytes/s, expected about %d", rate, bytesPerSecond)
	}
}
