package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// clusterView implements reconciler.ClusterView for the group of edit.
type clusterView struct {
	coordinator *Coordinator
	now         time.Duration
	edit        *recordEdit
	// batch may be nil if the caller chooses no node.
	batch *placementBatch
}

func (p *placementBatch) createView(edit *recordEdit) *clusterView {
	return &clusterView{coordinator: p.coordinator, now: p.now, edit: edit, batch: p}
}

func (v *clusterView) getOwner() *node { return v.coordinator.nodes[v.edit.record.Owner.Node] }

// hasReferenceCopy reports whether the named node has the group's reference. A drain waits for the
// comparison of that copy, so it must not keep the copy from becoming the standby or the mirror.
func (v *clusterView) hasReferenceCopy(name string) bool {
	return name == v.edit.record.ReferenceCopy.GetNode()
}

// needsMirrorSpace reports whether n should give up the group's retired mirror. In the owner's
// region the node evicts that copy by itself, and only if it is part of the excess. Its status cannot
// decide that, since it may still count the copy as an owner's. Elsewhere only the record can free it.
func (v *clusterView) needsMirrorSpace(n *node) bool {
	if n.region.name == v.edit.record.Owner.Region {
		return false
	}
	if !n.isUp(v.now) {
		return n.getSettledBytes() > capacity.EvictionLimit.GetBytes(n.status.GetCapacityBytes())
	}
	return n.isFullWithMirrorCopies()
}

// isFullWithMirrorCopies reports whether n, which must be up, lacks space while it keeps its mirrors' copies.
func (n *node) isFullWithMirrorCopies() bool {
	limitBytes := capacity.EvictionLimit.GetBytes(n.status.GetCapacityBytes())
	return n.getSettledBytes()+n.status.MirrorCopyBytes > limitBytes || n.status.IsFull || n.status.IsFirstCopyPaused
}

func (v *clusterView) GetNode(name string) reconciler.Node {
	c, n := v.coordinator, v.coordinator.nodes[name]
	if n == nil {
		return reconciler.Node{}
	}
	described := reconciler.Node{
		Member:              replicaset.DecodeMember(n.getMember()),
		FailureDomain:       n.record.FailureDomain,
		RegionState:         n.region.state,
		Downtime:            c.getDowntime(n, v.now),
		ReplyAge:            v.now - max(n.replyTime, c.observationStart),
		IsReachable:         n.isReachable(v.now),
		IsConnecting:        n.isConnecting(v.now),
		IsLeaving:           isLeaving(v.edit.record, n),
		IsDraining:          n.record.IsDraining && !v.hasReferenceCopy(name),
		IsStopping:          n.record.IsStopping(),
		IsFull:              n.status.GetIsFull(),
		IsCopyPaused:        n.status.GetIsFirstCopyPaused(),
		IsEvictingWitnesses: c.isEvictingWitnessCopies(n),
		CanEvictWitnessCopy: v.now >= n.nextWitnessEvictionTime,
		IsEvictingMirrors:   v.needsMirrorSpace(n),
	}
	switch timeouts := &c.options.Cluster.Timeouts; {
	case n.isHealthy(v.now):
		described.State = reconciler.NodeHealthy
	case n.isUp(v.now):
		described.State = reconciler.NodeImpaired
	case described.Downtime < timeouts.NodeTimeout:
		described.State = reconciler.NodeDown
	case described.Downtime < timeouts.RebuildDelay:
		described.State = reconciler.NodeTimedOut
	default:
		described.State = reconciler.NodeExpired
	}
	return described
}

func (v *clusterView) CountNodes(region string) int { return len(v.coordinator.regions[region].nodes) }

func (v *clusterView) HasNode(region string, isMatch func(reconciler.Node) bool) bool {
	return slices.ContainsFunc(v.coordinator.regions[region].nodes, func(n *node) bool {
		return isMatch(v.GetNode(n.record.Name))
	})
}

func (v *clusterView) ListActiveRegions() (names []string) {
	for _, r := range v.coordinator.regionList {
		if r.isActive() {
			names = append(names, r.name)
		}
	}
	return names
}

func (v *clusterView) ListRemoteRegions() []string {
	return v.batch.ListOtherRegions(v.edit.record.Owner.Region)
}

func (v *clusterView) GetOwnerContactAge(name string) time.Duration {
	return v.coordinator.nodes[name].getPeerSilence(v.edit.record.Owner.Node)
}

func (v *clusterView) IsReachedByOwner(name string) bool {
	return slices.ContainsFunc(v.getOwner().status.GetContacts(), func(contact *wire.PeerContact) bool {
		return contact.Node == name && time.Duration(contact.SilenceNanoseconds) < reconciler.WitnessTimeout
	})
}

func (v *clusterView) CountGroups(name string) int { return len(v.coordinator.nodes[name].groups) }

func (v *clusterView) createRequest(region string, role wire.Role) placement.Request {
	return v.batch.createRequest(v.getOwner(), v.coordinator.regions[region], role, v.edit.record)
}

func (v *clusterView) FindNode(region string, role wire.Role) string {
	return v.batch.FindNode(v.createRequest(region, role))
}

func (v *clusterView) FindWitnessBeside(name string) string {
	return v.batch.FindNodeBeside(name, v.createRequest(v.coordinator.nodes[name].region.name, replicaset.Witness))
}

func (v *clusterView) FindCopyNode(region string) string {
	return v.batch.FindCopyNode(v.createRequest(region, replicaset.Standby))
}

func (v *clusterView) FindMirrorDestination() string {
	return v.batch.FindDestination(v.edit.record, v.edit.record.Owner.Node, replicaset.Mirror)
}

func (v *clusterView) FindMirrorCopyNode() string {
	return v.batch.FindMirrorCopyNode(v.createRequest(v.edit.record.Owner.Region, replicaset.Mirror))
}

func (v *clusterView) FindSuccessor() string {
	return v.batch.FindSuccessor(v.edit.record, v.getOwner().record.IsDraining || v.getOwner().isSlow())
}

func (v *clusterView) IsEligible(name string, role wire.Role) bool {
	return v.batch.isEligible(v.coordinator.nodes[name], v.getOwner(), role, v.edit.record)
}

func (v *clusterView) CanMirror(name string) bool {
	if v.hasReferenceCopy(name) {
		return v.batch.CanMirrorOwner(name, v.edit.record.Owner.Node)
	}
	return v.batch.isEligible(v.coordinator.nodes[name], v.getOwner(), replicaset.Mirror, nil)
}

func (v *clusterView) CanStoreCopy(name string, role wire.Role) bool {
	switch role {
	case replicaset.Mirror:
		n := v.coordinator.nodes[name]
		return v.batch.PermitsMirror(v.getOwner().record, n.record) && n.isUp(v.now) && !isLeaving(v.edit.record, n) &&
			v.batch.CanStartMirrorCopy(name, v.edit.record)
	case replicaset.Witness:
		return v.batch.CanStoreFurtherCopy(name, v.edit.record)
	}
	return v.batch.CanStoreCopy(name, v.edit.record)
}

func (v *clusterView) ShouldMoveWitness(witnessName, spareName string) bool {
	return v.batch.ShouldMoveWitness(v.edit.record, witnessName, spareName)
}
