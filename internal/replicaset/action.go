package replicaset

import (
	"fmt"
	"slices"
)

// ActionKind is a transition of one replica.
type ActionKind string

// The values of ActionKind.
const (
	// AddLearner and AddCounted name a store. A retired replica on it keeps its data.
	AddLearner ActionKind = "add-learner"
	AddCounted ActionKind = "add-counted"
	// Count makes a learner a counted replica.
	Count ActionKind = "count"
	// Reassign changes the assignment, and keeps the status.
	Reassign ActionKind = "reassign"
	// StopCounting is the first step of a counted remote replica's removal.
	StopCounting ActionKind = "stop-counting"
	// Suspend is StopCounting for a standby that is expected to return. It stores what the standby
	// holds, since later owners cannot ask it.
	Suspend ActionKind = "suspend"
	// Retire ends the replication to a replica, which keeps its data.
	Retire ActionKind = "retire"
	// Remove makes the node free the replica.
	Remove ActionKind = "remove"
)

// Action changes the replica on Assignment.Node.
type Action struct {
	Kind ActionKind
	// Assignment is that of the replica after the action.
	Assignment
}

// ApplyActions returns the set after actions, as far as RestrictAction permits each of them.
// Except for an addition, each must name a replica.
func (s Set) ApplyActions(actions ...Action) Set {
	if len(actions) > 0 {
		s.Replicas = slices.Clone(s.Replicas)
	}
	for _, action := range actions {
		action = s.RestrictAction(action)
		isOnNode := func(r Replica) bool { return r.Node == action.Node }
		switch action.Kind {
		case Remove:
			s.Replicas = slices.DeleteFunc(s.Replicas, isOnNode)
		case AddLearner, AddCounted:
			s.LastNumber++
			added := Replica{Number: s.LastNumber}
			if previous := s.FindByNode(action.Node); previous != nil && previous.Member == action.Member {
				added.Integrity, added.IsRepairSource = previous.Integrity, previous.IsRepairSource
			}
			added.applyAction(action)
			s.Replicas = append(slices.DeleteFunc(s.Replicas, isOnNode), added)
		default:
			s.FindByNode(action.Node).applyAction(action)
		}
	}
	return s
}

func (r *Replica) applyAction(action Action) {
	if r == nil {
		panic(fmt.Sprintf("action %s names node %s, which has no replica", action.Kind, action.Node))
	}
	r.Assignment = action.Assignment
	switch action.Kind {
	case AddLearner:
		r.Status = Learner
	case AddCounted, Count:
		r.Status = Counted
	case StopCounting:
		r.Status = Outgoing
	case Suspend:
		r.Status = Outgoing
		if r.ReplacedNode == "" { // The node may evict an optional copy.
			r.RetainedEnd = r.Progress.AbsentEnd
		}
	case Retire:
		r.Status, r.IsSuccessor = Retired, false
	case Reassign, Remove:
	}
	r.Progress = Progress{}
}
