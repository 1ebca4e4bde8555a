package reconciler

import (
	"slices"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// SelectActions returns the next transaction towards target, with at most one action for each node.
func SelectActions(target Target, replicas replicaset.Set) []replicaset.Action {
	var actions []replicaset.Action
	addAction := func(kind replicaset.ActionKind, assignment replicaset.Assignment) {
		if kind != "" {
			actions = append(actions, replicaset.Action{Kind: kind, Assignment: assignment})
		}
	}
	members := listMembers(target, replicas)
	for _, m := range members {
		m.Assignment = replicas.RestrictAction(replicaset.Action{Kind: replicaset.Reassign, Assignment: m.Assignment}).Assignment
		addAction(selectMemberAction(m, replicas.FindByNode(m.Node)), m.Assignment)
	}

	// A replica that this transaction changes covers no other, so removals are decided last.
	var unassigned []*replicaset.Replica
	for index := range replicas.Replicas {
		switch replica := &replicas.Replicas[index]; {
		case slices.ContainsFunc(members, func(m member) bool { return m.Node == replica.Node }):
		case !replica.MayGrantLease():
			unassigned = append(unassigned, replica)
		case replica.Status == replicaset.Outgoing: // SelectReleases retires it.
		case replica.Node == target.SuspendedNode:
			addAction(replicaset.Suspend, replica.Assignment)
		default:
			addAction(replicaset.StopCounting, replica.Assignment)
		}
	}
	remaining := replicas.ApplyActions(actions...)
	for _, replica := range unassigned {
		switch {
		case !slices.Contains(target.RetainedNodes, replica.Node) && remaining.CanRemove(replica):
			addAction(replicaset.Remove, replica.Assignment)
		case replica.Status != replicaset.Retired || replica.IsSuccessor:
			addAction(replicaset.Retire, replica.Assignment)
		}
	}
	return actions
}

// IsSteady reports whether replicas is exactly a final target: no action is due, and no timer runs.
func IsSteady(target Target, replicas replicaset.Set) bool {
	isUncounted := func(r *replicaset.Replica) bool { return r.Status != replicaset.Counted }
	return target.IsFinal && replicas.FindLast(isUncounted) == nil && len(SelectActions(target, replicas)) == 0
}

// member is an assignment of the target, with the status that it should have after this
// transaction.
type member struct {
	replicaset.Assignment
	status replicaset.Status
}

// listMembers returns the counted members of target, and then its learners.
func listMembers(target Target, replicas replicaset.Set) []member {
	counted := make([]member, 0, len(target.Slots))
	var learners []member
	for _, slot := range target.Slots {
		if hasCaughtUp(slot.Replacement, replicas) {
			slot = Slot{Holder: slot.Replacement}
		}
		if slot.Holder != nil {
			counted = append(counted, member{*slot.Holder, replicaset.Counted})
		}
		if slot.Replacement != nil {
			learners = append(learners, member{*slot.Replacement, replicaset.Learner})
		}
	}
	if target.NextMirror != nil {
		learners = append(learners, member{*target.NextMirror, replicaset.Learner})
	}
	return append(counted, learners...)
}

func hasCaughtUp(replacement *replicaset.Assignment, replicas replicaset.Set) bool {
	if replacement == nil || replacement.Content != replicaset.Full {
		return false
	}
	learner := replicas.FindByRole(replacement.Role, replicaset.Learner)
	return learner.IsCaughtUp() && learner.Member == replacement.Member
}

// selectMemberAction returns the action that brings replica, which may be nil, closer to m, or "".
func selectMemberAction(m member, replica *replicaset.Replica) replicaset.ActionKind {
	isNew := replica == nil || replica.Status == replicaset.Retired || replica.Member != m.Member
	isDemoted := !isNew && replica.Status == replicaset.Counted && m.status == replicaset.Learner
	switch {
	case replica != nil && replica.Status == replicaset.Outgoing:
		return "" // The owner must not count it again while its removal could still commit.
	case (isNew || isDemoted) && replica.MayGrantLease():
		panic("the target replaces the counted remote replica on node " + m.Node + " in one step")
	case isNew && m.status == replicaset.Counted:
		return replicaset.AddCounted
	case isNew || isDemoted:
		return replicaset.AddLearner
	case replica.Status != m.status:
		return replicaset.Count
	case replica.Assignment != m.Assignment:
		return replicaset.Reassign
	}
	return ""
}
