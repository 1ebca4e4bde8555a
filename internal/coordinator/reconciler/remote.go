package reconciler

import (
	"cmp"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// remoteTarget is the part of a target outside the owner's region.
type remoteTarget struct {
	standby, witness, spare Slot
	// suspended is the absent standby that the vacant standby slot is reserved for, or nil.
	suspended *replicaset.Replica
}

func (t remoteTarget) getSuspendedNode() string {
	if t.suspended == nil {
		return ""
	}
	return t.suspended.Node
}

// getListedStandby returns the holder of the standby slot, or else the suspended standby, or nil.
func (t remoteTarget) getListedStandby() *replicaset.Assignment {
	if t.standby.Holder == nil && t.suspended != nil {
		return &t.suspended.Assignment
	}
	return t.standby.Holder
}

// isStandbyRegion accepts every region but the witness's while the standby slot is vacant, and that
// one too if it is the only remote region.
func (p *planner) isStandbyRegion(t remoteTarget, region string) bool {
	if t.standby.Holder != nil {
		return t.standby.Holder.Region == region
	}
	return t.witness.Holder == nil || t.witness.Holder.Region != region || p.isOnlyRemoteRegion(region)
}

// computeRemoteTarget decides which of the present followers stay, then the standby's region, then
// its node in that region, who fills the slots that are still vacant, and what the witness holds.
func (p *planner) computeRemoteTarget() remoteTarget {
	target := p.chooseStandbyRegion(p.selectIncumbents())
	target.standby = p.chooseStandbyNode(target)
	wasVacant := target.standby.Holder == nil
	p.fillRemoteSlots(&target)
	p.separateWitness(&target)
	// A newly filled slot has no use for the interim standby of the suspended one.
	if target.standby.Replacement == nil || wasVacant && target.standby.Holder != nil {
		target.standby.Replacement = p.findReturningCopy(target)
	}
	p.fillSharedWitness(&target)
	target.witness.Holder = p.chooseWitnessCopy(target)
	target.spare.Holder = p.chooseSpare(target)
	p.reportBlockedClone(target)
	return target
}

func (p *planner) isRemoteTargetFinal(t remoteTarget) bool {
	if !p.isSlotFinal(t.standby) || !p.isSlotFinal(t.witness) {
		return false
	}
	isWitnessCopyFinal := p.hasCompleteWitness() && !p.getNode(t.witness.Holder).IsEvictingWitnesses
	if p.Policy.WitnessContent == replicaset.Full && !isWitnessCopyFinal {
		return false
	}
	witnessRegion := t.witness.Holder.Region
	isRegionFinal := p.Policy.MoveRegion == "" && witnessRegion != p.Policy.StandbyRegion &&
		witnessRegion != t.standby.Holder.Region
	return isRegionFinal && t.standby.Holder.ReplacedNode == "" && p.findReplica(t.standby.Holder).IsCaughtUp()
}

// selectIncumbents returns the present standby and witness, as far as they can be counted.
func (p *planner) selectIncumbents() (t remoteTarget) {
	witness := p.Replicas.FindByRole(replicaset.Witness, replicaset.Counted)
	if spare := p.findSpareToPromote(witness); spare != nil {
		t.witness.Holder = p.createAssignment(spare.Node, replicaset.Witness)
	} else if witness != nil && !p.mustReleaseWitness(witness) {
		t.witness.Holder = p.createAssignment(witness.Node, replicaset.Witness)
	}
	switch standby := p.Replicas.FindByRole(replicaset.Standby, replicaset.Counted); {
	case standby == nil:
		t.suspended = p.findSuspendedStandby(t)
		if p.hasReturned(t.suspended) {
			t.standby.Holder, t.suspended = p.createAssignment(t.suspended.Node, replicaset.Standby), nil
		}
	case p.isBlockingPromotion(standby):
		t.suspended = standby
	default:
		t.standby.Holder = p.createAssignment(standby.Node, replicaset.Standby)
		t.standby.Holder.ReplacedNode = standby.ReplacedNode
	}
	return t
}

// hasReturned reports whether suspended, which may be nil, can be counted again.
func (p *planner) hasReturned(suspended *replicaset.Replica) bool {
	if suspended == nil || suspended.Status != replicaset.Retired {
		return false
	}
	node := p.cluster.GetNode(suspended.Node)
	return node.isUp() && node.RegionState != RegionFailed
}

// isBlockingPromotion reports whether standby is absent, and a recovery could do without its copy.
// Without the owner, a recovery must seal every counted remote follower, so such a standby is suspended.
func (p *planner) isBlockingPromotion(standby *replicaset.Replica) bool {
	node := p.cluster.GetNode(standby.Node)
	mirror := p.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	hasAlternative := mirror.GetProgress().IsComplete || p.hasCompleteWitness() ||
		p.isOnlyRemoteRegion(node.Region) && node.RegionState != RegionFailed
	isAbsent := node.RegionState == RegionFailed || node.isSilent() || node.isTimedOut()
	if !isAbsent || !hasAlternative || p.needsRebuild(node) {
		return false
	}
	return p.IsServing && p.HasLowLag && p.getCountedNode(replicaset.Witness).isUp()
}

// getCountedNode returns the node of the counted replica of role, or the zero value.
func (p *planner) getCountedNode(role replicaset.Role) Node {
	if replica := p.Replicas.FindByRole(role, replicaset.Counted); replica != nil {
		return p.getNode(&replica.Assignment)
	}
	return Node{}
}

// FindSuspendedStandby returns the uncounted standby that gets its role back when it returns, or
// nil.
func FindSuspendedStandby(group *Group, cluster ClusterView) *replicaset.Replica {
	p := &planner{Group: group, cluster: cluster}
	return p.findSuspendedStandby(remoteTarget{
		standby: p.getPresentSlot(replicaset.Standby),
		witness: p.getPresentSlot(replicaset.Witness),
	})
}

func (p *planner) findSuspendedStandby(t remoteTarget) *replicaset.Replica {
	if t.standby.Holder != nil {
		return nil
	}
	isSuspended := func(r *replicaset.Replica) bool {
		hasCopy := r.Role == replicaset.Standby && r.Content == replicaset.Full && !r.IsLost
		isRegionFree := r.Region != p.Owner.Region && p.isStandbyRegion(t, r.Region)
		return hasCopy && isRegionFree && !p.needsRebuild(p.cluster.GetNode(r.Node))
	}
	// A copy in a failed region must not hide one whose node only restarts.
	outsideFailedRegion := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		return isSuspended(r) && p.cluster.GetNode(r.Node).RegionState != RegionFailed
	})
	return cmp.Or(outsideFailedRegion, p.Replicas.FindLast(isSuspended))
}

