package reconciler

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/replicaset"
)

// A witness with Full content is replaced as soon as any other. Its replacement holds only the log
// until rebuild_delay has passed, and gives the slot back if the copy returns before that.

// WitnessTimeout is the downtime after which a witness without data is replaced or dropped.
// A recovery must seal every counted remote follower, so it would block a failover.
const WitnessTimeout = 3 * time.Second

// mustReleaseWitness reports whether the counted witness gives up its slot.
func (p *planner) mustReleaseWitness(witness *replicaset.Replica) bool {
	node := p.cluster.GetNode(witness.Node)
	// A former standby stays until its successor's first copy is complete, so that it can take the
	// role back if the move is abandoned. Its node could not free the copy any sooner.
	isFallback := witness.Progress.IsComplete && p.IsStandbyUnproven && node.isUp()
	needsReplacement := node.IsLeaving && !isFallback || p.isWitnessCutOff(node)
	if !node.isUp() {
		standby := p.getCountedNode(replicaset.Standby)
		if node.isSilent() && standby.isUp() && standby.Region == node.Region {
			return true // It would block a takeover, and no region's failure can need its seal.
		}
		if witness.Progress.IsReleased && (node.RegionState == RegionFailed || node.Downtime >= WitnessTimeout) {
			return true
		}
		// A witness that other nodes still reach blocks a failover too, if it cannot be sealed.
		needsReplacement = needsReplacement || node.isTimedOut() || node.ReplyAge >= p.Policy.NodeTimeout
		// The owner has no lease after the loss of a failure domain with both followers.
		needsReplacement = needsReplacement || node.isSilent() && standby.isSilent() && node.sharesFailureDomain(standby)
	}
	if !needsReplacement {
		return false
	}
	hasReplacement := p.cluster.FindNode(node.Region, replicaset.Witness) != ""
	if !hasReplacement && node.IsDraining {
		p.addBlockedReason(node.Node, "a new witness waits, because %s", describeMissingNode(node.Region))
	}
	return hasReplacement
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

// chooseWitnessCopy returns the holder of the witness slot, with the content that it can have now.
func (p *planner) chooseWitnessCopy(t remoteTarget) *replicaset.Assignment {
	holder, node := t.witness.Holder, p.getNode(t.witness.Holder)
	switch witness := p.findReplica(holder); {
	case p.Policy.WitnessContent != replicaset.Full || !node.isUp():
	case holder.Content != replicaset.Full:
		if name := p.chooseWitnessCopyNode(t); name != "" && !p.cluster.GetNode(name).IsLeaving &&
			t.standby.findAssignment(name) == nil {
			holder = p.createAssignment(name, replicaset.Witness)
			holder.Content = replicaset.Full
		}
	case witness.ReceivesLog() && p.mustEvictWitnessCopy(witness) && p.Replicas.CanEvictWitnessCopy(witness):
		if node.CanEvictWitnessCopy {
			holder.Content = replicaset.LogOnly
		}
	case node.IsCopyPaused && !witness.GetProgress().IsComplete && !p.hasUrgentWait():
		p.addBlockedReason(node.Node, "the second remote copy waits, because node %s needs its remaining space "+
			"for writes. %s", node.Node, SpaceAdvice)
	}
	return holder
}

// mustEvictWitnessCopy reports whether replica, a second remote copy, gives its space to writes.
// A synchronous group keeps one copy in each remote region, unless that copy has no room to become
// complete: its flushes would otherwise rely on a standby whose disk may be lost while its node is down.
func (p *planner) mustEvictWitnessCopy(replica *replicaset.Replica) bool {
	node := p.cluster.GetNode(replica.Node)
	isStalled := replica.Progress.IsOutOfSpace && node.IsCopyPaused
	isBesideStandby := p.getCountedNode(replicaset.Standby).Region == replica.Region
	return node.IsEvictingWitnesses && (!p.Policy.IsSynchronous || isStalled || isBesideStandby)
}

// chooseWitnessCopyNode returns the node that gets the second remote copy now, or "".
// The witness of t is up, and has no copy.
func (p *planner) chooseWitnessCopyNode(t remoteTarget) string {
	witness := p.getNode(t.witness.Holder)
	// The owner needs the standby's lease and confirmations while the witness changes.
	canChangeWitness := p.IsServing && p.findReplica(t.standby.Holder).GetProgress().IsCurrent
	former := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		isOtherCopy := r.Node != witness.Node && t.standby.findAssignment(r.Node) == nil && r.IsPermanentRemoteCopy()
		return isOtherCopy && r.Region == witness.Region && !p.cluster.GetNode(r.Node).IsLeaving &&
			!p.canLeaveStandbyDomain(r, witness.Node)
	})
	if former != nil {
		switch node := p.cluster.GetNode(former.Node); {
		case !node.isUp() && node.Downtime < p.Policy.RebuildDelay && !p.HasRemoteHole:
			return ""
		case !canChangeWitness || !node.canResumeCopy():
		case former.Status == replicaset.Retired:
			return former.Node
		default:
			return "" // Its removal has to finish first.
		}
	}
	switch {
	case !p.IsMeasured || p.isMirrorCopyUrgent():
		return ""
	case !witness.IsLeaving && p.cluster.CanStoreCopy(witness.Node, replicaset.Witness):
		return witness.Node
	case !canChangeWitness:
		return ""
	}
	name := p.cluster.FindCopyNode(witness.Region)
	if name != "" && !p.cluster.CanStoreCopy(name, replicaset.Witness) {
		name = "" // The node has room for a standby, but would soon evict this copy.
	}
	if name == "" && !p.hasUrgentWait() {
		p.addBlockedReason(witness.Node, "the second remote copy waits, because %s, or set --remote-copies 1",
			p.describeMissingSpace(witness.Region, capacity.FurtherCopyLimit))
	}
	return name
}

// hasUrgentWait reports whether the group waits for more than its second remote copy.
func (p *planner) hasUrgentWait() bool { return !p.IsServing || len(p.blockedReasons) > 0 }

// hasCompleteWitness reports whether a failover could promote the witness with only a short fetch.
func (p *planner) hasCompleteWitness() bool {
	witness := p.Replicas.FindByRole(replicaset.Witness, replicaset.Counted)
	return witness.IsCaughtUp() && witness.Content == replicaset.Full
}

// listReusableWitnessCopies returns the nodes whose copy may save the witness a full one.
func (p *planner) listReusableWitnessCopies(t remoteTarget) (names []string) {
	standbyRegion := p.getNode(t.getListedStandby()).Region
	sharesRegion := t.witness.Holder != nil && t.witness.Holder.Region == standbyRegion
	if p.Policy.WitnessContent != replicaset.Full || p.hasCompleteWitness() && !sharesRegion {
		return nil
	}
	for _, r := range p.Replicas.Replicas {
		isInWitnessRegion := r.Region != p.Owner.Region &&
			(r.Region != standbyRegion || sharesRegion && !p.hasCompleteWitness())
		if isInWitnessRegion && r.IsPermanentRemoteCopy() && !p.mustEvictWitnessCopy(&r) {
			names = append(names, r.Node)
		}
	}
	return names
}
