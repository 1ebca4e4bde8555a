package reconciler

import (
	"slices"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/replicaset"
)

// A standby that still works is replaced through a learner, so that a failover during the copy has
// no more to fetch than any other.
//
// While a standby is absent, the witness takes the log, which must cross a link between regions
// before a failover. After node_timeout an interim standby, a learner with LogOnly content,
// therefore receives the log too. A full copy starts after rebuild_delay, and a disk that returns
// later can still overtake it. journal/disk-reuse.md gives the reasons.

// maxAwaitedBacklogBytes is what the slowest supported link carries in a minute.
const maxAwaitedBacklogBytes = 30e6

// chooseStandbyNode returns the standby slot, within the region that t has chosen.
func (p *planner) chooseStandbyNode(t remoteTarget) Slot {
	holder, listed := t.standby.Holder, p.getNode(t.getListedStandby())
	replacement := p.continueLearner(t)
	switch {
	case replacement != nil:
	case holder != nil && (listed.IsLeaving || p.needsRebuild(listed)):
		replacement = p.createAssignment(p.chooseRebuildNode(listed), replicaset.Standby)
	case p.IsServing && p.isAwaited(listed):
		replacement = p.chooseSubstitute(listed)
	case holder != nil && listed.isUp() && listed.IsCopyPaused && p.Backfill.MissingBytes > 0:
		p.addBlockedReason(holder.Node, "the copy to node %s waits, because that node needs its remaining space "+
			"for writes. %s", holder.Node, SpaceAdvice)
	}
	if replacement != nil && replacement.Content == replicaset.Full && !p.canHoldUntilReplaced(holder, replacement) {
		return Slot{Holder: replacement}
	}
	return Slot{Holder: holder, Replacement: replacement}
}

// canHoldUntilReplaced reports whether counting holder, which may be nil, is better than counting
// replacement before it has caught up.
func (p *planner) canHoldUntilReplaced(holder, replacement *replicaset.Assignment) bool {
	node, learner := p.getNode(holder), p.findReplica(replacement)
	isStalled := node.IsFull && !p.findReplica(holder).GetProgress().IsCurrent && !p.getNode(replacement).IsCopyPaused
	hasStarted := learner != nil && learner.Status == replicaset.Learner
	return !node.isTimedOut() && !p.blocksClone(node) && (!isStalled || !hasStarted)
}

// needsRebuild reports whether the group stops waiting for its standby on node.
func (p *planner) needsRebuild(node Node) bool {
	return p.blocksClone(node) ||
		node.isTimedOut() && (node.State <= NodeExpired || node.IsLeaving || !p.canWitnessTakeLog())
}

// blocksClone reports whether a standby on node keeps a pending clone from being served.
func (p *planner) blocksClone(node Node) bool {
	isStalled := node.State == NodeImpaired && p.EpochAge >= WitnessTimeout
	return p.IsPendingClone && (isStalled || node.isSilent() || node.isTimedOut())
}

// isAwaited reports whether node has timed out, and the group still waits for its standby there.
func (p *planner) isAwaited(node Node) bool { return node.isTimedOut() && !p.needsRebuild(node) }

func (p *planner) canWitnessTakeLog() bool {
	witness := p.getCountedNode(replicaset.Witness)
	// The time since the owner's last reply may be the owner's own failure.
	ownerReplyAge := p.cluster.GetNode(p.Owner.Node).ReplyAge
	return witness.isUp() && !witness.IsCopyPaused &&
		p.cluster.GetOwnerContactAge(witness.Node)-ownerReplyAge < WitnessTimeout
}

// continueLearner returns the next assignment of the standby's learner, or nil if there is none or
// it is unusable or unneeded.
func (p *planner) continueLearner(t remoteTarget) *replicaset.Assignment {
	learner := p.Replicas.FindByRole(replicaset.Standby, replicaset.Learner)
	if learner == nil || !p.isStandbyRegion(t, learner.Region) {
		return nil
	}
	node, standby := p.getNode(&learner.Assignment), p.findReplica(t.standby.Holder)
	if learner.Content == replicaset.Full && p.canOvertakeFirstCopy(t, node) {
		return p.createAssignment(learner.Node, replicaset.Standby)
	}
	if node.isTimedOut() || node.IsLeaving || node.IsCopyPaused {
		return nil
	}
	if learner.Content == replicaset.LogOnly {
		var awaited Node
		if replica := p.Replicas.FindByNode(learner.AwaitedNode); replica != nil {
			awaited = p.getNode(&replica.Assignment)
		}
		hasOtherHolder := t.standby.Holder != nil && t.standby.Holder.Node != learner.AwaitedNode
		switch {
		case hasOtherHolder, standby.IsCaughtUp() && awaited.isUp():
			return nil
		case p.IsServing && p.isAwaited(awaited) && p.findResumableCopy(learner.Region) != nil:
			return nil // chooseSubstitute prefers that copy, whose node has returned after this learner's start.
		case !awaited.IsLeaving && !p.needsRebuild(awaited):
			return new(learner.Assignment)
		case !node.isAvailable():
			return nil
		}
	}
	holder := p.getNode(t.standby.Holder)
	isHolderSufficient := standby.GetProgress().IsComplete && !holder.isTimedOut() && !holder.IsLeaving
	if isHolderSufficient && !learner.IsAuthoritative() {
		return nil
	}
	return p.createAssignment(learner.Node, replicaset.Standby)
}

