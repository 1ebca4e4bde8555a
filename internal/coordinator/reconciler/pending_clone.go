package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// A pending clone serves no client until a remote copy is complete, so it does not wait for
// rebuild_delay. Its standby moves to another node of the region, or else to the witness's region.

// isUnusableForClone reports whether a standby on node cannot receive the data of a pending clone.
func (p *planner) isUnusableForClone(node Node) bool {
	return p.blocksClone(node) || p.IsPendingClone && node.RegionState == RegionFailed || p.isCutOffFromClone(node)
}

// isCutOffFromClone reports whether the owner of a pending clone does not reach node, which is up.
// A relay supplies no backfill. It does supply the source's snapshot, which saves a whole copy, so a
// standby with the source's copy has until NodeTimeout.
func (p *planner) isCutOffFromClone(node Node) bool {
	timeout := WitnessTimeout
	if p.HasStandbyCloneSource && node.Node == p.getCountedNode(replicaset.Standby).Node {
		timeout = p.Policy.NodeTimeout
	}
	return p.IsPendingClone && node.isUp() && p.EpochAge >= timeout && !p.cluster.IsReachedByOwner(node.Node)
}

// mustCloneChangeStandbyRegion reports whether only the region of the witness of t can take the
// standby of a pending clone.
func (p *planner) mustCloneChangeStandbyRegion(t remoteTarget) bool {
	if !p.IsPendingClone {
		return false
	}
	listed := t.getListedStandby()
	if listed == nil {
		return !p.hasOtherRemoteNode(t.witness.Holder.Region)
	}
	node := p.getNode(listed)
	return p.isCutOffFromClone(node) || p.isUnusableForClone(node) && p.cluster.FindCopyNode(listed.Region) == ""
}

// reportBlockedClone adds a reason if t leaves a pending clone with an unusable standby.
func (p *planner) reportBlockedClone(t remoteTarget) {
	if listed := t.getListedStandby(); listed != nil && len(p.blockedReasons) == 0 && p.isUnusableForClone(p.getNode(listed)) {
		p.addBlockedReason(listed.Node, "no other region holds the clone yet: its standby on node %s is unreachable "+
			"or slow, and no reachable node has room to replace it. Restore that node or its link", listed.Node)
	}
}
