package health

import "time"

const (
	// The first shortProbationCount probations of a series are firstProbation and secondProbation.
	// A verdict within shortRelapseTime of their end continues the series.
	shortProbationCount = 2
	firstProbation      = 5 * time.Second
	secondProbation     = time.Minute
	shortRelapseTime    = 2 * time.Minute
	// The later ones double up to maxProbationBackoffCount times.
	maxProbationBackoffCount = 6
)

// Probation is the time after a slow verdict in which a node gets no group back. A node that lacks
// CPU time or disk capacity measures as healthy while it has no load, and so does one whose stall
// has ended. Only the groups' return tells them apart, so the first probation is short. Its zero
// value has ended.
type Probation struct {
	endTime time.Duration
	// relapseCount is the number of preceding probations in the present series.
	relapseCount int
	// A verdict before relapseEndTime continues the series.
	relapseEndTime time.Duration
}

// Extend is called while the node is slow. longDuration is that of the first probation that is not short.
func (p *Probation) Extend(now, longDuration time.Duration) {
	switch {
	case p.IsActive(now):
	case now < p.relapseEndTime:
		p.relapseCount = min(p.relapseCount+1, shortProbationCount+maxProbationBackoffCount)
	default:
		p.relapseCount = 0
	}
	if p.relapseCount < shortProbationCount {
		durations := [shortProbationCount]time.Duration{firstProbation, secondProbation}
		p.endTime = now + min(durations[p.relapseCount], longDuration)
		p.relapseEndTime = p.endTime + shortRelapseTime
	} else {
		p.endTime = now + longDuration<<(p.relapseCount-shortProbationCount)
		p.relapseEndTime = p.endTime + backoffResetTime
	}
}

// End ends an active probation early. A later verdict still counts as a relapse.
func (p *Probation) End(now time.Duration) { p.endTime = min(p.endTime, now) }

// IsActive reports whether the probation has begun and not ended.
func (p *Probation) IsActive(now time.Duration) bool { return now < p.endTime }
