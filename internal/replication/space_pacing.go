package replication

import "time"

// Garbage collection frees space in steps of up to a segment, and pauses for checkpoints. A store that
// takes writes until its limit would therefore stop all writers for tens of milliseconds at a time.

// pacingHorizon is the time in which writers would use the rest of the store's loan at their permitted
// rate. That rate thus settles at the collector's, and falls gradually while the collector pauses.
const pacingHorizon = 500 * time.Millisecond

// spacePacer limits the rate of writes while the store borrows space.
type spacePacer struct {
	// debtBytes is what the writers had taken beyond their rate at updateTime.
	debtBytes  float64
	updateTime time.Duration
}

// mustWait takes the result of Store.GetRemainingLoan. Writers may be one turn ahead of their rate.
func (p *spacePacer) mustWait(remainingBytes int64, now time.Duration) bool {
	elapsedFraction := float64(now-p.updateTime) / float64(pacingHorizon)
	p.debtBytes, p.updateTime = max(p.debtBytes-float64(max(remainingBytes, 0))*elapsedFraction, 0), now
	return p.debtBytes > spaceTurnBytes
}

// isSpaceThrottled reports whether the store or its pace stops writers.
func (e *Engine) isSpaceThrottled() bool {
	pacer := &e.spaceQueue.pacer
	remainingBytes, isBorrowing := e.store.GetRemainingLoan()
	if !isBorrowing {
		pacer.debtBytes = 0
	}
	return e.store.IsThrottled() || isBorrowing && pacer.mustWait(remainingBytes, e.getTime())
}
