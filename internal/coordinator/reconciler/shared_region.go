package reconciler

import (
	"slices"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// While only one remote region is up, a group has two followers there, so that the owner keeps its
// lease through the loss of either: the standby and the witness, or, while the standby is absent,
// the witness and a spare. journal/replica-policy.md gives the reasons.

// isOnlyRemoteRegion reports whether no remote region other than region is active.
func (p *planner) isOnlyRemoteRegion(region string) bool {
	return !slices.ContainsFunc(p.cluster.ListActiveRegions(), func(other string) bool {
		return other != region && other != p.Owner.Region
	})
}

// canAddStandbyBeside reports whether a new standby may start in the region of witness.
func (p *planner) canAddStandbyBeside(witness *replicaset.Assignment) bool {
	region := witness.Region
	if p.findStandbyInFailedRegion() != nil && !p.getNode(witness).IsFull {
		return false // chooseStandbyInWitnessRegion prefers the witness's node, which has a part of the copy.
	}
	return p.isOnlyRemoteRegion(region) && !p.isAwaitingNewStore(region) && p.cluster.FindCopyNode(region) != "" &&
		!p.hasOtherRemoteNode(region)
}

// findStandbyInFailedRegion returns the uncounted standby whose copy is in a failed region, or nil.
func (p *planner) findStandbyInFailedRegion() *replicaset.Replica {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		hasCopy := r.Role == replicaset.Standby && r.Content == replicaset.Full && r.Status == replicaset.Retired
		return hasCopy && p.cluster.GetNode(r.Node).RegionState == RegionFailed && p.isUnreachable(r)
	})
}

// chooseCopyNodeBeside is chooseCopyNode for the region of witness. The placement omits the spare's
// node, which has a replica.
func (p *planner) chooseCopyNodeBeside(witness Node) string {
	spare := p.getCountedNode(replicaset.Spare)
	isSpareUsable := spare.Region == witness.Region && spare.Node != witness.Node && spare.canResumeCopy()
	if isSpareUsable && p.IsMeasured && p.cluster.CanStoreCopy(spare.Node, replicaset.Standby) {
		return spare.Node
	}
	if name := p.findSlowCopyNode(witness); name != "" && p.cluster.FindCopyNode(witness.Region) == "" {
		return name
	}
	return p.chooseCopyNode(witness.Region, witness.Node)
}

// findSlowCopyNode returns a slow node beside witness that has room for the group's only remote copy, or "".
func (p *planner) findSlowCopyNode(witness Node) (name string) {
	if !p.IsMeasured || !p.isOnlyRemoteRegion(witness.Region) {
		return ""
	}
	p.cluster.HasNode(witness.Region, func(n Node) bool {
		replica := p.Replicas.FindByNode(n.Node)
		isUnused := replica == nil || replica.Status == replicaset.Retired || replica.Role == replicaset.Spare
		isSlow := n.State == NodeImpaired && !n.IsStopping && !n.IsLeaving
		if isSlow && isUnused && p.cluster.CanStoreCopy(n.Node, replicaset.Standby) {
			name = n.Node
		}
		return name != ""
	})
	return name
}

// hasOtherRemoteNode reports whether a remote region other than region has an available node.
func (p *planner) hasOtherRemoteNode(region string) bool {
	return slices.ContainsFunc(p.cluster.ListRemoteRegions(), func(other string) bool {
		return other != region && p.hasAvailableNode(other)
	})
}

// fillSharedWitness gives a vacant witness slot a node in the standby's region.
func (p *planner) fillSharedWitness(t *remoteTarget) {
	standby := t.standby.Holder
	if t.witness.Holder == nil && standby != nil && p.isOnlyRemoteRegion(standby.Region) && !p.needsStandbyNode(*t) {
		t.witness.Holder = p.createAssignmentBeside(*t, standby, replicaset.Witness)
	}
}

// needsStandbyNode reports whether the standby is leaving its node, and has no destination yet.
func (p *planner) needsStandbyNode(t remoteTarget) bool {
	node := p.getNode(t.standby.Holder)
	return node.IsLeaving && node.isUp() && t.standby.Replacement == nil
}

