package replicaset

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// StoreState is what the quorum knows of a member's store.
type StoreState uint8

// The values of StoreState.
const (
	// StoreListed is the present store of its node.
	StoreListed StoreState = iota
	// StoreUnknown is not listed, and its node has not registered with this quorum.
	StoreUnknown
	// StoreLost has been replaced by another, or its node has been removed.
	StoreLost
)

// DecodeRecord returns the followers of record. status is the owner's report on those followers,
// or nil.
func DecodeRecord(record *wire.GroupRecord, status *wire.GroupStatus, getStoreState func(*wire.Member) StoreState) Set {
	set := Set{
		Owner:           DecodeMember(record.Owner),
		IsOwnerReported: status != nil && !status.IsSealed,
		Replicas:        make([]Replica, len(record.Followers)),
		LastNumber:      record.LastFollowerNumber,
	}
	for index, follower := range record.Followers {
		replica, storeState := &set.Replicas[index], getStoreState(follower.Member)
		*replica = Replica{
			Assignment:     DecodeAssignment(follower),
			Status:         follower.State,
			Integrity:      decodeIntegrity(record, follower.Member.Node),
			Number:         follower.Number,
			RetainedEnd:    follower.RetainedEnd,
			MaxEnd:         record.GetMirrorMaxEnd(follower),
			IsLost:         storeState != StoreListed,
			IsLossUnproven: storeState == StoreUnknown,
			Progress:       Progress{IsReported: status != nil},
		}
		if status == nil || replica.IsLost {
			continue
		}
		replica.Progress = decodeProgress(record, status, follower)
		storesBlocks := replica.Role != Mirror || replica.Content == Full && !replica.Progress.IsEvicted
		replica.IsRepairSource = storesBlocks && slices.Contains(status.Damage.GetAwaitedNodes(), replica.Node)
	}
	return set
}

// EncodeFollowers replaces the followers of record with those of s.
func (s Set) EncodeFollowers(record *wire.GroupRecord) {
	record.Followers, record.LastFollowerNumber = make([]*wire.Follower, len(s.Replicas)), s.LastNumber
	for index, r := range s.Replicas {
		record.Followers[index] = &wire.Follower{
			Member:        &wire.Member{Node: r.Node, Region: r.Region, StoreId: r.StoreID},
			Role:          r.Role,
			State:         r.Status,
			Number:        r.Number,
			ReplacedNode:  r.ReplacedNode,
			HoldsCopy:     r.Role == Mirror && r.Content == Full,
			IsFullWitness: r.Role == Witness && r.Content == Full,
			IsSuccessor:   r.IsSuccessor,
			AwaitedNode:   r.AwaitedNode,
			RetainedEnd:   r.RetainedEnd,
			MaxEnd:        r.MaxEnd,
		}
	}
}

// DecodeMember converts a stored member.
func DecodeMember(member *wire.Member) Member {
	return Member{Node: member.GetNode(), Region: member.GetRegion(), StoreID: member.GetStoreId()}
}

// DecodeAssignment converts the member, the role and the modifiers of a stored follower.
func DecodeAssignment(follower *wire.Follower) Assignment {
	assignment := Assignment{
		Member:       DecodeMember(follower.Member),
		Role:         follower.Role,
		IsSuccessor:  follower.IsSuccessor,
		ReplacedNode: follower.ReplacedNode,
		AwaitedNode:  follower.AwaitedNode,
	}
	if follower.HoldsCopy || follower.IsFullWitness || follower.Role == Standby && follower.AwaitedNode == "" {
		assignment.Content = Full
	}
	return assignment
}

func decodeIntegrity(record *wire.GroupRecord, nodeName string) Integrity {
	switch {
	case record.ReferenceCopy.GetNode() == nodeName:
		return Authoritative
	case slices.Contains(record.UnverifiedNodes, nodeName):
		return Unverified
	}
	return Verified
}

// decodeProgress selects the fields of status that describe follower.
func decodeProgress(record *wire.GroupRecord, status *wire.GroupStatus, follower *wire.Follower) Progress {
	progress := Progress{IsReported: true}
	switch role, state := follower.Role, follower.State; {
	case role == Standby && state == Counted:
		progress.IsComplete, progress.IsCurrent = status.IsStandbyComplete, status.IsStandbyCurrent
		progress.IsProtecting = status.Protection == wire.Protection_PROTECTION_PROTECTED
		progress.IsEvictable = follower.ReplacedNode != "" || status.OptionalCopy != nil
		progress.HasOptionalData, progress.IsEvicted = status.OptionalCopy != nil, status.OptionalCopy.GetIsEvicted()
		progress.AbsentEnd, progress.CompleteEnd = status.AbsentStandbyEnd, status.StandbyCompleteEnd
	case role == Standby && state == Learner:
		progress.IsComplete, progress.IsCurrent = status.IsLearnerReady, status.IsLearnerReady
	case role == Witness && state == Counted:
		progress.IsComplete, progress.IsCurrent = status.IsWitnessComplete, status.IsWitnessCurrent
		progress.IsOutOfSpace = status.WitnessBackfill.GetIsOutOfSpace()
		progress.IsReleased = status.IsStandbyCurrent && (status.IsStandbyComplete || !status.IsWitnessNeeded)
	case role == Mirror && state == Counted:
		progress.IsComplete, progress.IsCurrent = status.IsMirrorComplete, status.IsMirrorSynchronized
		progress.IsReleased = status.IsMirrorReleased
		progress.IsEvicted = status.MirrorBackfill.GetIsOutOfSpace() && record.FindLearner(Mirror) == nil
	case role == Mirror && state == Learner:
		progress.IsComplete, progress.IsCurrent = status.IsMirrorLearnerReady, status.IsMirrorLearnerReady
		progress.IsEvicted = status.MirrorBackfill.GetIsOutOfSpace()
	}
	return progress
}
