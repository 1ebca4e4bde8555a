package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// If the owner's region or disk is lost before a returned standby is compared, or the operator ends the
// wait for its node, that standby takes over. A difference
// then does not show which copy is wrong, so the record names the former owner's copy as the
// reference, and no comparison discards a copy until the reference has matched or is the owner again.
//
// Keeping that copy depends on no role or region: replicaset.CanRemove refuses it, and its node frees
// none of its blocks. The reconciler gives it the role in which a copy of its region is compared.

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
// At fork 0 the new epoch inherits no block, so no copy can differ.
func (c *Coordinator) usesUncomparedCopy(r *recovery) bool {
	candidate := r.record.FindFollower(r.candidate.member.Node)
	if candidate == nil || r.choice.fork == 0 {
		return false
	}
	hasOwnCopy := c.rankRemoteCopy(r, r.candidate) > 0
	fetchesWholeCopy := candidate.GetBaseRole() == wire.Role_ROLE_WITNESS && !hasOwnCopy || r.candidate.getCompleteEnd() == 0
	return slices.ContainsFunc(r.record.Followers, func(follower *wire.Follower) bool {
		isUncompared := c.needsComparison(r.record, follower) || isReferenceCopy(r.record, follower)
		// markFetchingCandidates has listed a remote candidate that fetched from such a follower in an earlier attempt.
		isLostWithOwner := isRemote(candidate) && follower.Member.Region == r.record.Owner.Region &&
			findReplica(r.replicas, follower.Member) == nil && !isReferenceCopy(r.record, follower)
		return (follower == candidate || fetchesWholeCopy && !isLostWithOwner) && isUncompared
	})
}

// checkUncomparedCandidate makes a node's failure wait for that node. Its disk probably has the correct
// copy, and the candidate would serve one that may differ, under the same export name. An owner that has
// yet to match a reference proves nothing, and its replacement begins a generation.
func (c *Coordinator) checkUncomparedCandidate(r *recovery) error {
	if r.cause != causeNodeLoss || r.record.ReferenceCopy != nil || !c.usesUncomparedCopy(r) {
		return nil
	}
	return c.advisePromotion(r, fmt.Sprintf("recovery waits for node %s, since the copy on node %s has not been compared "+
		"with it. If it cannot return, `%s` serves that copy", r.record.Owner.Node, r.candidate.member.Node, promoteCommand))
}

// markFetchingCandidates lists as unverified each remote candidate that is about to fetch its older
// blocks from an uncompared copy, and ends that attempt. After the fetch, a later attempt or another
// controller could not tell those blocks from the candidate's own.
func (c *Coordinator) markFetchingCandidates(task *eventloop.Task, recoveries []*recovery) {
	var transactions []quorum.Transaction
	for _, r := range listPending(recoveries) {
		if r.isPreview || !r.needsFetch() || !c.fetchesUncomparedCopy(r) {
			continue
		}
		next := proto.CloneOf(r.record)
		next.UnverifiedNodes = append(next.UnverifiedNodes, r.candidate.member.Node)
		slices.Sort(next.UnverifiedNodes)
		transactions = append(transactions, createGroupPut(next))
		r.err = errConflict
	}
	if len(transactions) > 0 {
		c.commitTransactions(task, transactions...)
	}
}

// fetchesUncomparedCopy is false for a candidate that the record already lists as unverified.
func (c *Coordinator) fetchesUncomparedCopy(r *recovery) bool {
	if r.cause == causeMove && r.choice.intactOwner != nil {
		return false // A move starts only to a complete standby, which fetches only the log's tail.
	}
	candidate := r.record.FindFollower(r.candidate.member.Node)
	if candidate == nil || !isRemote(candidate) || isUnverified(r.record, candidate) || !c.usesUncomparedCopy(r) {
		return false
	}
	return slices.ContainsFunc(r.record.Followers, func(source *wire.Follower) bool {
		isSource := source != candidate && findReplica(r.replicas, source.Member) != nil
		return isSource && (isReferenceCopy(r.record, source) || c.needsComparison(r.record, source))
	})
}

// noteReferenceCopy updates the reference in next, which begins the epoch of the candidate of r.
func (c *Coordinator) noteReferenceCopy(r *recovery, next *wire.GroupRecord) {
	if hasUnprovenGeneration(r.record) && !r.report.IsLossPossible {
		r.report.CopyComparison = wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE
		beginGeneration(next, r.report, causeCopyUncompared)
	}
	if next.ReferenceCopy == nil {
		if !c.usesUncomparedCopy(r) {
			return
		}
		next.ReferenceCopy = r.record.Owner
	}
	c.reportUncomparedOwner(r, next)
	if proto.Equal(next.Owner, r.record.Owner) {
		return
	}
	if proto.Equal(next.Owner, next.ReferenceCopy) {
		clearReferenceCopy(next, wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE)
	}
	// Any follower may have been filled from an owner whose blocks differ from the new one's.
	var names []string
	for _, follower := range next.Followers {
		if storesReplica(follower) && (!isReferenceCopy(next, follower) || isUnverified(next, follower)) {
			names = append(names, follower.Member.Node)
		}
	}
	next.UnverifiedNodes = slices.Sorted(slices.Values(names))
}

// clearReferenceCopy removes the reference of record, and gives result to the reports that await it.
func clearReferenceCopy(record *wire.GroupRecord, result wire.CopyComparison) {
	record.ReferenceCopy, record.HasCopyMismatch = nil, false
	settlePendingReports(record, result)
}

// findReferenceCopy returns the follower with the reference, or nil.
func findReferenceCopy(record *wire.GroupRecord) *wire.Follower {
	return record.FindFollower(record.ReferenceCopy.GetNode())
}

