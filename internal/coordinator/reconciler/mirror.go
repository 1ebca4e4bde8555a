package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// An absent mirror or old owner stays in the set as a retired mirror, with its copy. For
// rebuild_delay the counted mirror then holds only the log. journal/disk-reuse.md gives the
// reasons.

// computeMirrorSlot returns the part of the target in the owner's region.
func (p *planner) computeMirrorSlot() Slot {
	slot := p.selectMirrorIncumbents()
	p.fillMirrorSlot(&slot)
	if slot.Replacement == nil {
		slot.Replacement = p.chooseMirrorReplacement(slot)
	}
	if slot.Holder == nil {
		slot = Slot{Holder: slot.Replacement}
	}
	p.assignSuccessor(&slot)
	if slot.Holder != nil {
		slot.Holder.Content = p.chooseMirrorContent(slot)
	}
	return slot
}

func (p *planner) isMirrorSlotFinal(slot Slot) bool {
	switch {
	case p.Policy.NeedsSuccessor:
		return false
	case slot.Holder == nil:
		return !p.needsMirror()
	}
	// A repair source keeps its copy whatever the target says, so the replica's own content decides.
	mirror := p.findReplica(slot.Holder)
	return p.Policy.HasMirror && p.isSlotFinal(slot) && mirror != nil && mirror.Content == p.Policy.MirrorContent
}

func (p *planner) needsMirror() bool {
	return p.Policy.HasMirror && p.cluster.CountNodes(p.Owner.Region) > 1
}

// selectMirrorIncumbents returns the present mirror and its learner, as far as they stay.
func (p *planner) selectMirrorIncumbents() Slot {
	slot := p.getPresentSlot(replicaset.Mirror)
	for _, assignment := range [...]*replicaset.Assignment{slot.Holder, slot.Replacement} {
		if assignment != nil && assignment.IsSuccessor {
			node := p.getNode(assignment)
			assignment.IsSuccessor = p.Policy.NeedsSuccessor && !node.IsLeaving && !node.IsFull && !node.IsCopyPaused
		}
	}
	if slot.Holder != nil && p.mustReleaseMirror(slot.Holder) {
		slot.Holder = nil
	}
	if slot.Replacement != nil && !p.canContinueMirrorLearner(slot) {
		slot.Replacement = nil
	}
	if slot.Holder == nil {
		return Slot{Holder: slot.Replacement}
	}
	return slot
}

// mustReleaseMirror reports whether the counted mirror gives up its slot. No lease or confirmation
// depends on a mirror, so a failed one goes without the owner's help.
func (p *planner) mustReleaseMirror(holder *replicaset.Assignment) bool {
	mirror, node := p.findReplica(holder), p.getNode(holder)
	isRequired := p.Policy.HasMirror || holder.IsSuccessor || mirror.IsAuthoritative()
	return !isRequired || p.HasMirrorFailed || mirror.Progress.IsReleased && (node.IsStopping || node.IsLeaving)
}

// canContinueMirrorLearner reports whether the learner in slot.Replacement is usable and needed.
func (p *planner) canContinueMirrorLearner(slot Slot) bool {
	learner := p.findReplica(slot.Replacement)
	switch {
	case !p.getNode(slot.Replacement).isAvailable() || learner.Content != replicaset.Full:
		return false
	case slot.Replacement.IsSuccessor:
		return true
	case !p.cluster.CanMirror(learner.Node):
		return false // While the owner does not reach it, each write waits for another region.
	case learner.IsAuthoritative():
		return true
	case learner.IsSuccessor || learner.Progress.IsEvicted || p.Policy.MirrorContent != replicaset.Full:
		return false
	}
	// The replacement of a returning mirror may have finished first.
	return learner.IsCaughtUp() || !p.isMirrorSufficient(slot)
}

func (p *planner) isMirrorComplete(slot Slot) bool {
	return p.findReplica(slot.Holder).GetProgress().IsComplete
}

// isMirrorSufficient reports whether the holder of slot is complete, and can stay on its node.
func (p *planner) isMirrorSufficient(slot Slot) bool {
	return p.isMirrorComplete(slot) && !p.getNode(slot.Holder).IsLeaving
}

func (p *planner) fillMirrorSlot(slot *Slot) {
	if slot.Holder == nil && p.needsMirror() {
		slot.Holder = p.createAssignment(p.cluster.FindNode(p.Owner.Region, replicaset.Mirror), replicaset.Mirror)
	}
}

