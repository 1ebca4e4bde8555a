package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// The standby changes its region by an exchange of roles: the old standby becomes the witness, and
// keeps its copy until the new one is complete.
//
// A standby that replaces an unreachable one is optional until that one returns or is lost.
// Meanwhile every retired remote replica stays, and the new standby's node may evict its copy.

// chooseStandbyRegion returns t with the standby in the region where it belongs.
func (p *planner) chooseStandbyRegion(t remoteTarget) remoteTarget {
	if standby := t.standby.Holder; standby != nil && standby.ReplacedNode != "" {
		switch former := p.findFormerStandby(standby); {
		case former != nil && p.prefersFormerStandby(standby, former):
			return p.restoreStandby(t, former)
		case !p.isUnreachable(former):
			standby.ReplacedNode = ""
		}
	}
	if p.canWitnessReplacePausedCopy(t) {
		standby := p.createAssignment(t.witness.Holder.Node, replicaset.Standby)
		standby.ReplacedNode = t.standby.Holder.ReplacedNode
		return p.exchangeRoles(t, standby)
	}
	if destination := p.chooseStandbyInWitnessRegion(t); destination != nil {
		return p.exchangeRoles(t, destination)
	}
	if reference := p.findUsableReference(); reference != nil && p.canMoveStandbyTo(t, reference) {
		return p.restoreStandby(t, reference) // Of the remote replicas, only the standby is compared.
	}
	return t
}

// exchangeRoles returns the target with standby, and with the standby of t as the witness.
func (p *planner) exchangeRoles(t remoteTarget, standby *replicaset.Assignment) remoteTarget {
	exchanged := remoteTarget{standby: Slot{Holder: standby}, suspended: t.suspended}
	if t.standby.Holder != nil {
		exchanged.witness.Holder = p.createAssignment(t.standby.Holder.Node, replicaset.Witness)
	}
	// The witness has the writes that the former standby missed. Only as a counted replica is it
	// released beside an optional copy.
	witness := t.witness.Holder
	if witness != nil && witness.Region == standby.Region && witness.Node != standby.Node &&
		p.isOnlyRemoteRegion(standby.Region) {
		exchanged.witness.Holder = witness
	}
	return exchanged
}

// restoreStandby makes former the standby, unless its removal has to finish first.
func (p *planner) restoreStandby(t remoteTarget, former *replicaset.Replica) remoteTarget {
	if former.Status != replicaset.Retired && t.witness.findAssignment(former.Node) == nil {
		return t
	}
	if former == p.findStandbyInFailedRegion() { // As a counted replica it would block a takeover.
		return remoteTarget{witness: Slot{Holder: p.createAssignment(t.standby.Holder.Node, replicaset.Witness)}}
	}
	return p.exchangeRoles(t, p.createAssignment(former.Node, replicaset.Standby))
}

// findFormerStandby returns the replica that the optional standby replaces. It returns nil if that
// cannot get its role back, or if the optional copy has to stay.
func (p *planner) findFormerStandby(standby *replicaset.Assignment) *replicaset.Replica {
	former := p.Replicas.FindByNode(standby.ReplacedNode)
	if former == nil || former.IsLost || p.cluster.GetNode(former.Node).IsLeaving {
		return nil
	}
	if p.Policy.MoveRegion == standby.Region || p.IsOptionalCopyNeeded {
		return nil
	}
	return former
}

// prefersFormerStandby reports whether the rebuild on the optional standby is to be undone.
func (p *planner) prefersFormerStandby(standby *replicaset.Assignment, former *replicaset.Replica) bool {
	isBetter := p.Backfill.isFormerStandbyAhead() || former.IsAuthoritative() || former.Region == p.Policy.StandbyRegion
	return p.findReplica(standby).GetProgress().IsEvicted || isBetter && !p.isUnreachable(former)
}