// isReferenceCopy accepts a nil follower.
func isReferenceCopy(record *wire.GroupRecord, follower *wire.Follower) bool {
	return follower != nil && follower.Member.Node == record.ReferenceCopy.GetNode()
}

// selectsReferenceMirror reports whether r is the operator's choice of a reference that is the mirror.
func (r *recovery) selectsReferenceMirror() bool {
	return r.isForced && isReferenceCopy(r.record, r.localCopy)
}

// selectsReferenceStandby reports whether r is the operator's choice of a reference that is the standby.
// A full witness would otherwise be preferred, although it may have been filled from the uncompared owner.
func (r *recovery) selectsReferenceStandby() bool {
	return r.isForced && isReferenceCopy(r.record, r.record.FindCountedFollower(wire.Role_ROLE_STANDBY))
}

// describeReferenceWait returns why a move to standby waits until the reference has replaced it, or "".
// The move would prefer standby, although that may have been filled from the uncompared owner.
func (c *Coordinator) describeReferenceWait(record *wire.GroupRecord, standby *node) string {
	n := c.findStore(record.ReferenceCopy)
	if n == nil || n == standby || n.region != standby.region {
		return ""
	}
	return fmt.Sprintf("the move waits for node %s, which may have the only correct copy. "+
		"Start that node if it is down. `epochvol node drain %[1]s --force` abandons its copy", n.record.Name)
}

// dropLostReferenceCopy removes a reference whose store is lost.
func (c *Coordinator) dropLostReferenceCopy(edit *recordEdit) {
	record := edit.record
	if record.ReferenceCopy == nil {
		return
	}
	if findReferenceCopy(record) == nil || c.getStoreState(record.ReferenceCopy) == replicaset.StoreLost {
		clearReferenceCopy(edit.editRecord(), wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE)
	}
}

// listReferenceGroups returns the groups whose reference is on n.
func (c *Coordinator) listReferenceGroups(n *node) (groups []*group) {
	for _, g := range n.groups {
		if c.findStore(g.record.ReferenceCopy) == n {
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.record.Id, b.record.Id) })
	return groups
}

// describeReferenceDrainWait returns why a drain cannot remove the reference of record.
func describeReferenceDrainWait(record *wire.GroupRecord) string {
	return fmt.Sprintf("node %s may have the only correct copy of volume %s, whose owner has not matched it. "+
		"Start that node if it is down. `epochvol node drain %[1]s --force` abandons its copy, "+
		"and can change the volume's export name",
		record.ReferenceCopy.Node, record.Volumes[0].Name)
}

// abandonReferenceCopies returns the transactions that let a drain of n discard its references.
// It fails if n has one and isForced is false.
func (c *Coordinator) abandonReferenceCopies(n *node, isForced bool) (transactions []quorum.Transaction, err error) {
	for _, g := range c.listReferenceGroups(n) {
		if !isForced {
			return nil, createError(connect.CodeFailedPrecondition, "%s", describeReferenceDrainWait(g.record))
		}
		next := proto.CloneOf(g.record)
		// Until the drain has replaced the copy, a failover can still promote it.
		if !isUnverified(next, findReferenceCopy(next)) {
			next.UnverifiedNodes = append(next.UnverifiedNodes, n.record.Name)
			slices.Sort(next.UnverifiedNodes)
		}
		clearReferenceCopy(next, wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE)
		transactions = append(transactions, createGroupPut(next))
	}
	return transactions, nil
}

// comparisonScope has the record's epoch and version at the start of a comparison,
// and the copies that it included.
type comparisonScope struct {
	epoch, version                    uint64
	hasStandby, hasMirror, hasWitness bool
	// isReferenceIdentical means that the reference has matched, so another follower is the wrong one.
	isReferenceIdentical bool
}

func (g *group) hasUnresolvedMismatch() bool {
	return g.record.ReferenceCopy != nil && g.mismatch.version == g.record.Version
}

// hasFailedComparison reports whether follower, which may be nil, is still unverified after
// a comparison that included it and found a mismatch.
func (g *group) hasFailedComparison(follower *wire.Follower) bool {
	if !g.hasUnresolvedMismatch() || !isUnverified(g.record, follower) || follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED {
		return false
	}
	if follower.Role == wire.Role_ROLE_MIRROR {
		return g.mismatch.hasMirror
	}
	return g.mismatch.hasStandby
}

func describeMismatch(record *wire.GroupRecord, follower *wire.Follower) string {
	return fmt.Sprintf("the copy on node %s differs from the owner's, and either may be the correct one. "+
		"`epochvol volume verify %s` shows the differences", follower.Member.Node, record.Volumes[0].Name)
}

// wouldRepeatMismatch reports whether another comparison would include no copy that the last one omitted.
func (g *group) wouldRepeatMismatch() bool {
	addsStandby := !g.mismatch.hasStandby && g.status.GetIsStandbyComplete() && g.status.IsStandbyCurrent
	addsMirror := !g.mismatch.hasMirror && isMirrorComparisonDue(g.status, g.record)
	addsWitness := !g.mismatch.hasWitness && g.status.GetIsWitnessComplete() && g.status.IsWitnessCurrent
	return g.hasUnresolvedMismatch() && !addsStandby && !addsMirror && !addsWitness
}

func (c *Coordinator) describeUnresolvedMismatches(response *epochvolv1.GetStatusResponse) {
	for _, g := range c.listGroups() {
		if record := g.record; record.HasCopyMismatch || g.hasUnresolvedMismatch() {
			response.Warnings = append(response.Warnings, fmt.Sprintf(
				"the copies of volume %s differ, and all are kept: node %s took over from node %s before its copy was compared. "+
					"`epochvol volume verify %[1]s` shows the differences",
				record.Volumes[0].Name, record.Owner.Node, record.ReferenceCopy.Node))
		}
	}
}
