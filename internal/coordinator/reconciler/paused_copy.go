package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// A standby's first copy can wait for space without a bound. Another replica of its region that
// already has a copy needs space only for what it has missed, so it gets the role at any fill.

// hasUnfinishedFirstCopy reports whether the standby of t is up, and has never been complete.
func (p *planner) hasUnfinishedFirstCopy(t remoteTarget) bool {
	standby := t.standby.Holder
	return p.IsStandbyUnproven && !p.findReplica(standby).GetProgress().IsComplete && p.getNode(standby).isUp()
}

func (p *planner) isFirstCopyPaused(t remoteTarget) bool {
	return p.hasUnfinishedFirstCopy(t) && p.getNode(t.standby.Holder).IsCopyPaused
}

// canWitnessReplacePausedCopy reports whether the witness has a whole copy in the region of a paused standby.
func (p *planner) canWitnessReplacePausedCopy(t remoteTarget) bool {
	witness := p.findReplica(t.witness.Holder)
	return p.isFirstCopyPaused(t) && witness.GetProgress().IsComplete && witness.Region == t.standby.Holder.Region &&
		!p.isUnreachable(witness) && !p.getNode(t.witness.Holder).IsDraining
}

// canOvertakeFirstCopy reports whether a copy on node may continue to catch up beside the standby of t.
// It does not require the pause, which ends for a moment whenever the standby's node frees a block.
func (p *planner) canOvertakeFirstCopy(t remoteTarget, node Node) bool {
	standby := p.getNode(t.standby.Holder)
	return p.hasUnfinishedFirstCopy(t) && !standby.IsLeaving && node.Region == standby.Region && node.isAvailable()
}

// findCopyBesidePausedOne returns the standby's assignment for a retired copy that may overtake a paused one,
// or nil.
func (p *planner) findCopyBesidePausedOne(t remoteTarget) *replicaset.Assignment {
	retired := p.findRetiredCopy(func(n Node) bool { return p.canOvertakeFirstCopy(t, n) })
	if retired == nil || !p.isFirstCopyPaused(t) {
		return nil
	}
	return p.createAssignment(retired.Node, replicaset.Standby)
}
