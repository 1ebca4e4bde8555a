package health

import "time"

// Probation is the time after a slow verdict in which a node gets no group back. A node that lacks
// CPU time or disk capacity measures as healthy while it has no load, so an immediate return would
// make it slow again. Its zero value has ended.
type Probation struct {
	endTime, duration time.Duration
}

// Extend is called while the node is slow. The probation then lasts for baseDuration, or for twice
// as long as the previous one if that ended within backoffResetTime.
func (p *Probation) Extend(now, baseDuration time.Duration) {
	switch {
	case p.IsActive(now):
	case p.duration > 0 && now < p.endTime+backoffResetTime:
		p.duration = min(2*p.duration, baseDuration<<maxBackoffCount)
	default:
		p.duration = baseDuration
	}
	p.endTime = now + p.duration
}

// IsActive reports whether the probation has begun and not ended.
func (p *Probation) IsActive(now time.Duration) bool { return now < p.endTime }
