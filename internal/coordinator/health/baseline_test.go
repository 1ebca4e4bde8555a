package health

import (
	"testing"
	"time"
)

func TestFastProbesOfTheOnlyPeerMakeNoEqualDiskSlow(t *testing.T) {
	usual := &Sample{Duration: time.Second, RunShare: 1, ProbeTime: 5 * time.Millisecond}
	fast := &Sample{Duration: time.Second, RunShare: 1, ProbeTime: 900 * time.Microsecond}
	var peer Baseline
	var tracker Tracker
	for range 8 {
		peer.AddSample(usual)
	}
	for index := range 6 {
		peer.AddSample(fast)
		if verdict := tracker.AddSample(usual, []*Sample{peer.GetReference()}); verdict != Healthy {
			t.Fatalf("the verdict after sample %d is %s, expected none", index, verdict)
		}
	}
}

func TestPeersPastSlownessDelaysAVerdictByHalfTheBaseline(t *testing.T) {
	slow := &Sample{Duration: time.Second, RunShare: 1, ProbeTime: 50 * time.Millisecond, CommitTime: 50 * time.Millisecond}
	fast := &Sample{Duration: time.Second, RunShare: 1, ProbeTime: time.Millisecond}
	var peer Baseline
	var tracker Tracker
	for range 100 {
		peer.AddSample(slow)
	}
	const expectedCount = 7 + 5 // The median changes with the eighth sample, and a verdict needs five.
	for sampleCount := 1; sampleCount <= expectedCount; sampleCount++ {
		peer.AddSample(fast)
		verdict := tracker.AddSample(slow, []*Sample{peer.GetReference()})
		if (verdict == DiskSlow) != (sampleCount == expectedCount) {
			t.Fatalf("verdict=%q after %d samples, expected the first after %d", verdict, sampleCount, expectedCount)
		}
	}
	if peer.AddSample(slow); peer.GetReference().ProbeTime != slow.ProbeTime {
		t.Errorf("reference=%+v, expected a slow probe to count at once", peer.GetReference())
	}
}
