package reconciler

import (
	"time"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// WitnessTimeout is the downtime after which a witness without data is replaced or dropped.
// A recovery must seal every counted remote follower, so it would block a failover.
const WitnessTimeout = 3 * time.Second

// remoteTarget is the part of a target outside the owner's region.
type remoteTarget struct {
	standby, witness Slot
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

// isStandbyRegion accepts every region but the witness's while the standby slot is vacant.
func (t remoteTarget) isStandbyRegion(region string) bool {
	if t.standby.Holder != nil {
		return t.standby.Holder.Region == region
	}
	return t.witness.Holder == nil || t.witness.Holder.Region != region
}

// computeRemoteTarget decides which of the present followers stay, then the standby's region, then
// its node in that region, and then who fills the slots that are still vacant.
func (p *planner) computeRemoteTarget() remoteTarget {
	target := p.chooseStandbyRegion(p.selectIncumbents())
	target.standby = p.chooseStandbyNode(target)
	p.fillRemoteSlots(&target)
	holder, learner := target.standby.Holder, target.standby.Replacement
	isInterimSuperseded := holder != nil && learner != nil && learner.AwaitedNode != "" && learner.AwaitedNode != holder.Node
	if learner == nil || isInterimSuperseded {
		target.standby.Replacement = p.findReturningCopy(target)
	}
	return target
}

func (p *planner) isRemoteTargetFinal(t remoteTarget) bool {
	if !p.isSlotFinal(t.standby) || !p.isSlotFinal(t.witness) {
		return false
	}
	isRegionFinal := p.Policy.MoveRegion == "" && t.witness.Holder.Region != p.Policy.StandbyRegion
	return isRegionFinal && t.standby.Holder.ReplacedNode == "" && p.findReplica(t.standby.Holder).IsCaughtUp()
}

// selectIncumbents returns the present standby and witness, as far as they can be counted.
func (p *planner) selectIncumbents() (t remoteTarget) {
	witness := p.Replicas.FindByRole(replicaset.Witness, replicaset.Counted)
	if witness != nil && !p.mustReleaseWitness(witness) {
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

// isBlockingPromotion reports whether standby is absent while the mirror and the witness are current.
// Without the owner, a recovery must seal every counted remote follower, so it is then suspended.
func (p *planner) isBlockingPromotion(standby *replicaset.Replica) bool {
	node := p.cluster.GetNode(standby.Node)
	if node.RegionState != RegionFailed && !p.isAwaited(node) {
		return false
	}
	mirror := p.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	return p.IsServing && p.HasLowLag && mirror.GetProgress().IsComplete && p.getCountedNode(replicaset.Witness).isUp()
}

// getCountedNode returns the node of the counted replica of role, or the zero value.
func (p *planner) getCountedNode(role replicaset.Role) Node {
	if replica := p.Replicas.FindByRole(role, replicaset.Counted); replica != nil {
		return p.getNode(&replica.Assignment)
	}
	return Node{}
}

// FindSuspendedStandby returns the uncounted standby that gets its role back when it returns, or nil.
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
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		hasCopy := r.Role == replicaset.Standby && r.Content == replicaset.Full && !r.IsLost
		isRegionFree := r.Region != p.Owner.Region && t.isStandbyRegion(r.Region)
		return hasCopy && isRegionFree && !p.needsRebuild(p.cluster.GetNode(r.Node))
	})
}

// mustReleaseWitness reports whether the counted witness gives up its slot.
func (p *planner) mustReleaseWitness(witness *replicaset.Replica) bool {
	node := p.cluster.GetNode(witness.Node)
	needsReplacement := node.IsLeaving || p.isWitnessCutOff(node)
	if !node.isUp() {
		if witness.Progress.IsReleased && (node.RegionState == RegionFailed || node.Downtime >= WitnessTimeout) {
			return true
		}
		// A witness that other nodes still reach blocks a failover too, if it cannot be sealed.
		needsReplacement = needsReplacement || node.isTimedOut() || node.ReplyAge >= p.Policy.NodeTimeout
	}
	return needsReplacement && p.cluster.FindNode(node.Region, replicaset.Witness) != ""
}

// isWitnessCutOff reports whether the owner's only possible lease is that of witness, which has no
// contact with the owner, while a replacement has.
func (p *planner) isWitnessCutOff(witness Node) bool {
	lacksLease := !p.IsServing && !p.IsSealed && p.EpochAge >= WitnessTimeout
	if !lacksLease || p.getCountedNode(replicaset.Standby).isUp() {
		return false
	}
	if !witness.isUp() || p.cluster.GetOwnerContactAge(witness.Node) < WitnessTimeout {
		return false
	}
	// The placement may first choose other nodes that are cut off. Those stay in the set as retired
	// replicas, so each is tried once.
	return p.cluster.HasNode(witness.Region, func(n Node) bool {
		return p.Replicas.FindByNode(n.Node) == nil && n.isUp() &&
			p.cluster.GetOwnerContactAge(n.Node) < WitnessTimeout/2
	})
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

// findRemoteNode prefers a node whose lost store has just been retired. If it has returned with an
// old disk, that still shortens the backfill.
func (p *planner) findRemoteNode(region string, role replicaset.Role) string {
	previous := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		if !r.IsLost || r.Region != region || !p.IsServing || !p.cluster.GetNode(r.Node).isUp() {
			return false
		}
		return p.cluster.IsEligible(r.Node, role) && (role == replicaset.Witness || p.cluster.CanStoreCopy(r.Node, role))
	})
	if previous != nil {
		return previous.Node
	}
	return p.cluster.FindNode(region, role)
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

// lacksSpaceForRebuild reports whether a retired copy in region needs a rebuild that fits on no node.
func (p *planner) lacksSpaceForRebuild(region string) bool {
	absent := p.findRetiredCopy(func(n Node) bool { return n.Region == region && p.needsRebuild(n) })
	return absent != nil && p.cluster.FindCopyNode(region) == "" && p.chooseCopyNode(region, absent.Node) == ""
}
