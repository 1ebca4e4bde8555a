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
