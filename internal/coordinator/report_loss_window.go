package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// findLastHolderContact returns when the unconfirmed writes could last have left, or 0 if that is unknown.
// A crashed owner's mirror and its restarted node send them too, so that can be long after the owner's failure.
func (c *Coordinator) findLastHolderContact(r *recovery) int64 {
	region := c.regions[r.record.Owner.Region]
	if region == nil || r.report.LastContactUnixNanoseconds == 0 {
		return 0
	}
	var contactTime time.Duration
	mirror := r.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember()
	for _, n := range region.nodes {
		// A restarted node sends no heartbeat before its registration, so only the loss of its region bounds it.
		if r.cause == causeRegionLoss || n.record.Name == mirror.GetNode() || n == c.findStore(r.record.Owner) {
			contactTime = max(contactTime, n.remoteContactTime)
		}
	}
	if contactTime == 0 {
		return r.report.LastContactUnixNanoseconds
	}
	return max(r.report.LastContactUnixNanoseconds, c.getUnixNanoseconds()-int64(c.getTime()-contactTime))
}

// mayExceedLossWindow is false only if the report proves that no lost write was acknowledged more than
// the loss window before the last contact with a node that could send it. It is nil if a time is unknown.
func mayExceedLossWindow(report *wire.FailoverReport, isComplete bool) *bool {
	failureTime := max(report.LastContactUnixNanoseconds, report.LastHolderContactUnixNanoseconds)
	switch {
	case !report.IsLossPossible, isComplete && report.LostWriteCount == 0:
		return new(false)
	case report.SurvivedBeforeUnixNanoseconds == 0:
		return nil
	case time.Duration(failureTime-report.SurvivedBeforeUnixNanoseconds) > flow.LossWindow:
		return new(true)
	case report.LastHolderContactUnixNanoseconds == 0:
		return nil
	}
	return new(false)
}