// createAssignmentBeside returns role on a node in the region of other that t does not use, or nil.
// It prefers another failure domain, and then the present spare, which already grants leases.
func (p *planner) createAssignmentBeside(
	t remoteTarget, other *replicaset.Assignment, role replicaset.Role,
) *replicaset.Assignment {
	spare := p.getCountedNode(replicaset.Spare)
	isUnassigned := spare.Node != other.Node && t.standby.findAssignment(spare.Node) == nil
	isSpareUsable := spare.Region == other.Region && isUnassigned && !spare.isSilent() && !spare.IsLeaving
	if isSpareUsable && !p.sharesFailureDomain(spare.Node, other.Node) {
		return p.createAssignment(spare.Node, role)
	}
	name := p.cluster.FindWitnessBeside(other.Node)
	if t.standby.findAssignment(name) != nil || name == t.getSuspendedNode() {
		name = ""
	}
	if isSpareUsable && (name == "" || p.sharesFailureDomain(name, other.Node)) {
		name = spare.Node
	}
	return p.createAssignment(name, role)
}

func (p *planner) sharesFailureDomain(name, otherName string) bool {
	return p.cluster.GetNode(name).sharesFailureDomain(p.cluster.GetNode(otherName))
}

// separateWitness moves the witness out of the standby's region once another region has a node for
// it. Until then the witness gives its node to a standby that has no other destination, and otherwise
// leaves the standby's failure domain.
func (p *planner) separateWitness(t *remoteTarget) {
	standby, witness := t.getListedStandby(), t.witness.Holder
	if standby == nil || witness == nil || standby.Region != witness.Region {
		return
	}
	if moved := p.chooseRemoteFollower(replicaset.Witness, standby, nil); moved != nil {
		t.witness.Holder = moved
	} else if p.needsStandbyNode(*t) && p.cluster.CanStoreCopy(witness.Node, replicaset.Standby) {
		t.witness.Holder = nil
	} else if name := p.chooseSeparateWitnessNode(*t); name != "" {
		t.witness.Holder = p.createAssignment(name, replicaset.Witness)
	}
}

// chooseSeparateWitnessNode returns the node to which the witness of t moves from its standby's
// failure domain now, or "".
func (p *planner) chooseSeparateWitnessNode(t remoteTarget) string {
	witness, standby := p.findReplica(t.witness.Holder), t.standby.Holder
	if witness == nil || standby == nil || t.standby.Replacement != nil || !p.sharesFailureDomain(witness.Node, standby.Node) {
		return ""
	}
	name := p.cluster.FindWitnessBeside(standby.Node)
	if name == "" || !p.canLeaveStandbyDomain(witness, name) {
		return ""
	}
	return name
}

// canLeaveStandbyDomain reports whether witness is in the standby's failure domain, and the node called
// destination is outside it and can replace witness. A log does not follow the role, and a copy is built again.
func (p *planner) canLeaveStandbyDomain(witness *replicaset.Replica, destination string) bool {
	standby := p.Replicas.FindByRole(replicaset.Standby, replicaset.Counted)
	if !p.IsServing || !standby.IsCaughtUp() || !p.sharesFailureDomain(witness.Node, standby.Node) ||
		p.sharesFailureDomain(destination, standby.Node) {
		return false
	}
	if witness.Content == replicaset.Full {
		return p.IsMeasured && p.cluster.CanStoreCopy(destination, replicaset.Witness)
	}
	return witness.Progress.IsReleased
}

// findSpareToPromote returns the spare if it should replace witness, which may be nil.
// Otherwise it returns nil.
func (p *planner) findSpareToPromote(witness *replicaset.Replica) *replicaset.Replica {
	spare := p.Replicas.FindByRole(replicaset.Spare, replicaset.Counted)
	if spare == nil || witness == nil {
		return spare
	}
	node, spareNode := p.cluster.GetNode(witness.Node), p.cluster.GetNode(spare.Node)
	isSpareBetter := !spareNode.IsLeaving && (node.IsLeaving || p.cluster.ShouldMoveWitness(witness.Node, spare.Node))
	if spareNode.isUp() && (node.isSilent() || isSpareBetter) {
		return spare
	}
	return nil
}

// chooseSpare returns the holder of the spare's slot, or nil.
func (p *planner) chooseSpare(t remoteTarget) *replicaset.Assignment {
	witness := t.witness.Holder
	if witness == nil || !p.isOnlyRemoteRegion(witness.Region) {
		return nil
	}
	if standby := p.getNode(t.standby.Holder); standby.isUp() || standby.Region == witness.Region {
		return nil
	}
	return p.createAssignmentBeside(t, witness, replicaset.Spare)
}