// IsFormerStandbyExpected reports whether the replica that an optional standby replaces has
// returned, or would get its role back if it did. group must have a counted standby.
func IsFormerStandbyExpected(group *Group, cluster ClusterView) bool {
	p := &planner{Group: group, cluster: cluster}
	standby := p.Replicas.FindByRole(replicaset.Standby, replicaset.Counted)
	isPreferred := standby.Progress.IsEvicted || p.Backfill.isFormerStandbyAhead()
	return isPreferred || !p.isUnreachable(p.Replicas.FindByNode(standby.ReplacedNode))
}

// isUnreachable reports whether replica, which may be nil, keeps its data out of the owner's reach.
func (p *planner) isUnreachable(replica *replicaset.Replica) bool {
	if replica == nil || replica.IsLost {
		return false
	}
	node := p.cluster.GetNode(replica.Node)
	if node.IsLeaving {
		return false
	}
	// The owner contacts only the replicas that it counts.
	return !node.isAvailable() || replica.Status == replicaset.Counted && !p.cluster.IsReachedByOwner(replica.Node)
}

// chooseStandbyInWitnessRegion returns the new standby if the role moves to the witness's region
// now, or nil.
func (p *planner) chooseStandbyInWitnessRegion(t remoteTarget) *replicaset.Assignment {
	witness, node := p.findReplica(t.witness.Holder), p.getNode(t.witness.Holder)
	if witness == nil || !node.isUp() || node.IsFull {
		return nil
	}
	// A region is active only once the standbys that belong there are complete and compared.
	if node.RegionState != RegionActive && !p.canReturnStandby(t) {
		return nil
	}
	isOverdue := p.IsStandbyOverdue && !p.canRebuildInRegion(t) && !p.isMirrorCopyUrgent()
	isUrgent := isOverdue || p.mustCloneChangeStandbyRegion(t)
	if !isUrgent && p.getNode(t.getListedStandby()).Region == node.Region {
		return nil
	}
	isReverted := p.canRevertMove(t) || p.canRevertReturn(t)
	isRequested := p.Policy.MoveRegion == node.Region || p.Policy.PrefersWitnessRegion && p.findReplica(t.standby.Holder).IsCaughtUp()
	if !isUrgent && !isRequested && !isReverted && !p.canReturnStandby(t) {
		return nil
	}
	name := node.Node
	canHoldCopy := witness.Progress.IsComplete || p.IsMeasured && p.cluster.CanStoreCopy(name, replicaset.Standby)
	if formerName := p.findFormerMirrorNode(node.Region); formerName != "" && !witness.Progress.IsComplete {
		name = formerName
	} else if !canHoldCopy {
		name = p.chooseCopyNodeBeside(node)
	}
	if p.isUnusableForClone(p.cluster.GetNode(name)) {
		return nil
	}
	destination := p.createAssignment(name, replicaset.Standby)
	former := p.findReplica(t.standby.Holder)
	if former == nil {
		former = p.findStandbyInFailedRegion()
	}
	if name != "" && isOverdue && p.IsDegraded && p.isUnreachable(former) {
		destination.ReplacedNode = former.Node
	}
	return destination
}

// canRebuildInRegion reports whether the standby's node is down, and another node of its region has
// a learner or free space for the copy.
func (p *planner) canRebuildInRegion(t remoteTarget) bool {
	hasLearner := p.Replicas.FindByRole(replicaset.Standby, replicaset.Learner) != nil
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		isStandby := r.Role == replicaset.Standby && (t.standby.Holder == nil || t.standby.Holder.Node == r.Node)
		isDown := isStandby && !r.IsLost && !p.cluster.GetNode(r.Node).isUp()
		return isDown && (hasLearner || p.cluster.FindCopyNode(r.Region) != "")
	}) != nil
}

// canRevertMove reports whether the standby, which may be suspended, is the destination of an
// abandoned move, and the witness still has its copy.
func (p *planner) canRevertMove(t remoteTarget) bool {
	node, isWitnessComplete := p.getNode(t.getListedStandby()), p.findReplica(t.witness.Holder).GetProgress().IsComplete
	// The first plan after the failure clears MoveRegion, even if the witness cannot take the role
	// then.
	isFirstCopyInterrupted := p.IsStandbyUnproven && node.RegionState == RegionFailed
	if isFirstCopyInterrupted {
		// A change of owner can leave a hole in the witness's copy. The group is then degraded, since
		// the unfinished standby holds only the newer writes.
		return isWitnessComplete || p.IsDegraded
	}
	return isWitnessComplete && node.RegionState != RegionActive && node.Region == p.Policy.MoveRegion
}

