package replication

import "time"

// What only the witness holds must be fetched before a promotion, so that backlog is recovery time.
// This file limits it. It has no engine, peer or clock. journal/relay.md explains the values.

const (
	// At targetBacklogTime the writers get exactly the relay's rate: more below it, and less above.
	targetBacklogTime = 10 * time.Second
	// These bound the writers' rate, as multiples of the relay's. The lower bound lets writers
	// continue behind a large backlog. The upper one limits what they add between two updates.
	minRelayRateFactor = 0.25
	maxRelayRateFactor = 16
	// A writer may use at once what its rate permits in backlogBurstTime.
	backlogBurstTime = 500 * time.Millisecond
)

// computeWriteRate returns the bytes per second that all writers together may add to a backlog.
func computeWriteRate(backlogBytes, relayBytesPerSecond uint64) float64 {
	relayRate := float64(relayBytesPerSecond)
	factor := 2*targetBacklogTime.Seconds()*relayRate/float64(max(backlogBytes, 1)) - 1
	return relayRate * min(max(factor, minRelayRateFactor), maxRelayRateFactor)
}

// tokenBucket limits a rate. Its balance may become negative, so a write of any size passes.
type tokenBucket struct {
	bytesPerSecond, balanceBytes float64
	refillTime                   time.Duration
}

func (b *tokenBucket) refillBalance(now time.Duration) {
	b.balanceBytes += b.bytesPerSecond * (now - b.refillTime).Seconds()
	b.balanceBytes = min(b.balanceBytes, b.bytesPerSecond*backlogBurstTime.Seconds())
	b.refillTime = now
}

func (b *tokenBucket) setRate(bytesPerSecond float64, now time.Duration) {
	b.refillBalance(now)
	b.bytesPerSecond = bytesPerSecond
}

// backlogThrottle limits one group. The group always gets an equal share of the rate, so a light
// group does not wait for heavy ones. It also gets what the other groups leave unused.
type backlogThrottle struct {
	// shared belongs to the node's groups that have the same witness and the same standby.
	shared     *tokenBucket
	equalShare tokenBucket
}

// setRate gives groupCount groups bytesPerSecond together.
func (t *backlogThrottle) setRate(bytesPerSecond float64, groupCount int, now time.Duration) {
	t.shared.setRate(bytesPerSecond, now)
	t.equalShare.setRate(bytesPerSecond/float64(groupCount), now)
}

// takeBytes reports whether the group may add byteCount bytes to the backlog, and charges them if so.
func (t *backlogThrottle) takeBytes(byteCount int, now time.Duration) bool {
	t.shared.refillBalance(now)
	t.equalShare.refillBalance(now)
	switch {
	case t.equalShare.balanceBytes >= 0:
		t.equalShare.balanceBytes -= float64(byteCount)
	case t.shared.balanceBytes < 0:
		return false
	}
	t.shared.balanceBytes -= float64(byteCount)
	return true
}
