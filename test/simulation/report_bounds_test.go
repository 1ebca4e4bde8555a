package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// checkReportBounds compares the claims that a report makes without the old owner with the model.
// t is the coordinator that committed the report, on whose wall clock its times are.
func (s *simulation) checkReportBounds(t *term, old *epochModel, followers []*wire.Follower) {
	report := old.report
	if !report.GetIsLossPossible() {
		return
	}
	getTrueTime := func(unixNanoseconds int64) time.Duration {
		return s.now - t.GetWallTime().Sub(time.Unix(0, unixNanoseconds))
	}
	if report.SurvivedBeforeUnixNanoseconds != 0 {
		survivedBefore := getTrueTime(report.SurvivedBeforeUnixNanoseconds)
		for _, lost := range old.listLostWrites() {
			s.countPath("lost write compared with the report's lower bound")
			if lost.acknowledgeTime < survivedBefore && !s.hasInvalidMemberOrControllerClock(old, lost.acknowledgeTime) {
				s.reportFailure("%s lost sequence %d, acknowledged at %s, and its report says that all before %s survived",
					old, lost.sequence, lost.acknowledgeTime, survivedBefore)
			}
		}
	}
	if report.AcknowledgedUntilUnixNanoseconds != 0 {
		s.countPath("acknowledgements compared with the report's upper bound")
		for e := old; e != nil && e.acknowledgedUntil == 0; e = e.previous {
			e.acknowledgedUntil = getTrueTime(report.AcknowledgedUntilUnixNanoseconds)
			s.checkLastAcknowledgement(e)
			if e.previous != nil && e.previous.isVoid() {
				break // That owner may never have been fenced, as its own report says.
			}
		}
	} else if !old.isVoid() {
		s.reportFailure("the report of %s has no bound for its last acknowledgement", old)
	}
	s.checkFlushClaims(old, followers, old.next.record.Volumes)
}

// checkLastAcknowledgement runs when the epoch's report is committed, and at each later acknowledgement.
func (s *simulation) checkLastAcknowledgement(e *epochModel) {
	if e.acknowledgedUntil != 0 && e.lastAcknowledgeTime > e.acknowledgedUntil && !s.hasInvalidMemberOrControllerClock(e, e.acknowledgedUntil) {
		s.reportFailure("%s acknowledged a write at %s, and a report says none after %s", e, e.lastAcknowledgeTime, e.acknowledgedUntil)
	}
}

// checkFlushClaims requires the claim for exactly the volumes whose flushes checkNewEpoch has checked.
// If a volume has been asynchronous, the claim is optional, and must be true. So it is if the process
// of a remote follower has confirmed nothing in the epoch, since its disk might have been restored.
func (s *simulation) checkFlushClaims(old *epochModel, followers []*wire.Follower, volumes []*wire.VolumeRecord) {
	hasUnprovenFollower := slices.ContainsFunc(followers, func(follower *wire.Follower) bool {
		confirming := old.followers[follower.Number].instance
		isCounted := follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED || follower.State == wire.FollowerState_FOLLOWER_STATE_REMOVING
		return isCounted && follower.Role != wire.Role_ROLE_MIRROR && (confirming == nil || confirming != confirming.node.instance) &&
			slices.Contains(old.unprovenStores, follower.Member.StoreId)
	})
	for _, volume := range volumes {
		isClaimed := slices.Contains(old.report.FlushPreservingVolumeIds, volume.Id)
		mode := old.group.modes[volume.Id]
		expected := volume.IsSynchronous && !old.isVoid() && mode.lastUnknownSequence <= old.report.Fork
		if mode.wasAsynchronous || hasUnprovenFollower {
			expected = expected && isClaimed && old.getFlushedSequence(volume.Id) <= old.report.Fork
		}
		if isClaimed != expected {
			s.reportFailure("the report of %s claims that volume %s lost no flushed write: %t, expected %t", old, volume.Name, isClaimed, expected)
		}
	}
}

// getFlushedSequence returns the highest sequence of e's log that a flush or a FUA write of the
// volume has covered, in e or in an earlier epoch.
func (e *epochModel) getFlushedSequence(volumeID uint32) uint64 {
	if e.previous == nil {
		return e.flushedSequences[volumeID]
	}
	inherited := min(e.previous.getFlushedSequence(volumeID), e.getFork())
	return max(e.flushedSequences[volumeID], inherited)
}

// hasOnlyContentChanged reports whether e ended at a lossless fork, and only the reference copy of
// lastRecord, or its loss, has begun a generation. Its report then bounds no lost write.
func (e *epochModel) hasOnlyContentChanged(lastRecord *wire.GroupRecord) bool {
	isUnproven := lastRecord.ReferenceCopy != nil
	if count := len(lastRecord.Reports); count > 0 && !isUnproven {
		last := lastRecord.Reports[count-1]
		isUnproven = last.CopyComparison == wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE && !last.IsLossPossible
	}
	// An operator's promotion can precede the recovery of a lost disk.
	isOwnerStoreLost := e.group.lostStoreIDs[lastRecord.Owner.StoreId]
	isPromotedAfterLoss := e.report.GetReason() == "promote" && isOwnerStoreLost
	// So can the failure of its region. A report with a bound is still compared with the writes.
	isRegionFailedAfterLoss := e.report.GetReason() == "region_loss" && isOwnerStoreLost &&
		e.report.AcknowledgedUntilUnixNanoseconds == 0
	replacesLostDisk := (e.report.GetReason() == "disk_loss" || isPromotedAfterLoss || isRegionFailedAfterLoss) &&
		e.report.CopyComparison == wire.CopyComparison_COPY_COMPARISON_PENDING
	return (isUnproven || replacesLostDisk) && e.report.GetIsLossPossible() && e.report.IsComplete
}