// fillRemoteSlots gives each vacant slot a node, in a region that the other slot does not use.
func (p *planner) fillRemoteSlots(t *remoteTarget) {
	if t.standby.Holder == nil {
		t.standby.Holder = p.chooseRemoteFollower(replicaset.Standby, t.witness.Holder, t.suspended)
	}
	if t.witness.Holder == nil {
		t.witness.Holder = p.chooseRemoteFollower(replicaset.Witness, t.standby.Holder, nil)
	}
}

// chooseRemoteFollower returns the holder of the vacant slot of role, or nil. other holds the other
// remote slot. While that is up, the owner has a lease, so this slot can wait for a better node.
func (p *planner) chooseRemoteFollower(
	role replicaset.Role, other *replicaset.Assignment, suspended *replicaset.Replica,
) *replicaset.Assignment {
	canWait := p.getNode(other).isUp()
	if canWait && suspended != nil {
		if node := p.cluster.GetNode(suspended.Node); !node.isUp() || node.RegionState != RegionActive {
			return nil // Another node would need a whole copy.
		}
	}
	for _, region := range p.cluster.ListRemoteRegions() {
		switch {
		case other != nil && other.Region == region:
			if role == replicaset.Standby && suspended == nil && p.canAddStandbyBeside(other) {
				if name := p.findRemoteNode(region, role); name != other.Node {
					return p.createAssignment(name, role)
				}
			}
		case canWait && role == replicaset.Standby && p.lacksSpaceForRebuild(region):
		case canWait && p.isAwaitingNewStore(region):
		default:
			if name := p.findRemoteNode(region, role); name != "" {
				return p.createAssignment(name, role)
			}
		}
	}
	return nil
}

// findRemoteNode prefers a former mirror, and then a node whose lost store has just been retired.
// If that has returned with an old disk, that still shortens the backfill.
func (p *planner) findRemoteNode(region string, role replicaset.Role) string {
	if name := p.findFormerMirrorNode(region); name != "" && role == replicaset.Standby {
		return name
	}
	previous := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		if !r.IsLost || r.Region != region || !p.IsServing || !p.cluster.GetNode(r.Node).isUp() {
			return false
		}
		return p.cluster.IsEligible(r.Node, role) && (role == replicaset.Witness || p.cluster.CanStoreCopy(r.Node, role))
	})
	if previous != nil {
		return previous.Node
	}
	name := p.cluster.FindNode(region, role)
	if name != "" && role == replicaset.Witness && p.Policy.WitnessContent == replicaset.Full {
		return cmp.Or(p.cluster.FindCopyNode(region), name)
	}
	return name
}

// isAwaitingNewStore reports whether a node of region has returned with another store, and will
// take its role again once its lost store is retired.
func (p *planner) isAwaitingNewStore(region string) bool {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		if !r.IsLost || r.Status != replicaset.Outgoing || r.Region != region {
			return false
		}
		node := p.cluster.GetNode(r.Node)
		return node.isUp() || node.IsConnecting
	}) != nil
}

// lacksSpaceForRebuild reports whether a retired copy in region needs a rebuild that fits on no
// node.
func (p *planner) lacksSpaceForRebuild(region string) bool {
	absent := p.findRetiredCopy(func(n Node) bool { return n.Region == region && p.needsRebuild(n) })
	return absent != nil && p.cluster.FindCopyNode(region) == "" && p.chooseCopyNode(region, absent.Node) == ""
}