// chooseMirrorReplacement returns a new learner, or nil. A complete mirror that the group is
// leaving is replaced through one, so that the group keeps a mirror that can be promoted.
func (p *planner) chooseMirrorReplacement(slot Slot) *replicaset.Assignment {
	isMovingCopy := p.isMirrorComplete(slot) && p.Policy.MirrorContent == replicaset.Full && p.IsServing
	if isMovingCopy && p.getNode(slot.Holder).IsLeaving {
		if name := p.cluster.FindMirrorDestination(); name != "" && p.cluster.CanStoreCopy(name, replicaset.Mirror) {
			return p.createMirrorCopy(name)
		}
	}
	canReturn := func(r *replicaset.Replica) bool {
		return r != nil && r.Status == replicaset.Retired && r.Region == p.Owner.Region && p.cluster.CanMirror(r.Node)
	}
	if reference := p.findUsableReference(); canReturn(reference) && findSuccessor(slot) == nil {
		return p.createMirrorCopy(reference.Node) // Of the local replicas, only the mirror is compared.
	}
	returned := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		// A retired standby is in the owner's region after a failover.
		isUseful := p.isMirrorReusable(r, slot) || r.Role != replicaset.Mirror && p.canReplaceMirror(r, slot)
		isNeeded := slot.Holder == nil || p.Policy.MirrorContent == replicaset.Full
		return isUseful && isNeeded && !r.IsAuthoritative() && canReturn(r)
	})
	if returned == nil {
		return p.chooseMirrorWithRoom(slot)
	}
	return p.createMirrorCopy(returned.Node)
}

func (p *planner) createMirrorCopy(name string) *replicaset.Assignment {
	assignment := p.createAssignment(name, replicaset.Mirror)
	assignment.Content = replicaset.Full
	return assignment
}

// listReusableMirrors returns the nodes of the mirrors outside slot whose copy may save a full one.
func (p *planner) listReusableMirrors(slot Slot) (names []string) {
	for index := range p.Replicas.Replicas {
		if replica := &p.Replicas.Replicas[index]; p.isMirrorReusable(replica, slot) {
			names = append(names, replica.Node)
		}
	}
	return names
}

func (p *planner) isMirrorReusable(r *replicaset.Replica, slot Slot) bool {
	isLocal := r.Region == p.Owner.Region && p.Policy.MirrorContent == replicaset.Full
	return r.Role == replicaset.Mirror && (isLocal || r.Region == p.Policy.MirrorCopyRegion) && p.canReplaceMirror(r, slot)
}

// canReplaceMirror reports whether r is a copy outside slot that its node can keep, and that the
// holder of slot has not made redundant.
func (p *planner) canReplaceMirror(r *replicaset.Replica, slot Slot) bool {
	hasCopy := r.Content == replicaset.Full && !r.IsLost && !r.Progress.IsEvicted
	if !p.Policy.HasMirror || !hasCopy || slot.findAssignment(r.Node) != nil {
		return false
	}
	node := p.cluster.GetNode(r.Node)
	isRedundant := r.Region == p.Owner.Region && p.isMirrorSufficient(slot) && p.Policy.MirrorContent == replicaset.Full
	return !isRedundant && !node.IsLeaving && !node.IsEvictingMirrors
}

// chooseMirrorContent returns what the holder of slot should hold.
func (p *planner) chooseMirrorContent(slot Slot) replicaset.Content {
	holder, progress := slot.Holder, p.findReplica(slot.Holder).GetProgress()
	isStateKnown := p.IsServing && (progress.IsComplete || progress.IsCurrent)
	switch {
	case holder.IsSuccessor:
		return replicaset.Full
	case slot.Replacement == nil && isStateKnown && p.getNode(holder).IsLeaving:
		return replicaset.LogOnly // The owner releases only a mirror without a copy.
	case progress.IsEvicted || p.Policy.MirrorContent != replicaset.Full:
		return replicaset.LogOnly
	case holder.Content == replicaset.Full:
		return replicaset.Full
	case p.isAwaitingMirrorCopy(slot) || !p.cluster.CanStoreCopy(holder.Node, replicaset.Mirror):
		return replicaset.LogOnly
	}
	return replicaset.Full
}

// isAwaitingMirrorCopy reports whether an uncounted mirror has had a copy for less than
// rebuild_delay. A group without a remote copy waits only for one that is catching up.
func (p *planner) isAwaitingMirrorCopy(slot Slot) bool {
	isLocalCopy := func(r *replicaset.Replica) bool { return r.Region == p.Owner.Region && p.isMirrorReusable(r, slot) }
	hasCopy := slot.Replacement != nil || p.Replicas.FindLast(isLocalCopy) != nil && !p.lacksRemoteCopy()
	return hasCopy && p.MirrorAbsence < p.Policy.RebuildDelay
}