// canRevertReturn reports whether the standby's first copy in its chosen region is paused for
// space, while the witness has a copy. That region would otherwise stay resyncing without a bound.
func (p *planner) canRevertReturn(t remoteTarget) bool {
	node, standby := p.getNode(t.standby.Holder), p.findReplica(t.standby.Holder).GetProgress()
	isPaused := p.IsStandbyUnproven && !standby.IsComplete && node.isUp() && (node.IsCopyPaused || node.IsFull)
	if !isPaused || node.RegionState != RegionResyncing || node.Region != p.Policy.StandbyRegion {
		return false
	}
	// A change of owner can leave a hole in the witness's copy, as in canRevertMove.
	witness := p.findReplica(t.witness.Holder)
	return (witness.Progress.IsComplete || p.IsDegraded) && !p.isUnreachable(witness)
}

// canReturnStandby reports whether the witness is in the chosen region of the standby, and can take
// that role now. A substitute that the owner reaches first completes its copy, so that a region
// which repeatedly fails as the standby cannot leave the group without a current copy.
func (p *planner) canReturnStandby(t remoteTarget) bool {
	witness := p.findReplica(t.witness.Holder)
	if witness.Region != p.Policy.StandbyRegion || p.isUnreachable(witness) {
		return false
	}
	hasReference := p.Replicas.FindLast((*replicaset.Replica).IsAuthoritative) != nil
	isComplete := p.findReplica(t.standby.Holder).GetProgress().IsComplete
	substitute := p.getNode(t.standby.Holder)
	isCutOff := p.EpochAge >= WitnessTimeout && !p.cluster.IsReachedByOwner(substitute.Node)
	return !substitute.isUp() || (isComplete || isCutOff) && !hasReference
}

// IsStandbyReturning reports whether the standby will move to the counted witness's region, which is
// the chosen one, once the owner reaches the witness and the present standby is complete. It is false
// if a lack of space or a reference copy could delay that without a bound.
func IsStandbyReturning(group *Group, cluster ClusterView) bool {
	p := &planner{Group: group, cluster: cluster}
	witness, standby := p.getCountedNode(replicaset.Witness), p.getCountedNode(replicaset.Standby)
	if !witness.isAvailable() || witness.IsFull || p.Policy.StandbyRegion != witness.Region {
		return false
	}
	isStandbyComplete := p.Replicas.FindByRole(replicaset.Standby, replicaset.Counted).GetProgress().IsComplete
	isCopyPaused := standby.isUp() && !isStandbyComplete && (standby.IsCopyPaused || standby.IsFull)
	hasReference := p.Replicas.FindLast((*replicaset.Replica).IsAuthoritative) != nil
	if isCopyPaused || hasReference || standby.Region == witness.Region {
		return false
	}
	return !p.IsMeasured || cluster.CanStoreCopy(witness.Node, replicaset.Standby) ||
		cluster.FindCopyNode(witness.Region) != ""
}

// canMoveStandbyTo reports whether replica is reachable in another remote region, and nothing more
// urgent concerns the standby.
func (p *planner) canMoveStandbyTo(t remoteTarget, replica *replicaset.Replica) bool {
	standby := t.standby.Holder
	if !p.findReplica(standby).IsCaughtUp() || replica.Region == standby.Region || replica.Region == p.Owner.Region {
		return false
	}
	hasLearner := p.Replicas.FindByRole(replicaset.Standby, replicaset.Learner) != nil
	isChanging := hasLearner || standby.ReplacedNode != "" || p.Policy.MoveRegion != ""
	return !isChanging && !p.isUnreachable(replica)
}
