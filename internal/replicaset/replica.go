// Package replicaset models the followers of one group: what each is to hold, what the owner has
// reported of it, the actions that change it, and whether it may be removed. It performs no I/O.
//
// The quorum and the nodes store wire.Follower. record.go converts in both directions.
package replicaset

import "github.com/epochvol/epochvol/internal/wire"

// Role is a follower's function in its group.
type Role = wire.Role

// The mirror is inside the owner's region, and the others are outside it.
const (
	Standby = wire.Role_ROLE_STANDBY
	Witness = wire.Role_ROLE_WITNESS
	Mirror  = wire.Role_ROLE_MIRROR
	Spare   = wire.Role_ROLE_SPARE
)

// Status is a replica's stage of membership.
type Status = wire.FollowerState

// A replica passes through these stages in order. It may skip Learner, and a mirror skips Outgoing.
const (
	// Learner receives the log and a backfill. Its leases and confirmations do not count.
	Learner = wire.FollowerState_FOLLOWER_STATE_LEARNER
	// Counted confirms writes, and grants leases if it is remote.
	Counted = wire.FollowerState_FOLLOWER_STATE_COUNTED
	// Outgoing is counted until the owner has read the record, so a recovery must seal it.
	Outgoing = wire.FollowerState_FOLLOWER_STATE_REMOVING
	// Retired receives nothing. It keeps its ranges as a source for recoveries and repairs.
	Retired = wire.FollowerState_FOLLOWER_STATE_RETIRED
)

// Content is what a replica is to hold. Only Progress shows what it does hold.
type Content uint8

// The values of Content.
const (
	// LogOnly is a part of the log, without the older blocks.
	LogOnly Content = iota
	// Full is every block of the group.
	Full
)

// Integrity is the result of comparing a replica with the owner's copy.
type Integrity uint8

// The values of Integrity.
const (
	// Verified needs no comparison.
	Verified Integrity = iota
	// Unverified was in a failed region, and has not matched the owner's copy since.
	Unverified
	// Authoritative is the reference copy: the owner's copy has yet to match this one.
	Authoritative
)

// Member identifies a store. A node with a new disk is another member.
type Member struct {
	Node, Region string
	StoreID      uint64
}

// Assignment is what a store is to do for the group.
type Assignment struct {
	Member
	Role    Role
	Content Content
	// IsSuccessor marks the mirror that is to replace an owner that leaves its node.
	IsSuccessor bool
	// ReplacedNode is set while a standby's copy is optional. It names the unreachable former
	// standby, which keeps its own copy.
	ReplacedNode string
	// AwaitedNode is set for a standby with LogOnly content, the interim standby. It names the
	// absent standby that holds the older blocks.
	AwaitedNode string
}

// Progress is what the owner has reported of a replica. The zero value proves nothing, and every
// action resets the replica to it, since the report describes the previous assignment.
type Progress struct {
	// IsReported means that the owner has read the replica's present assignment and status.
	IsReported bool
	// IsComplete means that the replica holds one range from sequence 0.
	IsComplete bool
	// IsCurrent means that the replica receives the live log.
	IsCurrent bool
	// IsProtecting means that a failover to this standby would meet the recovery time.
	IsProtecting bool
	// IsReleased means that no acknowledged write depends on this witness or mirror.
	IsReleased bool
	// IsEvictable means that the standby's node may still discard its optional copy.
	IsEvictable bool
	// HasOptionalData means that the standby reports a part that it could discard. A witness's copy that
	// became the standby has none, although it replaces an unreachable one.
	HasOptionalData bool
	// IsEvicted means that the node has discarded the copy for lack of space.
	IsEvicted bool
	// IsOutOfSpace means that a witness's node has no room to complete its copy.
	IsOutOfSpace bool
	// CompleteEnd is the sequence through which a standby that the owner hears holds the group.
	CompleteEnd uint64
	// AbsentEnd is the confirmed sequence through which an unresponsive standby holds the group.
	AbsentEnd uint64
}

// Replica is one follower. Its methods accept a nil receiver.
type Replica struct {
	Assignment
	Status    Status
	Integrity Integrity
	Progress  Progress
	// Number is unique within the group. A store that is added again gets a new one.
	Number uint64
	// RetainedEnd is the sequence through which a suspended standby holds the group, or 0.
	RetainedEnd uint64
	// MaxEnd is a sequence that a former mirror's copy does not exceed, or 0 if none is known.
	MaxEnd uint64
	// IsStandbySpaceNeeded means that the replica's node holds a standby, and is short of space.
	IsStandbySpaceNeeded bool
	// IsLost means that the quorum lists another store for the node, or none.
	IsLost bool
	// IsLossUnproven means that the node has not confirmed that, so the store may still exist.
	IsLossUnproven bool
	// IsRepairSource means that the replica may have the last good copy of a corrupt block.
	IsRepairSource bool
}

// GetProgress returns the zero value for a nil replica.
func (r *Replica) GetProgress() Progress {
	if r == nil {
		return Progress{}
	}
	return r.Progress
}

// IsCaughtUp reports whether the replica is complete and receives the live log.
func (r *Replica) IsCaughtUp() bool { return r.GetProgress().IsComplete && r.Progress.IsCurrent }

// IsAuthoritative reports whether the replica is the reference copy.
func (r *Replica) IsAuthoritative() bool { return r != nil && r.Integrity == Authoritative }

// IsPermanentRemoteCopy reports whether the replica is a standby or witness on an existing store,
// and is to hold a full copy that is not optional.
func (r *Replica) IsPermanentRemoteCopy() bool {
	return r != nil && !r.IsLost && r.Role != Mirror && r.Content == Full && r.ReplacedNode == ""
}

// ReceivesLog reports whether the owner may send its log to the replica.
func (r *Replica) ReceivesLog() bool { return r != nil && (r.Status == Counted || r.Status == Learner) }

// MayGrantLease reports whether the owner may be serving on a lease of the replica.
func (r *Replica) MayGrantLease() bool {
	return r != nil && r.Role != Mirror && (r.Status == Counted || r.Status == Outgoing)
}
