package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// planMirrorMove replaces a complete mirror that the group is leaving through a learner, so that the
// group keeps a mirror that can be promoted. Any other leaving mirror gives up its copy, after which
// the owner releases it.
func (c *Coordinator) planMirrorMove(edit *recordEdit, status *wire.GroupStatus, p *placementBatch) {
	c.endMirrorMove(edit, status, p)
	mirror := edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	n := c.findStore(mirror.GetMember())
	if n == nil || !mirror.HoldsCopy || !isLeaving(edit.record, n) || !status.IsServing {
		return
	}
	learner := edit.record.FindLearner(wire.Role_ROLE_MIRROR)
	isCopyStateUnknown := !status.IsMirrorComplete && !status.IsMirrorSynchronized
	if learner.GetHoldsCopy() || isCopyStateUnknown {
		return
	}
	destination := c.nodes[p.FindDestination(edit.record, n.record.Name, wire.Role_ROLE_MIRROR)]
	// The reference has a copy even if the group needs none, but planMirrorCopies would not let its learner keep one.
	canMoveCopy := learner == nil && status.IsMirrorComplete && edit.record.NeedsMirrorCopy()
	if !canMoveCopy || !c.reserveMirrorSpace(destination, edit.record, p.now) {
		edit.editFollower(mirror).HoldsCopy = false
		return
	}
	p.countChoice(c.nodes[edit.record.Owner.Node], destination, wire.Role_ROLE_MIRROR, edit.record)
	edit.addLearner(destination, wire.Role_ROLE_MIRROR)
	edit.record.FindFollower(destination.record.Name).HoldsCopy = true
}

// endMirrorMove swaps a ready learner for the counted mirror, and ends one that is unusable or unneeded.
func (c *Coordinator) endMirrorMove(edit *recordEdit, status *wire.GroupStatus, p *placementBatch) {
	learner := edit.record.FindLearner(wire.Role_ROLE_MIRROR)
	mirror := edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	switch n := c.findStore(learner.GetMember()); {
	case learner == nil:
	case n == nil || !p.isAvailable(n) || !learner.HoldsCopy:
		edit.retireMirror(learner)
	case !learner.IsSuccessor && !p.isEligible(n, c.nodes[edit.record.Owner.Node], wire.Role_ROLE_MIRROR, nil):
		edit.retireMirror(learner) // While the owner does not reach it, each write waits for another region.
	case mirror == nil || status.IsMirrorLearnerReady:
		edit.dropFollower(mirror.GetMember().GetNode())
		edit.editFollower(learner).State = wire.FollowerState_FOLLOWER_STATE_COUNTED
	case isReferenceCopy(edit.record, learner):
	case status.IsMirrorComplete && !learner.IsSuccessor && !isLeaving(edit.record, c.nodes[mirror.Member.Node]):
		edit.dropFollower(learner.Member.Node) // The replacement of a returning mirror has finished first.
	}
}
