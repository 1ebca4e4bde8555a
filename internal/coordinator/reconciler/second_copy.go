package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// While a group's remote copy is in a failed region, its mirror is the second reachable copy.
// A copy within the region finishes much sooner than one between regions, so it comes first.

// countReachableRemoteCopies counts the remote replicas that are counted and complete, in an active region.
func (p *planner) countReachableRemoteCopies() (copyCount int) {
	for index := range p.Replicas.Replicas {
		if r := &p.Replicas.Replicas[index]; r.MayGrantLease() && r.Content == replicaset.Full && r.Progress.IsComplete {
			if node := p.cluster.GetNode(r.Node); node.isUp() && node.RegionState == RegionActive {
				copyCount++
			}
		}
	}
	return copyCount
}

// hasLostStandbyRegion reports whether a standby, or the one that it replaces, is in a failed region.
func (p *planner) hasLostStandbyRegion() bool {
	isInFailedRegion := func(name string) bool { return p.cluster.GetNode(name).RegionState == RegionFailed }
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		return r.Role == replicaset.Standby && (isInFailedRegion(r.Node) || isInFailedRegion(r.ReplacedNode))
	}) != nil
}

// lacksRemoteCopy reports whether a region's failure has left the group without a reachable
// remote copy.
func (p *planner) lacksRemoteCopy() bool {
	return p.countReachableRemoteCopies() == 0 && p.hasLostStandbyRegion()
}

// requireSecondCopy raises the policy of a group with one local copy to two, from its failover until
// it has all its remote copies again.
func (p *planner) requireSecondCopy() {
	remoteCopyCount := 1
	if p.Policy.WitnessContent == replicaset.Full {
		remoteCopyCount = 2
	}
	if p.Policy.MirrorContent == replicaset.Full || !p.Policy.IsDisplaced || p.countReachableRemoteCopies() >= remoteCopyCount {
		return
	}
	mirror := p.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	if mirror != nil && mirror.Content == replicaset.Full || p.hasLostStandbyRegion() {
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
