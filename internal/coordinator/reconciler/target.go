package reconciler

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/replicaset"
)

// SpaceAdvice ends each reason that is a lack of space.
const SpaceAdvice = "Add a node or free space"

// Slot is one follower that the policy requires.
type Slot struct {
	// Holder is to be counted now. It is nil if the slot is vacant.
	Holder *replicaset.Assignment
	// Replacement, unless it is nil, is to be a learner. With Full content it replaces Holder as
	// soon as it has caught up.
	Replacement *replicaset.Assignment
}

// BlockedReason says why the target falls short of the policy.
type BlockedReason struct {
	// Node is the node whose replica or role waits.
	Node    string
	Message string
}

// Shortage is a copy that the policy requires, and that fits on no node of Region.
type Shortage struct {
	Region string
	Role   replicaset.Role
}

// Target is the followers that a group should have, given the present state of the cluster.
// A replica that it does not name is to be removed.
type Target struct {
	Slots []Slot
	// NextMirror, unless it is nil, stays a learner until a planned move makes it the mirror.
	NextMirror *replicaset.Assignment
	// SuspendedNode has a standby that is not to be counted until it returns, or is empty.
	SuspendedNode string
	// RetainedNodes have replicas without a slot, whose data may save a later copy.
	RetainedNodes  []string
	BlockedReasons []BlockedReason
	Shortages      []Shortage
	// IsFinal means that the target meets the policy on healthy nodes. No timeout runs and nothing
	// waits for space or for a node, so only a change of the group or of those nodes can change it.
	IsFinal bool
}

// planner holds the inputs of one computation, and collects its blocked reasons.
type planner struct {
	*Group
	cluster        ClusterView
	blockedReasons []BlockedReason
	shortages      []Shortage
}

// ComputeTarget returns the target of a group to which the actions of SelectReleases are applied.
func ComputeTarget(group *Group, cluster ClusterView) Target {
	p := &planner{Group: group, cluster: cluster}
	p.requireSecondCopy()
	remote := p.computeRemoteTarget()
	mirror := p.computeMirrorSlot()
	return Target{
		Slots:          []Slot{remote.standby, remote.witness, remote.spare, mirror},
		NextMirror:     p.findNextMirror(remote),
		SuspendedNode:  remote.getSuspendedNode(),
		RetainedNodes:  append(p.listReusableMirrors(mirror), p.listReusableWitnessCopies(remote)...),
		BlockedReasons: p.blockedReasons,
		Shortages:      p.shortages,
		IsFinal:        p.isRemoteTargetFinal(remote) && p.isMirrorSlotFinal(mirror),
	}
}

// getPresentSlot returns the slot that would leave the replicas of role unchanged.
func (p *planner) getPresentSlot(role replicaset.Role) (slot Slot) {
	if counted := p.Replicas.FindByRole(role, replicaset.Counted); counted != nil {
		slot.Holder = new(counted.Assignment)
	}
	if learner := p.Replicas.FindByRole(role, replicaset.Learner); learner != nil {
		slot.Replacement = new(learner.Assignment)
	}
	return slot
}

// findAssignment returns the assignment of the node called name, or nil.
func (s Slot) findAssignment(name string) *replicaset.Assignment {
	for _, assignment := range [...]*replicaset.Assignment{s.Holder, s.Replacement} {
		if assignment != nil && assignment.Node == name {
			return assignment
		}
	}
	return nil
}

// createAssignment returns role with its default content on the named node, or nil if name is
// empty.
func (p *planner) createAssignment(name string, role replicaset.Role) *replicaset.Assignment {
	if name == "" {
		return nil
	}
	assignment := &replicaset.Assignment{Member: p.cluster.GetNode(name).Member, Role: role}
	// A store that becomes the witness keeps its copy, which its owner would otherwise release.
	keepsCopy := p.Policy.WitnessContent == replicaset.Full && p.Replicas.FindByNode(name).IsPermanentRemoteCopy()
	if role == replicaset.Standby || role == replicaset.Witness && keepsCopy {
		assignment.Content = replicaset.Full
	}
	return assignment
}

// getNode returns the node of assignment, or the zero value if assignment is nil or its store is
// lost.
func (p *planner) getNode(assignment *replicaset.Assignment) Node {
	if assignment != nil {
		if node := p.cluster.GetNode(assignment.Node); node.StoreID == assignment.StoreID {
			return node
		}
	}
	return Node{}
}

// findReplica returns the replica that already has the store and the role of assignment, or nil.
func (p *planner) findReplica(assignment *replicaset.Assignment) *replicaset.Replica {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		return assignment != nil && r.Member == assignment.Member && r.Role == assignment.Role
	})
}

// findRetiredCopy returns the most recently added retired replica with Full content whose node
// isAccepted accepts, or nil.
func (p *planner) findRetiredCopy(isAccepted func(Node) bool) *replicaset.Replica {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		isRetiredCopy := r.Status == replicaset.Retired && r.Content == replicaset.Full && !r.IsLost
		return isRetiredCopy && isAccepted(p.cluster.GetNode(r.Node))
	})
}

// findUsableReference returns the reference copy if it could catch up now, or nil.
func (p *planner) findUsableReference() *replicaset.Replica {
	return p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		return r.IsAuthoritative() && p.getNode(&r.Assignment).canResumeCopy()
	})
}

// hasAvailableNode reports whether region has an available node that the group is not leaving.
func (p *planner) hasAvailableNode(region string) bool {
	return p.cluster.HasNode(region, func(n Node) bool { return n.isAvailable() && !n.IsLeaving })
}

// isSlotFinal reports whether slot has only a holder, on a node that gives no reason for a change.
func (p *planner) isSlotFinal(slot Slot) bool {
	node := p.getNode(slot.Holder)
	return slot.Replacement == nil && node.isAvailable() && !node.IsLeaving && node.RegionState == RegionActive
}

func (p *planner) addBlockedReason(nodeName, format string, arguments ...any) {
	reason := BlockedReason{Node: nodeName, Message: fmt.Sprintf(format, arguments...)}
	p.blockedReasons = append(p.blockedReasons, reason)
}

func (p *planner) describeMissingSpace(region string, limit capacity.Percent) string {
	return fmt.Sprintf("no available node of region %s has room for its %s within %d%% of the node's capacity. %s",
		region, humanize.IBytes(uint64(p.DataBytes)), limit, SpaceAdvice)
}

func describeMissingNode(region string) string {
	return fmt.Sprintf("region %s has no other node that is up, healthy and not draining. Start or add a node", region)
}
