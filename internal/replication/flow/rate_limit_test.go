package flow

import (
	"testing"
	"time"
)

// At one request per second, the burst equals the cost of one request.
func TestLateTimerLosesNoTokens(t *testing.T) {
	const timerDelay = 250 * time.Millisecond
	var limit RateLimit
	limit.SetRates(0, 1, 0)
	for index, step := range []struct{ now, expectedDelay time.Duration }{
		{0, 0},
		{0, time.Second},
		{time.Second + timerDelay, 0},
		{time.Second + timerDelay, time.Second - timerDelay},
	} {
		if delay := limit.AdmitRequest(step.now, 0); delay != step.expectedDelay {
			t.Fatalf("index=%d now=%s: delay=%s, expected %s", index, step.now, delay, step.expectedDelay)
		}
	}
}
