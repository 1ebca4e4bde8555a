package coordinator

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// recordEdit changes a copy of a record, which it makes only if something changes.
type recordEdit struct {
	record    *wire.GroupRecord
	isChanged bool
}

func (e *recordEdit) editRecord() *wire.GroupRecord {
	if !e.isChanged {
		e.record, e.isChanged = proto.CloneOf(e.record), true
	}
	return e.record
}

// applyActions stores and returns the result of actions on replicas, the record's present
// followers.
func (e *recordEdit) applyActions(replicas replicaset.Set, actions ...replicaset.Action) replicaset.Set {
	if len(actions) > 0 {
		replicas = replicas.ApplyActions(actions...)
		replicas.EncodeFollowers(e.editRecord())
	}
	return replicas
}

// applyAction stores an action that depends on no report of the owner.
func (e *recordEdit) applyAction(kind replicaset.ActionKind, assignment replicaset.Assignment) {
	getStoreState := func(*wire.Member) replicaset.StoreState { return replicaset.StoreListed }
	e.applyActions(replicaset.DecodeRecord(e.record, nil, getStoreState), replicaset.Action{Kind: kind, Assignment: assignment})
}

// addFollower counts n in role, unless n is nil.
func (e *recordEdit) addFollower(n *node, role wire.Role) {
	if n != nil {
		member := replicaset.DecodeMember(n.getMember())
		e.applyAction(replicaset.AddCounted, replicaset.Assignment{Member: member, Role: role})
	}
}

// retireMirror takes one step, since no lease or confirmation depends on a mirror or its learner.
func (e *recordEdit) retireMirror(mirror *wire.Follower) {
	e.applyAction(replicaset.Retire, replicaset.DecodeAssignment(mirror))
}
