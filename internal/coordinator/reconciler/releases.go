package reconciler

import (
	"github.com/epochvol/epochvol/internal/replicaset"
)

// FloorBound is the sequence that a transaction must raise the group's floor to.
type FloorBound uint8

// A higher value includes the lower ones.
const (
	// FloorUnchanged requires nothing.
	FloorUnchanged FloorBound = iota
	// FloorConfirmed is the owner's `confirmed`, which covers all that a retired follower confirmed.
	FloorConfirmed
	// FloorFork is the epoch's fork, which a lost store may have confirmed in an earlier epoch.
	FloorFork
)

// Releases are the changes that every target implies.
type Releases struct {
	Actions []replicaset.Action
	// Floor must commit in the same transaction as Actions.
	Floor          FloorBound
	BlockedReasons []BlockedReason
}

// SelectReleases takes each lost store out of its role, and retires each outgoing replica that the
// owner no longer counts. Their nodes are then eligible for the target of the same transaction.
func SelectReleases(group *Group, cluster ClusterView) Releases {
	p := &planner{Group: group, cluster: cluster}
	var releases Releases
	for index := range group.Replicas.Replicas {
		replica := &group.Replicas.Replicas[index]
		if kind, floor := p.selectRelease(replica); kind != "" {
			releases.Actions = append(releases.Actions, replicaset.Action{Kind: kind, Assignment: replica.Assignment})
			releases.Floor = max(releases.Floor, floor)
		}
	}
	releases.BlockedReasons = p.blockedReasons
	return releases
}

func (p *planner) selectRelease(replica *replicaset.Replica) (replicaset.ActionKind, FloorBound) {
	switch {
	case replica.Status == replicaset.Outgoing:
		return p.selectRetirement(replica)
	case !replica.IsLost:
		return "", FloorUnchanged
	case p.Replicas.CanRemove(replica):
		return replicaset.Remove, FloorUnchanged
	case replica.MayGrantLease():
		return replicaset.StopCounting, FloorUnchanged
	case replica.Status != replicaset.Retired:
		return replicaset.Retire, FloorUnchanged
	}
	return "", FloorUnchanged
}

// selectRetirement decides the second step of the removal of outgoing.
func (p *planner) selectRetirement(outgoing *replicaset.Replica) (replicaset.ActionKind, FloorBound) {
	switch {
	case p.IsServing && outgoing.IsLost && p.cluster.GetNode(outgoing.Node).IsConnecting:
		return "", FloorUnchanged // The node takes its role again as soon as it is up.
	case p.IsServing:
		return replicaset.Retire, FloorConfirmed
	case !outgoing.IsLost || p.Replicas.FindLast(p.mayRenewLease) != nil:
		return "", FloorUnchanged
	}
	// The owner cannot serve until the node of the lost store is named again.
	return replicaset.Retire, FloorFork
}

// mayRenewLease reports whether replica is counted, remote, and either present or expected back
// soon.
func (p *planner) mayRenewLease(replica *replicaset.Replica) bool {
	if replica.Status != replicaset.Counted || replica.Role == replicaset.Mirror || replica.IsLost {
		return false
	}
	node := p.cluster.GetNode(replica.Node)
	return node.IsReachable || node.IsConnecting || node.RegionState != RegionFailed && !node.isTimedOut()
}