// chooseRebuildNode returns the node that gets a new copy in place of the standby's, or "".
func (p *planner) chooseRebuildNode(standby Node) string {
	name := p.chooseCopyNode(standby.Region, standby.Node)
	if name != "" || !standby.isTimedOut() || p.IsServing {
		return name
	}
	canBeWitness := func(n Node) bool { return n.RegionState != RegionFailed && !n.IsDraining && !n.isTimedOut() }
	canHaveWitness := func(region string) bool {
		return region != standby.Region && p.cluster.HasNode(region, canBeWitness)
	}
	if slices.ContainsFunc(p.cluster.ListRemoteRegions(), canHaveWitness) {
		return ""
	}
	// Only a new standby can grant the owner a lease. Its node pauses the copy that does not fit.
	return p.cluster.FindNode(standby.Region, replicaset.Standby)
}

// chooseCopyNode returns the node of region that gets a new copy. It returns "" until the group is
// measured, and if no node is available. If the copy fits on none, waitingNode is blocked.
func (p *planner) chooseCopyNode(region, waitingNode string) string {
	if !p.IsMeasured || !p.hasAvailableNode(region) {
		return ""
	}
	name := p.cluster.FindCopyNode(region)
	if name == "" {
		p.shortages = append(p.shortages, Shortage{Region: region, Role: replicaset.Standby})
		p.addBlockedReason(waitingNode, "a new standby waits, because %s", p.describeMissingSpace(region, capacity.CopyLimit))
	}
	return name
}

// chooseSubstitute returns a retired copy in the region of absent, or else an interim standby, or
// nil.
func (p *planner) chooseSubstitute(absent Node) *replicaset.Assignment {
	// The former mirror of a region that has returned needs only the changes, so it waits for nobody.
	if retired := p.findResumableCopy(absent.Region); retired != nil {
		return retired
	}
	if p.hasCompleteWitness() {
		return nil // A failover would promote the witness.
	}
	bytesPerSecond := float64(p.WriteBytesPerSecond) * float64(p.cluster.CountGroups(absent.Node))
	if bytesPerSecond*p.Policy.RebuildDelay.Seconds() <= maxAwaitedBacklogBytes {
		return nil
	}
	node := p.cluster.GetNode(p.cluster.FindCopyNode(absent.Region))
	if !node.canResumeCopy() {
		return nil
	}
	return &replicaset.Assignment{Member: node.Member, Role: replicaset.Standby, AwaitedNode: absent.Node}
}

// findReturningCopy returns a retired copy in the standby's region that should catch up, or nil:
// one that may overtake the standby's first copy, or the reference, which has to be compared.
func (p *planner) findReturningCopy(t remoteTarget) *replicaset.Assignment {
	standby := p.findReplica(t.standby.Holder)
	hasLearner := p.Replicas.FindByRole(replicaset.Standby, replicaset.Learner) != nil
	if standby.GetProgress().IsCurrent && p.Backfill.MissingBytes > 0 && !hasLearner {
		if retired := p.findResumableCopy(standby.Region); retired != nil {
			return retired
		}
	}
	if retired := p.findCopyBesidePausedOne(t); retired != nil && !hasLearner {
		return retired
	}
	reference := p.findUsableReference()
	if reference == nil || reference.Status != replicaset.Retired || t.standby.findAssignment(reference.Node) != nil {
		return nil
	}
	if reference.Region == p.Owner.Region || !p.isStandbyRegion(t, reference.Region) {
		return nil
	}
	return p.createAssignment(reference.Node, replicaset.Standby)
}

// findResumableCopy returns the standby's assignment for a retired copy in region, or nil.
func (p *planner) findResumableCopy(region string) *replicaset.Assignment {
	retired := p.findRetiredCopy(func(n Node) bool { return n.Region == region && n.canResumeCopy() })
	if retired == nil {
		return nil
	}
	return p.createAssignment(retired.Node, replicaset.Standby)
}
