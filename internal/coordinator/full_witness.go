package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// With remote_copies 2, the witness becomes a full witness once its node has room. A failover must
// seal it, so a silent one is replaced as soon as any witness. Its replacement takes only the tail
// until rebuild_delay has passed, and gives the role back if the copy returns before that.
// journal/remote-copies.md gives the reasons.

// witnessEvictionInterval lets a full node free one witness's copy before it gives up the next.
const witnessEvictionInterval = 3 * time.Second

// limitsGrowthToWitness reports whether owner, which may be nil, refuses the new blocks that a synchronous
// group's witness has no room for. 77829a80 relies on the eviction of that copy, and reports no copies.
func limitsGrowthToWitness(owner *node) bool {
	return owner == nil || owner.report.copies != nil ||
		!slices.ContainsFunc(owner.report.statuses, (*wire.GroupStatus).GetIsServing) // It may not have reported yet.
}

// recordWitnessEviction starts witnessEvictionInterval if next takes the copy from the witness of previous.
func (c *Coordinator) recordWitnessEviction(previous, next *wire.GroupRecord, now time.Duration) {
	witness := next.FindFollower(previous.FindFullWitness().GetMember().GetNode())
	if n := c.findStore(witness.GetMember()); n != nil && witness.GetLoadRole() == wire.Role_ROLE_WITNESS {
		n.nextWitnessEvictionTime = now + witnessEvictionInterval
	}
}

// hasCompleteWitness reports whether a full witness has the whole group and receives the log.
// status may be nil, or describe an earlier version of record.
func (c *Coordinator) hasCompleteWitness(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	witness := record.FindFullWitness()
	return status.GetIsWitnessComplete() && status.IsWitnessCurrent &&
		status.FullWitnessNumber == witness.GetNumber() && c.findStore(witness.GetMember()) != nil
}

// hasAllRemoteCopies reports whether a group that its owner reports as protected also has the second
// remote copy that its record requires.
func (c *Coordinator) hasAllRemoteCopies(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	return !record.NeedsWitnessCopy() ||
		status.IsStandbyComplete && c.hasCompleteWitness(record, status) && !c.needsComparison(record, record.FindFullWitness())
}

// isWitnessComparisonDue waits for the witness's region, since a change of its state voids the result.
func (c *Coordinator) isWitnessComparisonDue(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	witness := record.FindFullWitness()
	return isUnverified(record, witness) && c.hasCompleteWitness(record, status) && c.regions[witness.Member.Region].isActive()
}

// markReturningWitnessCopy makes markUnverifiedCopies list a witness's copy in a failed region, which
// can become active without any other change of the record.
func (c *Coordinator) markReturningWitnessCopy(edit *recordEdit) {
	for _, follower := range edit.record.Followers {
		if follower.IsFullWitness && !isUnverified(edit.record, follower) && c.needsComparison(edit.record, follower) {
			edit.editRecord()
		}
	}
}
