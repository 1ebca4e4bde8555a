package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// While a group's remote copy is in a failed region, its mirror is the second reachable copy.
// A copy within the region finishes much sooner than one between regions, so it comes first.

// hasReachableRemoteCopy reports whether a counted remote replica is complete, in an active region.
func (p *planner) hasReachableRemoteCopy() bool {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		if !r.MayGrantLease() || r.Content != replicaset.Full || !r.Progress.IsComplete {
			return false
		}
		node := p.cluster.GetNode(r.Node)
		return node.isUp() && node.RegionState == RegionActive
	}) != nil
}

// lacksRemoteCopy reports whether a region's failure has left the group without a reachable
// remote copy.
func (p *planner) lacksRemoteCopy() bool {
	isInFailedRegion := func(name string) bool { return p.cluster.GetNode(name).RegionState == RegionFailed }
	return !p.hasReachableRemoteCopy() && p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		return r.Role == replicaset.Standby && (isInFailedRegion(r.Node) || isInFailedRegion(r.ReplacedNode))
	}) != nil
}

// requireSecondCopy raises the policy of a group with one local copy to two, from its failover until
// it has a remote copy again.
func (p *planner) requireSecondCopy() {
	if p.Policy.MirrorContent == replicaset.Full || !p.Policy.IsAwayFromHome {
		return
	}
	mirror := p.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	isSecondCopy := mirror != nil && mirror.Content == replicaset.Full && !p.hasReachableRemoteCopy()
	if isSecondCopy || p.lacksRemoteCopy() {
		p.Group = new(*p.Group)
		p.Policy.MirrorContent = replicaset.Full
	}
}

// isMirrorCopyUrgent reports whether the mirror is receiving the group's second copy, which
// precedes a copy between regions unless the remote stores have a hole.
func (p *planner) isMirrorCopyUrgent() bool {
	mirror := p.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	progress := mirror.GetProgress()
	isCopying := progress.IsCurrent && mirror.Content == replicaset.Full && !progress.IsComplete && !progress.IsEvicted
	return isCopying && p.IsDegraded && p.lacksRemoteCopy()
}
