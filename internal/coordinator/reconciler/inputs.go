// Package reconciler decides how the followers of a group change. It performs no I/O, reads no
// clock, and modifies none of its inputs.
//
// One plan of a group has three stages, whose actions commit in one transaction:
//
//  1. SelectReleases handles lost stores, and the removals that the owner has read.
//  2. ComputeTarget says which store should have each role. All policy is there.
//  3. SelectActions moves each replica one step towards that target: add, catch up, count, stop
//     counting, remove. All rules that protect data are there, so no target can violate them.
//
// journal/reconciler.md gives the reasons.
package reconciler

import (
	"time"

	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// Policy is what the configuration and the operator require of one group.
type Policy struct {
	// HasMirror is false if mirrors are disabled. A successor or a reference copy still gets the role.
	HasMirror bool
	// MirrorContent is what the mirror should hold in the owner's present region.
	MirrorContent replicaset.Content
	// IsDisplaced means that the owner is outside the group's home region, or has taken over from a
	// region that is not active again yet.
	IsDisplaced bool
	// MirrorCopyRegion keeps the copies of its retired mirrors for the group's return, or is empty.
	MirrorCopyRegion string
	// WitnessContent is Full for a group with two remote copies.
	WitnessContent replicaset.Content
	// IsSynchronous means that the group has a synchronous volume.
	IsSynchronous bool
	// MoveRegion is the region that a planned move leads to, or empty.
	MoveRegion string
	// StandbyRegion is the region that the operator has chosen for the standby, or empty.
	StandbyRegion string
	// PrefersWitnessRegion means that the standby's region needs its space, and the witness's has room.
	PrefersWitnessRegion bool
	// NeedsSuccessor means that the group must leave the owner's node.
	NeedsSuccessor bool

	NodeTimeout, RebuildDelay time.Duration
}

// Group is what is known of one group.
type Group struct {
	Policy   Policy
	Owner    replicaset.Member
	Replicas replicaset.Set

	// IsServing and IsSealed are reported by the owner.
	IsServing, IsSealed bool
	// IsPendingClone means that no client is served, because no remote copy is complete yet.
	IsPendingClone bool
	// HasStandbyCloneSource means that the node of that clone's standby has a copy of its source.
	HasStandbyCloneSource bool
	// HasLowLag means that another region holds all but a short tail of the log.
	HasLowLag bool
	// HasMirrorFailed means that the owner cannot use its counted mirror, through no fault of its own.
	HasMirrorFailed bool
	// IsReadyToMove means that the move to Policy.MoveRegion can start now.
	IsReadyToMove bool
	// IsDegraded means that the remote stores hold the whole group, but a failover would wait.
	IsDegraded bool
	// IsStandbyUnproven means that no owner has reported the standby as complete since it got its
	// role.
	IsStandbyUnproven bool
	// HasRemoteHole means that synchronous flushes wait for a complete remote copy.
	HasRemoteHole bool
	// IsOptionalCopyNeeded means that an optional copy may hold sequences that no other remote store
	// has.
	IsOptionalCopyNeeded bool

	// DataBytes and WriteBytesPerSecond are valid if IsMeasured is true.
	IsMeasured                     bool
	DataBytes, WriteBytesPerSecond int64
	Backfill                       Backfill

	// EpochAge is the time since the epoch began.
	EpochAge time.Duration
	// IsStandbyOverdue means that the owner has reported the standby as unusable for RebuildDelay.
	IsStandbyOverdue bool
	// MirrorAbsence is for how long an uncounted mirror has held a copy.
	MirrorAbsence time.Duration
}

// Backfill is the first copy to the standby's learner, or to the standby if it has no learner.
type Backfill struct {
	MissingBytes, TransferredBytes, TotalBytes uint64
	// GroupBytes is the group's size at the time of the other values.
	GroupBytes uint64
}

// isFormerStandbyAhead reports whether a former standby lacks less than the copy that replaces it.
// The data outside the backfill is what the former standby has missed.
func (b Backfill) isFormerStandbyAhead() bool {
	if b.MissingBytes == 0 || b.TransferredBytes == 0 {
		return b.MissingBytes > 0
	}
	missedBytes := b.GroupBytes - min(b.GroupBytes, b.TotalBytes)
	return missedBytes < b.TotalBytes-b.TransferredBytes
}

// NodeState is a node's liveness. A higher value is a better state.
type NodeState uint8

// The downtime of a node does not advance while its region is failed.
const (
	// NodeRemoved is not in the cluster.
	NodeRemoved NodeState = iota
	// NodeExpired has been down for both node_timeout and rebuild_delay.
	NodeExpired
	// NodeTimedOut has been down for node_timeout.
	NodeTimedOut
	// NodeDown has been down for less than node_timeout.
	NodeDown
	// NodeImpaired is up, and slow or stopping.
	NodeImpaired
	// NodeHealthy is up.
	NodeHealthy
)

// RegionState is a region's stage of failure and return.
type RegionState = wire.RegionState

// The values of RegionState.
const (
	RegionActive    = wire.RegionState_REGION_STATE_ACTIVE
	RegionResyncing = wire.RegionState_REGION_STATE_RESYNCING
	RegionFailed    = wire.RegionState_REGION_STATE_FAILED
)

// Node is what is known of one node, from the point of view of one group.
type Node struct {
	// Member is the node's present store.
	replicaset.Member
	// FailureDomain is empty if the node shares none.
	FailureDomain string
	State         NodeState
	RegionState   RegionState
	// Downtime is the observed time since the node was up, and ReplyAge that since it answered a poll.
	Downtime, ReplyAge time.Duration
	// IsReachable means that the node answers polls. It is up once it also reaches another region.
	IsReachable bool
	// IsConnecting means that the node is not up, and that its process has only just started.
	IsConnecting bool
	// IsLeaving means that the group must give up the node: it is draining, or is being rebalanced.
	IsLeaving, IsDraining bool
	// IsStopping means that the node has announced its exit, so that owners release their mirrors.
	IsStopping bool
	// IsFull means that the node refuses writes, and IsCopyPaused that it pauses first copies.
	IsFull, IsCopyPaused bool
	// IsEvictingMirrors means that the node is too full to keep the copies of mirrors.
	IsEvictingMirrors bool
	// IsEvictingWitnesses means that the node is too full to keep the copies of witnesses.
	IsEvictingWitnesses bool
	// CanEvictWitnessCopy is false while the node may still be freeing the last evicted one.
	CanEvictWitnessCopy bool
}

func (n Node) isUp() bool { return n.State >= NodeImpaired }

func (n Node) isTimedOut() bool { return n.State <= NodeTimedOut }

func (n Node) sharesFailureDomain(other Node) bool {
	return n.FailureDomain != "" && n.FailureDomain == other.FailureDomain && n.Region == other.Region
}

// isSilent reports whether the node has been down for WitnessTimeout.
func (n Node) isSilent() bool { return !n.isUp() && n.Downtime >= WitnessTimeout }

// isAvailable reports whether the node may take replicas.
func (n Node) isAvailable() bool {
	return n.State == NodeHealthy && !n.IsDraining && n.RegionState != RegionFailed
}

// canResumeCopy reports whether a replica on the node could start to catch up now.
func (n Node) canResumeCopy() bool { return n.isAvailable() && !n.IsLeaving && !n.IsCopyPaused }

// ClusterView answers queries about the cluster for one group. No method has a side effect.
// The methods named Find return a node's name, or "" if no node qualifies.
type ClusterView interface {
	// GetNode returns the zero value for an unknown name.
	GetNode(name string) Node
	CountNodes(region string) int
	HasNode(region string, isMatch func(Node) bool) bool
	// ListActiveRegions includes the owner's region if that is active.
	ListActiveRegions() []string
	// ListRemoteRegions returns the regions that may have the group's remote followers, best first.
	ListRemoteRegions() []string
	// GetOwnerContactAge returns the time since the named node, which is up, had contact with the
	// owner.
	GetOwnerContactAge(name string) time.Duration
	// IsReachedByOwner reports whether the owner has had contact with the node within WitnessTimeout.
	IsReachedByOwner(name string) bool
	// CountGroups returns the number of groups that have a replica on the node.
	CountGroups(name string) int

	// FindNode prefers a node with free space for role, but accepts any eligible one.
	FindNode(region string, role replicaset.Role) string
	// FindWitnessBeside returns another node of the named node's region for a witness or a spare.
	// It prefers another failure domain.
	FindWitnessBeside(name string) string
	// FindCopyNode accepts only a node with free space for a standby.
	FindCopyNode(region string) string
	// FindMirrorDestination accepts only a node with free space for a mirror.
	FindMirrorDestination() string
	// FindMirrorCopyNode accepts only a node for which CanStoreCopy holds as a mirror.
	FindMirrorCopyNode() string
	// FindSuccessor returns the node that should replace the owner within its region.
	FindSuccessor() string
	// IsEligible reports whether the node may be added in role, whatever its free space.
	IsEligible(name string, role replicaset.Role) bool
	// CanMirror is IsEligible for a mirror on a node that already has a replica.
	CanMirror(name string) bool
	// CanStoreCopy reports whether the node may start a full copy in role.
	CanStoreCopy(name string, role replicaset.Role) bool
	// ShouldMoveWitness reports whether the log for an absent standby lacks space on the witness's
	// node, and has it on the spare's.
	ShouldMoveWitness(witnessName, spareName string) bool
}
