package coordinator

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

// If the owner fails before a returned standby is compared, that standby takes over. A difference
// then does not show which copy is wrong, so the record names the former owner's copy as the
// reference, and no comparison discards a copy until the reference has matched or is the owner again.

// planUncomparedCandidate returns the record that lists a completed candidate as unverified, or nil.
// The candidate's region waits for that record, which outlasts the region's state and an election.
func (c *Coordinator) planUncomparedCandidate(g *group) *wire.GroupRecord {
	if !c.hasUnlistedCandidate(g) {
		return nil
	}
	edit := recordEdit{record: g.record}
	edit.editRecord()
	c.markUnverifiedCopies(&edit)
	return edit.record
}

func (c *Coordinator) hasUnlistedCandidate(g *group) bool {
	candidate := g.record.FindFollower(g.completedCandidate.GetNode())
	return candidate != nil && c.needsComparison(g.record, candidate) && !isUnverified(g.record, candidate)
}

// usesUncomparedCopy reports whether the older blocks of the candidate may be those of an uncompared copy.
func (c *Coordinator) usesUncomparedCopy(r *recovery) bool {
	candidate := r.record.FindFollower(r.candidate.member.Node)
	if candidate == nil {
		return false
	}
	fetchesWholeCopy := candidate.Role == wire.Role_ROLE_WITNESS || r.candidate.getCompleteEnd() == 0
	return slices.ContainsFunc(r.record.Followers, func(follower *wire.Follower) bool {
		return (follower == candidate || fetchesWholeCopy) && c.needsComparison(r.record, follower)
	})
}

// noteReferenceCopy updates the reference in next, which begins the epoch of the candidate of r.
func (c *Coordinator) noteReferenceCopy(r *recovery, next *wire.GroupRecord) {
	// The former mirror, which has replaced an absent reference as the standby, has the reference's blocks.
	entersReferenceRegion := next.Owner.Region == next.ReferenceCopy.GetRegion() && next.Owner.Region != r.record.Owner.Region
	// A standby that has matched the uncompared owner does not. The reference can still be compared after the group's return.
	keepsReference := next.ReturnRegion != "" && !c.usesUncomparedCopy(r)
	switch {
	case proto.Equal(next.ReferenceCopy, next.Owner), entersReferenceRegion && !keepsReference:
		// Any follower may have been filled from the uncompared owner.
		next.ReferenceCopy, next.UnverifiedNodes = nil, nil
		for _, follower := range next.Followers {
			if storesReplica(follower) {
				next.UnverifiedNodes = append(next.UnverifiedNodes, follower.Member.Node)
			}
		}
		slices.Sort(next.UnverifiedNodes)
	case next.ReferenceCopy == nil && c.usesUncomparedCopy(r):
		next.ReferenceCopy = r.record.Owner
	}
}

// findReferenceCopy returns the follower with the reference, or nil.
func findReferenceCopy(record *wire.GroupRecord) *wire.Follower {
	return record.FindFollower(record.ReferenceCopy.GetNode())
}

// isReferenceCopy accepts a nil follower.
func isReferenceCopy(record *wire.GroupRecord, follower *wire.Follower) bool {
	return follower != nil && follower.Member.Node == record.ReferenceCopy.GetNode()
}

// isAwaitedReference reports whether n has the reference, and can become the standby again.
func isAwaitedReference(record *wire.GroupRecord, n *node) bool {
	return n.record.Name == record.ReferenceCopy.GetNode() && !isLeaving(record, n) &&
		n.region.name != record.Owner.Region && isStandbyRegion(record, n.region.name)
}

// isRetainedReference is isAwaitedReference, also while the group has yet to return from the region of n.
func isRetainedReference(record *wire.GroupRecord, n *node) bool {
	isDisplaced := record.ReturnRegion != "" && n.region.name == record.Owner.Region
	return isAwaitedReference(record, n) || isDisplaced && n.record.Name == record.ReferenceCopy.GetNode() && !isLeaving(record, n)
}

// describeReferenceWait returns why a move to standby waits until the reference has replaced it, or "".
// The move would give up the reference, although standby may have been filled from the uncompared owner.
func (c *Coordinator) describeReferenceWait(record *wire.GroupRecord, standby *node) string {
	n := c.findStore(record.ReferenceCopy)
	if n == nil || n == standby || !isAwaitedReference(record, n) {
		return ""
	}
	return fmt.Sprintf("the move waits for node %s, which may have the only correct copy. "+
		"Start that node if it is down, or drain it to give up its copy", n.record.Name)
}

// planReferenceReturn makes a retired reference a learner, since only a counted follower is compared.
func (c *Coordinator) planReferenceReturn(edit *recordEdit, p *placementBatch) {
	const role = wire.Role_ROLE_STANDBY
	if edit.record.ReferenceCopy == nil || edit.record.FindLearner(role) != nil {
		return
	}
	n := c.findRetiredCopy(edit.record, func(n *node) bool {
		return isAwaitedReference(edit.record, n) && canReuseCopy(edit.record, n, p)
	})
	if n != nil {
		edit.addLearner(n, role)
	}
}

// dropLostReferenceCopy removes a reference that no longer exists, since nothing can match it.
func (c *Coordinator) dropLostReferenceCopy(edit *recordEdit) {
	if edit.record.ReferenceCopy == nil {
		return
	}
	follower := findReferenceCopy(edit.record)
	// A former standby keeps its copy as a witness, until planOptionalCopy has decided.
	isReplaced := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetReplacedNode() == edit.record.ReferenceCopy.Node
	hasCopy := follower != nil && (follower.Role != wire.Role_ROLE_WITNESS || isReplaced) && storesReplica(follower)
	if !hasCopy || c.findStore(edit.record.ReferenceCopy) == nil {
		edit.editRecord().ReferenceCopy = nil
	}
}

// hasUnresolvedMismatch reports whether another comparison would only repeat the last one.
func (g *group) hasUnresolvedMismatch() bool {
	return g.record.ReferenceCopy != nil && g.mismatchVersion == g.record.Version
}

func (c *Coordinator) describeUnresolvedMismatches(response *epochvolv1.GetStatusResponse) {
	for _, g := range c.listGroups() {
		if record := g.record; g.hasUnresolvedMismatch() {
			response.Warnings = append(response.Warnings, fmt.Sprintf(
				"the copies of volume %s differ, and all are kept: node %s took over from node %s before its copy was compared. "+
					"`epochvol volume verify %[1]s` shows the differences",
				record.Volumes[0].Name, record.Owner.Node, record.ReferenceCopy.Node))
		}
	}
}
