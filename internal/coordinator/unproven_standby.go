package coordinator

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// An owner assumes that a standby which it has not heard in its epoch has a copy, unless the record says otherwise.

// planUnprovenStandby updates is_standby_unproven in the successor of previous. status is nil for a new epoch.
func planUnprovenStandby(previous *wire.GroupRecord, status *wire.GroupStatus, edit *recordEdit) {
	standby := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if standby == nil {
		return
	}
	if isUnproven := isStandbyUnproven(previous, status, standby); isUnproven != edit.record.IsStandbyUnproven {
		edit.editRecord().IsStandbyUnproven = isUnproven
	}
}

// isStandbyUnproven judges standby by the role that its store has in previous, which status describes.
func isStandbyUnproven(previous *wire.GroupRecord, status *wire.GroupStatus, standby *wire.Follower) bool {
	switch entry := previous.FindFollower(standby.Member.Node); {
	case proto.Equal(standby.Member, previous.Owner):
		return false
	case !proto.Equal(standby.Member, entry.GetMember()) || entry.AwaitedNode != "" || !storesReplica(entry):
		return true
	case entry.GetBaseRole() == wire.Role_ROLE_WITNESS:
		return entry != previous.FindCountedFollower(wire.Role_ROLE_WITNESS) || !status.GetIsWitnessComplete()
	case entry == previous.FindLearner(wire.Role_ROLE_STANDBY):
		return !status.GetIsLearnerReady()
	case entry != previous.FindCountedFollower(wire.Role_ROLE_STANDBY):
		return previous.IsStandbyUnproven
	}
	return status.GetProtection() == wire.Protection_PROTECTION_EXPOSED || previous.IsStandbyUnproven && !status.GetIsStandbyComplete()
}
