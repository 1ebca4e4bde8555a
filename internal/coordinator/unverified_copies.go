package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A region waits only for its standbys. Its other replicas cannot be compared until they follow the
// log again, so the record lists them. Each is compared once it is a complete standby or mirror, and
// until then no planned move leads to it, and no mirror is promoted.

// markUnverifiedCopies updates the list in a record that changes anyway. That happens before the region
// becomes active: either its standby is verified, or a follower's role changes.
func (c *Coordinator) markUnverifiedCopies(edit *recordEdit) {
	if !edit.isChanged {
		return
	}
	var names []string
	for _, follower := range edit.record.Followers {
		if c.needsComparison(edit.record, follower) {
			names = append(names, follower.Member.Node)
		}
	}
	edit.record.UnverifiedNodes = slices.Sorted(slices.Values(names))
}

// needsComparison is isUnverified, also for a follower that record does not list yet.
func (c *Coordinator) needsComparison(record *wire.GroupRecord, follower *wire.Follower) bool {
	wasAbsent := !c.regions[follower.Member.Region].isActive() && storesReplica(follower) &&
		!isVerificationValid(record.VerifiedStandby, c.describeVerification(follower))
	return wasAbsent || isUnverified(record, follower)
}

// awaitsComparison accepts a nil follower.
func awaitsComparison(record *wire.GroupRecord, follower *wire.Follower) bool {
	return isUnverified(record, follower) || isReferenceCopy(record, follower)
}

// isMoveAwaitingComparison reports whether no planned move may lead to the follower on node yet.
// After a mismatch, a reference that was never in a failed region is taken for the correct copy.
func isMoveAwaitingComparison(record *wire.GroupRecord, node string) bool {
	follower := record.FindFollower(node)
	return isUnverified(record, follower) || isReferenceCopy(record, follower) && !record.HasCopyMismatch
}

// isUnverified accepts a nil follower.
func isUnverified(record *wire.GroupRecord, follower *wire.Follower) bool {
	return follower != nil && slices.Contains(record.UnverifiedNodes, follower.Member.Node)
}

// hasUnverifiedCopy reports whether a comparison is due although no region waits for it.
// An earlier release may have compared only the standby's changes.
func hasUnverifiedCopy(status *wire.GroupStatus, record *wire.GroupRecord) bool {
	return record.VerifiedStandby.GetIsPartial() || awaitsComparison(record, record.FindCountedFollower(wire.Role_ROLE_STANDBY)) ||
		isMirrorComparisonDue(status, record)
}

// isMirrorComparisonDue does not depend on the standby, since a handover waits for that comparison.
func isMirrorComparisonDue(status *wire.GroupStatus, record *wire.GroupRecord) bool {
	return awaitsComparison(record, record.FindCountedFollower(wire.Role_ROLE_MIRROR)) && status.GetIsMirrorComplete()
}

// clearUnverifiedCopy removes follower, which may be nil, from the list if verification still describes it.
func (c *Coordinator) clearUnverifiedCopy(edit *recordEdit, follower *wire.Follower, verification *wire.VerifiedStandby) {
	if awaitsComparison(edit.record, follower) && isVerificationValid(verification, c.describeVerification(follower)) {
		record := edit.editRecord()
		if isReferenceCopy(record, follower) {
			clearReferenceCopy(record, wire.CopyComparison_COPY_COMPARISON_MATCHED)
		}
		record.UnverifiedNodes = slices.DeleteFunc(record.UnverifiedNodes, func(name string) bool { return name == follower.Member.Node })
	}
}

// clearUnverifiedWitness is clearUnverifiedCopy for the full witness. Until its region is active, markReturningWitnessCopy
// would list it again in every plan, so only the match of a reference copy is stored.
func (c *Coordinator) clearUnverifiedWitness(edit *recordEdit, verification *wire.VerifiedStandby) {
	witness := edit.record.FindFullWitness()
	if witness != nil && (c.regions[witness.Member.Region].isActive() || isReferenceCopy(edit.record, witness)) {
		c.clearUnverifiedCopy(edit, witness, verification)
	}
}

// isCopyIdentical reports whether the compared copy on node matches the owner's, snapshots included.
func isCopyIdentical(result *wire.GroupResult, node string) bool {
	return !slices.ContainsFunc(result.Differences, func(difference *wire.CopyDifference) bool { return difference.Node == node })
}
