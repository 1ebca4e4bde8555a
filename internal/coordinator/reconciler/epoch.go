package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// SelectFailoverActions reassigns the followers after a remote one has become group.Owner. The
// former owner becomes the standby, whose copy needs only what changes from now on. The follower in
// the third region is the witness, and every other copy stays as a source. The recovery has ended
// all leases, so a remote replica retires in one step.
func SelectFailoverActions(group *Group, cluster ClusterView, formerOwnerNode string) (actions []replicaset.Action) {
	p := &planner{Group: group, cluster: cluster}
	witness := p.findFailoverWitness()
	for _, r := range group.Replicas.Replicas {
		action := replicaset.Action{Kind: replicaset.Retire, Assignment: r.Assignment}
		switch {
		case r.Node == group.Owner.Node:
			action.Kind = replicaset.Remove
		case witness != nil && r.Node == witness.Node:
			action.Kind, action.Assignment = replicaset.Reassign, *p.createAssignment(r.Node, replicaset.Witness)
		}
		actions = append(actions, action)
	}
	if cluster.GetNode(formerOwnerNode).State != NodeRemoved {
		standby := p.createAssignment(formerOwnerNode, replicaset.Standby)
		actions = append(actions, replicaset.Action{Kind: replicaset.AddCounted, Assignment: *standby})
	}
	return actions
}

// findFailoverWitness returns one counted follower outside the new owner's region, or nil.
func (p *planner) findFailoverWitness() *replicaset.Replica {
	for _, role := range [...]replicaset.Role{replicaset.Standby, replicaset.Witness, replicaset.Spare} {
		if r := p.Replicas.FindByRole(role, replicaset.Counted); r != nil && !r.IsLost && r.Region != p.Owner.Region {
			return r
		}
	}
	return nil
}

// ComputeEpochTarget returns the target of an epoch that no owner has reported on yet.
// It keeps every replica as it is, and only fills the vacant slots.
func ComputeEpochTarget(group *Group, cluster ClusterView) Target {
	p := &planner{Group: group, cluster: cluster}
	remote := remoteTarget{
		standby: p.getPresentSlot(replicaset.Standby),
		witness: p.getPresentSlot(replicaset.Witness),
	}
	remote.suspended = p.findSuspendedStandby(remote)
	p.fillRemoteSlots(&remote)
	p.fillSharedWitness(&remote)
	spare := p.getPresentSlot(replicaset.Spare)
	if standby := remote.standby.Holder; standby != nil && spare.Holder != nil && standby.Region == spare.Holder.Region {
		remote.standby = p.getPresentSlot(replicaset.Standby) // A later plan replaces the spare with it.
	}
	mirror := p.getPresentSlot(replicaset.Mirror)
	p.fillMirrorSlot(&mirror)
	target := Target{Slots: []Slot{remote.standby, remote.witness, spare, mirror}}
	for _, replica := range group.Replicas.Replicas {
		target.RetainedNodes = append(target.RetainedNodes, replica.Node)
	}
	return target
}
