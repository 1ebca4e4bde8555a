package coordinator

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// Planned work within a region is a handover to the mirror. This file decides which groups need
// one, moves.go paces them, and promotion.go performs them.

// A new owner serves once another region has its tail, so the lag adds to the pause.
// A handover that nobody waits for starts only below maxOptionalHandoverLag.
const maxOptionalHandoverLag = 250 * time.Millisecond

// findHandover returns the handover that g needs and that can start now, or nil.
func (c *Coordinator) findHandover(g *group, now time.Duration) *move {
	record, mirror := g.record, c.findHandoverTarget(g, now)
	lag := time.Duration(g.status.GetLagNanoseconds())
	if !mirror.isHealthy(now) || lag >= maxMoveLag {
		return nil
	}
	owner := c.nodes[record.Owner.Node]
	isSuccessor := needsSuccessor(record, owner) && record.FindFollower(mirror.record.Name).IsSuccessor
	isLowRisk := lag < maxOptionalHandoverLag && (c.isStable(mirror, now) || mirror.isBackFromPlannedRestart())
	isPreferred := record.PreferredOwner == mirror.record.Name && (isLowRisk || now < owner.health.overloadEndTime)
	var purpose movePurpose
	switch {
	case owner.isStopping():
		purpose = purposeShutdown
	case isLeaving(record, mirror):
		return nil
	case isSuccessor && owner.record.IsDraining:
		purpose = purposeDrain
	case isSuccessor && owner.isSlow():
		purpose = movePurpose(causeSlowOwner)
	case isSuccessor:
		purpose = purposeSpace
	case isPreferred && record.IsPreferredForLoad:
		purpose = purposeHotNode
	case isPreferred:
		purpose = purposeNodeReturn
	default:
		return nil
	}
	return &move{destination: mirror, cause: causeHandover, purpose: purpose}
}

// needsSuccessor reports whether the group must leave owner. A recorded move to another
// region does not replace the handover, since that move can wait without limit.
func needsSuccessor(record *wire.GroupRecord, owner *node) bool {
	return isLeaving(record, owner) || owner.isSlow()
}

// planSuccessor gives a group that is leaving its owner a mirror with a full copy on a node with
// room, whatever its local_copies. If that is not its present mirror, it begins as a learner.
func (c *Coordinator) planSuccessor(g *group, edit *recordEdit, p *placementBatch) {
	c.planSuccessorContact(g, edit, p)
	owner := c.nodes[edit.record.Owner.Node]
	isNeeded := needsSuccessor(edit.record, owner)
	if successor := edit.record.FindSuccessor(); successor != nil {
		if !isNeeded || !c.canSucceed(edit.record, successor) {
			edit.cancelSuccessor(successor)
		} else if g.hasFailedComparison(successor) {
			g.blockedReason = "a new owner waits, because " + describeMismatch(edit.record, successor)
		}
		return
	}
	if !isNeeded || c.getGroupLoad(g).MeasuredCount == 0 || c.isReadyToMove(g, p.now) {
		return
	}
	n := c.nodes[p.FindSuccessor(edit.record, owner.record.IsDraining || owner.isSlow())]
	if n == nil && !p.hasAvailableNode(owner.region, edit.record) {
		g.blockedReason = fmt.Sprintf("a new owner waits, because region %s has no other node "+
			"that is up, healthy and not draining. Start or add a node", owner.region.name)
		return
	}
	if n == nil {
		g.blockedReason = fmt.Sprintf(
			"a new owner waits, because no available node of region %s has room for its %s "+
				"within %d%% of the node's capacity. %s", owner.region.name,
			humanize.IBytes(uint64(c.getGroupLoad(g).DataBytes)), capacity.CopyStartLimit, spaceAdvice)
		return
	}
	p.CountSuccessor(n.record.Name, edit.record)
	edit.addSuccessor(n)
}

func (c *Coordinator) canSucceed(record *wire.GroupRecord, successor *wire.Follower) bool {
	n := c.findStore(successor.Member)
	if n == nil || successor.State == wire.FollowerState_FOLLOWER_STATE_RETIRED {
		return false
	}
	return !isLeaving(record, n) && !n.status.GetIsFull() && !n.status.GetIsFirstCopyPaused()
}

func (e *recordEdit) addSuccessor(n *node) {
	entry := e.editRecord().FindFollower(n.record.Name)
	if entry == nil || entry.State == wire.FollowerState_FOLLOWER_STATE_RETIRED {
		if learner := e.record.FindLearner(wire.Role_ROLE_MIRROR); learner != nil {
			e.dropFollower(learner.Member.Node)
		}
		e.addFollower(n, wire.Role_ROLE_MIRROR)
		entry = e.record.FindFollower(n.record.Name)
		entry.State = wire.FollowerState_FOLLOWER_STATE_LEARNER
	}
	entry.HoldsCopy, entry.IsSuccessor = true, true
}

func (e *recordEdit) cancelSuccessor(successor *wire.Follower) {
	if successor.State == wire.FollowerState_FOLLOWER_STATE_LEARNER {
		e.dropFollower(successor.Member.Node)
	} else {
		e.editFollower(successor).IsSuccessor = false
	}
}
