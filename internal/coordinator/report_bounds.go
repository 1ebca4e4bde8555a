package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// addLossBounds adds to the report what the survivors prove without the old owner.
func (c *Coordinator) addLossBounds(r *recovery) {
	report := r.report
	keepsConfirmedWrites := len(report.VoidGuarantees) == 0 && (r.choice.isLossless || !r.choice.isEndUnproven)
	// An owner's bound covers only its own epoch, so the inherited writes must all survive too.
	keepsInheritedWrites := report.Fork >= r.record.GetFork()
	for _, replica := range r.replicas {
		clock, times := c.findClock(replica), replica.Times
		if clock == nil || times.ConfirmedBeforeNanoseconds == nil {
			continue
		}
		if report.IsLossPossible && keepsConfirmedWrites && keepsInheritedWrites {
			earliest, _ := clock.convertTime(*times.ConfirmedBeforeNanoseconds)
			report.SurvivedBeforeUnixNanoseconds = max(report.SurvivedBeforeUnixNanoseconds, earliest)
		}
	}
	report.LastHolderContactUnixNanoseconds = c.findLastHolderContact(r)
	report.ClockCorrectionNanoseconds = c.findClockCorrection(r)
	report.AcknowledgedUntilUnixNanoseconds = c.findLastAcknowledgementBound(r)
	for _, volume := range r.record.Volumes {
		if volume.AreFlushesWithin(report.Fork) && keepsConfirmedWrites {
			report.FlushPreservingVolumeIds = append(report.FlushPreservingVolumeIds, volume.Id)
		}
	}
}

// findClockCorrection returns the controller's wall clock minus the old owner's, or nil if that is unknown.
func (c *Coordinator) findClockCorrection(r *recovery) (correction *int64) {
	var lastGrantTime int64
	for _, replica := range r.replicas {
		clock, times := c.findClock(replica), replica.Times
		if clock == nil || times.ConfirmedBeforeNanoseconds == nil {
			continue
		}
		// The owner read its clock after the grant, so that a corrected time is early rather than late.
		if grantTime, _ := clock.convertTime(times.GrantNanoseconds); grantTime > lastGrantTime {
			lastGrantTime, correction = grantTime, new(grantTime-times.OwnerUnixNanoseconds)
		}
	}
	return correction
}

// findLastAcknowledgementBound returns when the last lease of the old owner had expired, or 0 if that is unknown.
func (c *Coordinator) findLastAcknowledgementBound(r *recovery) int64 {
	if r.isPreview || r.choice.isLossless || len(r.choice.unsealedNodes) > 0 {
		return 0
	}
	// Earlier owners and earlier followers' leases ended before the present members were committed.
	bound, sealedTime := r.group.membershipUnixNanoseconds, r.report.SealedUnixNanoseconds
	for _, follower := range r.record.Followers {
		if !isRemote(follower) {
			continue
		}
		replica := findReplica(r.listSealedReplicas(), follower.Member)
		clock := c.findClock(replica)
		if clock == nil {
			return sealedTime // The seal step has waited for every lease.
		}
		_, latest := clock.convertTime(replica.Times.GetLeaseExpiryNanoseconds())
		bound = max(bound, latest)
	}
	return min(bound, sealedTime)
}

// hasSameMembers reports whether two records have the same epoch and followers. previous may be nil.
func hasSameMembers(previous, next *wire.GroupRecord) bool {
	isSame := func(a, b *wire.Follower) bool { return a.Number == b.Number && a.State == b.State }
	return previous.GetEpoch() == next.Epoch && slices.EqualFunc(previous.GetFollowers(), next.Followers, isSame)
}

// findClock returns the clock of the process that answered a seal, or nil if it has no sample.
func (c *Coordinator) findClock(replica *sealedReplica) *nodeClock {
	n := c.nodes[replica.member.Node]
	if n == nil || replica.Times == nil || n.clock.processID != replica.Times.ProcessId {
		return nil
	}
	return &n.clock
}

// correctOwnerTime converts a time of the old owner's wall clock to the controller's. 0 means unknown.
func correctOwnerTime(report *wire.FailoverReport, unixNanoseconds int64) int64 {
	if unixNanoseconds == 0 || report.ClockCorrectionNanoseconds == nil {
		return 0
	}
	return unixNanoseconds + *report.ClockCorrectionNanoseconds
}
