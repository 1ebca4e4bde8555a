package flow

import "time"

// RegionBacklog describes the exposed writes that a node's links to one region have yet to deliver,
// sent or not. Those links share the region's bandwidth, which the budget assigns to these writes.
type RegionBacklog struct {
	// age is that of the oldest write, and standbyAge that of the oldest whose standby is in the region.
	age, standbyAge time.Duration
}

// AddGroup returns the backlog with a group whose standby or witness is in the region.
func (b RegionBacklog) AddGroup(lag time.Duration, isStandby bool) RegionBacklog {
	b.age = max(b.age, lag)
	if isStandby {
		b.standbyAge = max(b.standbyAge, lag)
	}
	return b
}

// GetStandbyAge returns the age of the oldest write whose standby is in the region, or 0.
func (b RegionBacklog) GetStandbyAge() time.Duration { return b.standbyAge }

// ShouldYield reports whether a link must pause for the region's older writes. unsentAge is that of
// the link's oldest exposed write that is not sent yet, or 0.
// The busiest link would otherwise get only an equal share for the largest backlog.
func (b RegionBacklog) ShouldYield(unsentAge time.Duration) bool {
	return b.age > max(StallTimeout, unsentAge+SilenceTimeout)
}

// ShouldDeferDuplicate reports whether the link to a witness must omit a group whose standby lacks
// a write of standbyLag. It must while its region is late with writes of about that age for its own
// standbys. If both regions become slow, each would otherwise have to receive the backlog of both.
// That region may become slow a moment later, so a timely link gives copies only half of its budget.
func (l *Link) ShouldDeferDuplicate(backlog RegionBacklog, standbyLag, now time.Duration) bool {
	isBusy := l.hasLateBatch(now) || l.GetInFlightBytes() >= MinWindowBytes+l.getAverageBudgetBytes()/2
	isLate := backlog.standbyAge > BudgetTime || backlog.standbyAge > 0 && isBusy
	return isLate && standbyLag < backlog.standbyAge+SilenceTimeout
}

// IsLate reports whether the oldest write has waited for longer than a saturated link explains.
func (b RegionBacklog) IsLate() bool { return SilenceTimeout < b.age }

// IsStalled reports whether a write for one of the region's standbys has the lag at which its group
// stops acknowledging.
func (b RegionBacklog) IsStalled() bool { return b.standbyAge > StallTimeout }
