package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// With remote_copies 2, the witness becomes a full witness once its node has room. A failover must
// seal it, so a silent one is replaced as soon as any witness. Its replacement takes only the tail
// until rebuild_delay has passed, and gives the role back if the copy returns before that.
// journal/remote-copies.md gives the reasons.

// witnessEvictionInterval lets a full node free one witness's copy before it gives up the next.
const witnessEvictionInterval = 3 * time.Second

// hasCompleteWitness reports whether a full witness has the whole group and receives the log.
// status may be nil, or describe an earlier version of record.
func (c *Coordinator) hasCompleteWitness(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	witness := record.FindFullWitness()
	return status.GetIsWitnessComplete() && status.IsWitnessCurrent &&
		status.FullWitnessNumber == witness.GetNumber() && c.findStore(witness.GetMember()) != nil
}

// holdsRemoteCopy reports whether follower, which may be nil, was to hold a permanent full copy as a
// standby or a witness.
func holdsRemoteCopy(follower *wire.Follower) bool {
	return follower != nil && follower.GetLoadRole() == wire.Role_ROLE_STANDBY &&
		follower.AwaitedNode == "" && follower.ReplacedNode == ""
}

// carryWitnessCopy makes is_full_witness follow the roles in the successor of previous. A store that
// becomes the witness keeps its copy, which its owner would otherwise release.
func carryWitnessCopy(previous *wire.GroupRecord, edit *recordEdit) {
	for _, follower := range edit.record.Followers {
		isFull := false
		if edit.record.NeedsWitnessCopy() && follower.Role == wire.Role_ROLE_WITNESS {
			entry := previous.FindFollower(follower.Member.Node)
			isFull = holdsRemoteCopy(entry) && entry.Member.StoreId == follower.Member.StoreId
		}
		if isFull != follower.IsFullWitness {
			edit.editFollower(follower).IsFullWitness = isFull
		}
	}
}

// planWitnessCopy starts the witness's copy, or evicts it from a full node.
// It follows every step that names a witness.
func (c *Coordinator) planWitnessCopy(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	carryWitnessCopy(g.record, edit)
	witness := edit.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	n := c.findStore(witness.GetMember())
	if !edit.record.NeedsWitnessCopy() || !n.isUp(p.now) {
		return
	}
	isStandbyReady := status.IsStandbyComplete && status.IsStandbyCurrent
	switch {
	case !witness.IsFullWitness:
		c.startWitnessCopy(g, status, edit, p)
	case n.status.IsFull && isStandbyReady && !edit.isChanged:
		if p.now >= n.nextWitnessEvictionTime {
			n.nextWitnessEvictionTime = p.now + witnessEvictionInterval
			edit.editFollower(witness).IsFullWitness = false
		}
	case n.status.IsFirstCopyPaused && !status.IsWitnessComplete && g.blockedReason == "":
		g.blockedReason = fmt.Sprintf("the second remote copy waits, because node %s needs its remaining space for writes. %s",
			n.record.Name, spaceAdvice)
	}
}

// startWitnessCopy names a full witness in the region of the counted one, which is up and has no copy.
func (c *Coordinator) startWitnessCopy(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	witness := edit.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	n, owner := c.findStore(witness.Member), c.nodes[g.record.Owner.Node]
	former := c.findFormerWitnessCopy(edit.record, n.region)
	formerNode := c.findStore(former.GetMember())
	// The owner needs the standby's lease and confirmations while the witness changes.
	canChangeWitness := status.IsServing && status.IsStandbyCurrent
	var destination *node
	switch {
	case canChangeWitness && formerNode != nil && canReuseCopy(edit.record, formerNode, p):
		if former.State == wire.FollowerState_FOLLOWER_STATE_RETIRED {
			destination = formerNode
		}
	case c.isWitnessCopyAwaited(formerNode, status, p.now), c.getGroupLoad(g).MeasuredCount == 0:
	case !isLeaving(edit.record, n) && p.CanStoreCopy(n.record.Name, edit.record):
		destination = n
	case canChangeWitness:
		destination = c.nodes[p.FindCopyNode(p.createRequest(owner, n.region, wire.Role_ROLE_STANDBY, edit.record))]
		if destination == nil && g.blockedReason == "" {
			g.blockedReason = fmt.Sprintf("the second remote copy waits, because no available node of region %s "+
				"has room for its %s within %d%% of the node's capacity. %s, or set --remote-copies 1",
				n.region.name, humanize.IBytes(uint64(c.getGroupLoad(g).DataBytes)), capacity.CopyStartLimit, spaceAdvice)
		}
	}
	if destination == nil || isLeaving(edit.record, destination) {
		return
	}
	p.countChoice(owner, destination, wire.Role_ROLE_STANDBY, edit.record)
	if destination != n {
		edit.beginRemoval(witness)
		edit.addFollower(destination, wire.Role_ROLE_WITNESS)
	}
	edit.editRecord().FindCountedFollower(wire.Role_ROLE_WITNESS).IsFullWitness = true
}

// startFirstWitnessCopy makes the witness in the first record of a group a full one, if its node has room.
func (p *placementBatch) startFirstWitnessCopy(record *wire.GroupRecord, owner *node) {
	witness := record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	if witness != nil && record.NeedsWitnessCopy() && p.CanStoreCopy(witness.Member.Node, record) {
		witness.IsFullWitness = true
		p.countChoice(owner, p.coordinator.nodes[witness.Member.Node], wire.Role_ROLE_STANDBY, record)
	}
}

// findFormerWitnessCopy returns the last named uncounted copy in r that the group is not leaving, or nil.
func (c *Coordinator) findFormerWitnessCopy(record *wire.GroupRecord, r *region) *wire.Follower {
	for _, follower := range slices.Backward(record.Followers) {
		n := c.findStore(follower.Member)
		isUncounted := follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED
		if isUncounted && holdsRemoteCopy(follower) && n != nil && n.region == r && !isLeaving(record, n) {
			return follower
		}
	}
	return nil
}

// isWitnessCopyAwaited reports whether the group waits for the absent copy on n, which may be nil.
func (c *Coordinator) isWitnessCopyAwaited(n *node, status *wire.GroupStatus, now time.Duration) bool {
	return n != nil && !n.isUp(now) && !status.HasRemoteHole &&
		c.getDowntime(n, now) < c.options.Cluster.Timeouts.RebuildDelay
}

// isKeptForWitnessCopy reports whether the retired follower stays in record, because it holds a copy
// in the witness's region, and the witness has none yet.
func (c *Coordinator) isKeptForWitnessCopy(record *wire.GroupRecord, status *wire.GroupStatus, follower *wire.Follower) bool {
	if !record.NeedsWitnessCopy() || !holdsRemoteCopy(follower) || c.hasCompleteWitness(record, status) {
		return false
	}
	n, region := c.findStore(follower.Member), follower.Member.Region
	isInWitnessRegion := region != record.Owner.Region && region != c.findListedStandby(record).GetRegion()
	return isInWitnessRegion && n != nil && !n.status.GetIsFull()
}

// isStandbyBlockingFailover reports whether the standby on n is down, and a failover to the witness
// would need nothing from it but its seal.
func (c *Coordinator) isStandbyBlockingFailover(
	record *wire.GroupRecord, status *wire.GroupStatus, n *node, now time.Duration,
) bool {
	return c.hasCompleteWitness(record, status) && !n.isUp(now) && c.getDowntime(n, now) >= witnessTimeout &&
		!c.needsStandbyRebuild(record, n, now)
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
