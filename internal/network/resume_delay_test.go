package network

import (
	"testing"
	"time"
)

// The times are from the socket of an nbdcopy on Linux with BBR.
func TestResumeDelayCoversTheWaitAfterARetransmission(t *testing.T) {
	const silence, retransmissionTimeout, persistTimeout = 3200 * time.Millisecond, 3264 * time.Millisecond, 8700 * time.Millisecond
	if actual, expected := estimateResumeDelay(silence), retransmissionTimeout+persistTimeout; actual < expected {
		t.Errorf("silence=%s: the delay is %s, expected at least %s", silence, actual, expected)
	}
}
