package flow

import (
	"testing"
	"time"
)

// sendWhilePermitted returns the link's bytes in flight once it takes no further batch.
func sendWhilePermitted(l *Link, path Path, now time.Duration) uint64 {
	for l.CanSend(path, now) && l.CanSendUnacknowledged(now) {
		l.RecordBatch(16<<10, now)
	}
	return l.GetInFlightBytes()
}

func TestStarvedLinkExceedsItsWindowOnlyWithinTheBudget(t *testing.T) {
	const batchBytes, now = 16 << 10, time.Minute
	path := Path{RoundTrip: 40 * time.Millisecond}
	for name, test := range map[string]struct {
		holdTime                           time.Duration
		peerBacklogBytes                   uint64
		minInFlightBytes, maxInFlightBytes uint64
	}{
		"timely follower":  {0, 0, MinWindowBytes, MinWindowBytes},
		"nothing exposed":  {time.Second, 0, maxShortLogBytes, MinWindowBytes + maxShortLogBytes},
		"exposed for peer": {time.Second, 1 << 20, MinBudgetBytes - 1<<20, MinBudgetBytes - 1<<20 + batchBytes},
	} {
		l, peer, region := NewLink(), NewLink(), &Region{}
		l.SetRegion(region)
		peer.SetRegion(region)
		peer.ReplaceShare(Share{}, Share{ExposedBytes: test.peerBacklogBytes, UnsentBytes: test.peerBacklogBytes})
		l.RecordHoldTime(test.holdTime)
		l.RecordStarvation(now)
		if actual := sendWhilePermitted(l, path, now); actual < test.minInFlightBytes || actual > test.maxInFlightBytes {
			t.Errorf("%s: inFlightBytes=%d, expected %d to %d", name, actual, test.minInFlightBytes, test.maxInFlightBytes)
		}
	}
}

func TestStarvedLinkWithATimelyFollowerKeepsItsWindow(t *testing.T) {
	const now = time.Minute
	l := NewLink()
	l.updateStarvedWindow(MinWindowBytes, QueueTime, QueueTime)
	l.RecordStarvation(now)
	if actual := sendWhilePermitted(l, Path{RoundTrip: 40 * time.Millisecond}, now); actual != MinWindowBytes {
		t.Errorf("inFlightBytes=%d, expected %d", actual, MinWindowBytes)
	}
}
