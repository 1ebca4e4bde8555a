package coordinator

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A standby that still works is replaced through a learner, which receives the log and a backfill while the standby stays
// counted and current. A failover during the copy therefore has no more to fetch than any other.

const spaceAdvice = "Add a node or free space"

// planReplacement moves a standby that is gone, or that the group is leaving, to another node of its region.
func (c *Coordinator) planReplacement(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	standby, learner := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY), edit.record.FindLearner(wire.Role_ROLE_STANDBY)
	if learner.GetAwaitedNode() != "" {
		return // planInterimEnd decides on it.
	}
	n, destination := c.findStore(standby.GetMember()), c.findStore(learner.GetMember())
	isGone := func(n *node) bool { return n == nil || c.isTimedOut(n, p.now) }
	needsReplacement := n == nil || c.needsStandbyRebuild(edit.record, n, p.now) || isLeaving(edit.record, n) ||
		learner != nil && (!status.IsStandbyComplete || isGone(n) || isReferenceCopy(edit.record, learner))
	switch {
	case learner == nil && n != nil && needsReplacement:
		owner := c.nodes[g.record.Owner.Node]
		canBeWitness := func(other *node) bool {
			return other.region != owner.region && other.region != n.region && !other.region.isFailed() && !other.record.IsDraining && !isGone(other)
		}
		destination = c.chooseCopyNode(g, n.region, p)
		if destination == nil && isGone(n) && !status.IsServing && !slices.ContainsFunc(c.nodeList, canBeWitness) {
			// Only a new standby can grant the owner a lease. Its node pauses the copy that does not fit.
			destination = p.chooseNode(owner, n.region, wire.Role_ROLE_STANDBY, g.record)
		}
		if destination == nil {
			return
		}
		if isGone(n) {
			edit.addFollower(destination, wire.Role_ROLE_STANDBY)
			edit.beginRemoval(standby)
		} else {
			edit.addLearner(destination, wire.Role_ROLE_STANDBY)
		}
	case learner == nil:
		if n.isUp(p.now) && n.status.IsFirstCopyPaused && status.MissingBytes > 0 {
			g.blockedReason = fmt.Sprintf("the copy to node %s waits, because that node needs its remaining space for writes. %s", n.record.Name, spaceAdvice)
		}
	case !needsReplacement || isGone(destination) || isLeaving(edit.record, destination) || destination.status.GetIsFirstCopyPaused(),
		!isStandbyRegion(edit.record, learner.Member.Region):
		edit.retireLearner()
	case status.IsLearnerReady || isGone(n) || n.status.GetIsFull() && !status.IsStandbyCurrent:
		if standby != nil {
			edit.beginRemoval(standby)
		}
		edit.editFollower(learner).State = wire.FollowerState_FOLLOWER_STATE_COUNTED
	}
}

// isStandbyRegion reports whether regionName is that of the counted standby.
// If record counts none, every region but the witness's is accepted.
func isStandbyRegion(record *wire.GroupRecord, regionName string) bool {
	if standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY); standby != nil {
		return standby.Member.Region == regionName
	}
	return record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetRegion() != regionName
}

// retireLearner takes one step, since the owner has never counted a learner. It may have been a standby before, so it keeps its data.
func (e *recordEdit) retireLearner() {
	if learner := e.record.FindLearner(wire.Role_ROLE_STANDBY); learner != nil {
		e.editFollower(learner).State = wire.FollowerState_FOLLOWER_STATE_RETIRED
	}
}

// chooseCopyNode returns the node of r that gets a new copy of g, and counts the choice.
// It returns nil until g is measured, and if no node is available. If the copy fits on none, it also sets g.blockedReason.
func (c *Coordinator) chooseCopyNode(g *group, r *region, p *placementBatch) *node {
	if c.getGroupLoad(g).MeasuredCount == 0 || !p.hasAvailableNode(r, g.record) {
		return nil
	}
	owner := c.nodes[g.record.Owner.Node]
	n := c.nodes[p.FindCopyNode(p.createRequest(owner, r, wire.Role_ROLE_STANDBY, g.record))]
	if n == nil {
		g.blockedReason = fmt.Sprintf("a new standby waits, because no available node of region %s has room for its %s within %d%% of the node's capacity. %s",
			r.name, humanize.IBytes(uint64(c.getGroupLoad(g).DataBytes)), capacity.CopyStartLimit, spaceAdvice)
		return nil
	}
	p.countChoice(owner, n, wire.Role_ROLE_STANDBY, g.record)
	return n
}

// planRoles moves the standby to the witness's region if a move leads there, if that is the chosen
// region, if the standby has been unusable for rebuild_delay, or if the witness still has the copy
// that it had before a move that is now abandoned.
// The old standby becomes the witness, and keeps its copy until the new one is complete.
func (c *Coordinator) planRoles(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	standby, witness := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY), edit.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	n := c.findStore(witness.GetMember())
	if !n.isUp(p.now) || !n.region.isActive() || n.status.IsFull {
		return
	}
	isOverdue := g.standbyFailTime != 0 && p.now-g.standbyFailTime >= c.options.Cluster.Timeouts.RebuildDelay &&
		!c.canRebuildStandbyInRegion(edit.record, p)
	isReverted := c.canRevertMove(g.record, status)
	isReturning := c.canReturnStandby(edit.record, status, witness, p)
	if !isOverdue && !isReverted && !isReturning && edit.record.TargetRegion != n.region.name {
		return
	}
	if status.IsWitnessComplete || c.getGroupLoad(g).MeasuredCount > 0 && p.CanStoreCopy(n.record.Name, g.record) {
		p.countChoice(c.nodes[g.record.Owner.Node], n, wire.Role_ROLE_STANDBY, g.record)
		edit.editFollower(witness).Role = wire.Role_ROLE_STANDBY
	} else if destination := c.chooseCopyNode(g, n.region, p); destination != nil {
		edit.beginRemoval(witness)
		edit.addFollower(destination, wire.Role_ROLE_STANDBY)
		n = destination
	} else {
		return
	}
	isOptional := isOverdue && status.Protection == wire.Protection_PROTECTION_DEGRADED && c.isAway(edit.record, standby, p)
	if isOptional {
		edit.record.FindFollower(n.record.Name).ReplacedNode = standby.Member.Node
	}
	if standby != nil {
		former := edit.editFollower(standby)
		former.Role, former.ReplacedNode = wire.Role_ROLE_WITNESS, ""
	}
	g.standbyFailTime = 0
}

// canRevertMove reports whether the standby, which may be suspended, is the destination of an abandoned move,
// and the witness still has its complete copy. status must describe record.
func (c *Coordinator) canRevertMove(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	if !status.IsWitnessComplete {
		return false
	}
	standby := c.findListedStandby(record)
	if standby == nil {
		return false
	}
	// The first plan after the failure clears target_region, even if the witness cannot take the role then.
	isFirstCopyInterrupted := record.IsStandbyUnproven && c.regions[standby.Region].isFailed()
	return isFirstCopyInterrupted || c.isMoveAbandoned(record) && record.TargetRegion == standby.Region
}
