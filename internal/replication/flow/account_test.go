package flow

import (
	"math"
	"testing"
	"time"
)

// The follower confirms the first batch of each write alone, and the rest a millisecond later.
func TestRateOfLargeWritesCountsEachOfTheirConfirmations(t *testing.T) {
	const largeBytes = 1 << 20
	m := newLinkModel(&Region{}, 0)
	for range 30 {
		m.RecordBatch(batchBytes, m.now)
		m.RecordBatch(largeBytes-batchBytes, m.now)
		m.now += m.path.RoundTrip
		m.RecordConfirmation(m.GetConfirmedBytes()+batchBytes, m.path, m.now)
		m.now += time.Millisecond
		m.RecordConfirmation(m.GetSentBytes(), m.path, m.now)
	}
	expectedRate := float64(m.GetConfirmedBytes()) / m.now.Seconds()
	if math.Abs(m.region.bytesPerSecond/expectedRate-1) > 0.02 {
		t.Errorf("rate=%g, expected %g", m.region.bytesPerSecond, expectedRate)
	}
	m.ReplaceShare(Share{}, Share{ExposedBytes: largeBytes, UnsentBytes: largeBytes})
	if !m.CanAcknowledge(Write{UnsentBytes: largeBytes, GroupBytes: 2 * largeBytes}, m.now) {
		t.Error("a second large write waits for the first, expected an acknowledgement")
	}
}

func TestBudgetFollowsALoadFromIdleWithinASecondAndAHalf(t *testing.T) {
	for _, rate := range []float64{12e6, 34e6} {
		var a account
		for now := batchInterval; now <= 1500*time.Millisecond; now += batchInterval {
			a.addRateSample(rate, now)
			if budgetBytes := a.getLoadBudgetBytes(); float64(budgetBytes) > rate*BudgetTime.Seconds() {
				t.Fatalf("rate=%g budgetBytes=%d at %s, expected at most BudgetTime of the rate", rate, budgetBytes, now)
			}
		}
		finalBytes := rate*BudgetTime.Seconds() - MinBudgetBytes/5
		if budgetBytes := a.getLoadBudgetBytes(); float64(budgetBytes) < 0.75*finalBytes {
			t.Errorf("rate=%g budgetBytes=%d, expected 75%% of %g", rate, budgetBytes, finalBytes)
		}
	}
}
