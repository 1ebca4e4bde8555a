package transfer

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Node is the storage node on which a Manager runs.
type Node interface {
	// FindGroup returns nil if the node has no replica of id.
	FindGroup(id store.GroupID) *Group
	GetSource(nodeName string) *Source
	// AwaitDurable returns once every earlier mutation of the store is committed.
	AwaitDurable(task *eventloop.Task)
	// GetNextCommitNumber identifies the commit that will take the present mutations.
	GetNextCommitNumber() uint64
	// AwaitCommitStart requests that commit, and returns once it has started.
	AwaitCommitStart(task *eventloop.Task)
	// HasClients reports whether the node has recently served a read, or stored a write in any role.
	HasClients() bool
	// GetCommittedLogBytes returns the size of the log records, of any role, in the commit that started last.
	GetCommittedLogBytes() int
	// IsReady is false before the node has its assignment, and after it has stopped.
	IsReady() bool
	// IsLocalPeerFetchingPrimaryTail is Manager.IsFetchingPrimaryTail of the region's other nodes, from their heartbeats.
	IsLocalPeerFetchingPrimaryTail() bool
	// AwaitLogSpace returns once the store accepts more unconfirmed log, which may use the reserve.
	AwaitLogSpace(task *eventloop.Task)
	// AwaitReadTurn returns once the share of background work permits a read of costBytes.
	AwaitReadTurn(task *eventloop.Task, costBytes int)
	// CheckStoreError stops the node if err means that the store is unusable, and returns err.
	CheckStoreError(err error) error
}

// Peer is the node from which a Source reads.
type Peer interface {
	// CanConnect reports whether SendRequest may be called.
	CanConnect() bool
	// IsRemote reports whether the peer is in another region.
	IsRemote() bool
	// SendRequest opens a session if there is none. Source.ApplyReply or Source.FailCalls follows.
	SendRequest(request *wire.SourceRequest)
	// CloseSession does nothing if there is no session.
	CloseSession()
	// GetPartialBytes returns what has arrived of the session's undelivered messages, or 0.
	GetPartialBytes() int
	// IsUnreachable reports whether the peer has missed its recent heartbeats.
	IsUnreachable(now time.Duration) bool
	// IsDisconnected reports whether both the heartbeats and a call, which has had no progress
	// for callSilence, have been silent for long enough to abandon the session.
	IsDisconnected(now, callSilence time.Duration) bool
	// GetLogLoad describes the live log that this node sends to the peer.
	GetLogLoad() (queueDelay time.Duration, bytesPerSecond float64)
}

// Replica is a node's replica of one group.
type Replica interface {
	// GetMetadata returns the present metadata. A Group changes only the fields of its transfers.
	GetMetadata() *wire.ReplicaMetadata
	GetState() ReplicaState
	IsVolumeDeleted(volume store.VolumeID) bool
	ReplicaWriter
	ReplicaReader
	PinSet
}

// ReplicaState is valid until the replica changes or the task waits.
type ReplicaState struct {
	End, Horizon store.Sequence
	// ChangeCount is incremented whenever work in progress on the replica becomes invalid.
	ChangeCount                  uint64
	IsSealed                     bool
	IsOwner, IsStandby, IsMirror bool
	// IsReceivingLog means that the owner's stream is flowing, which implies HasOwnerSession.
	HasOwnerSession, IsReceivingLog bool
}

// ReplicaWriter is what a backfill or a fetch needs to add data to a replica.
type ReplicaWriter interface {
	SaveMetadata()
	AppendRecord(record *store.Record)
	// BeginRange adds an empty range at position, if that exceeds the replica's end.
	BeginRange(position store.Sequence)
	AddRange(added store.Range)
	RaiseHorizon(horizon store.Sequence)
	// ReconcileHoles calls Group.ReconcileHoles, and updates what depends on the holes.
	ReconcileHoles()
	// ScheduleConfirmation reports the replica's state to the owner once it is durable.
	ScheduleConfirmation()
	// ReportDamage follows a possible change of Group.GetDamage.
	ReportDamage()
	ScheduleMirrorCommit()
	// StoreMirrorTail appends what a mirror holds only in memory to the store.
	StoreMirrorTail()
	// AwaitSpace returns once the store accepts more data of this replica.
	AwaitSpace(task *eventloop.Task)
	// GetMaxPieceBytes returns how much data may be inserted next, or 0 if there is no space.
	GetMaxPieceBytes() int
	// GetCatchUpFreeBytes returns what the store may gain without pausing a catch-up. It can be negative.
	GetCatchUpFreeBytes() int64
	// GetCopyClass returns the priority of the data that the replica lacks.
	GetCopyClass() capacity.Class
	// MeasureReclaimableSpace frees the overwritten blocks, and updates the allocator's evictable bytes.
	MeasureReclaimableSpace(task *eventloop.Task)
	CanStoreRecord(record *store.Record) bool
}

// ReplicaReader is what a peer's request or a verification needs besides the store.
type ReplicaReader interface {
	// GetTailRecords returns the first records of span from memory. It requires a mirror.
	GetTailRecords(span store.Range, maxBytes int) []*store.Record
	// FindTailBlock reports whether a mirror's tail covers sequence.
	// If so, data is nil unless that record has a good copy of block.
	FindTailBlock(block store.Cursor, sequence store.Sequence) (data []byte, isInTail bool)
	// ReadArchive returns the saved writes that newEpoch did not inherit.
	ReadArchive(
		task *eventloop.Task, newEpoch uint64, after store.Sequence, maxBytes int,
	) ([]*store.Record, error)
	// GetScanHorizon returns the last sequence that may hide a version from a scan through end.
	GetScanHorizon(end store.Sequence) store.Sequence
	// GetKnownProtection assumes nothing of a standby without a confirmation, and counts no other
	// follower that is unreachable. It requires an owner.
	GetKnownProtection() wire.Protection
	// IsOnlyCopy reports whether the replica is an owner without a complete, reachable follower.
	IsOnlyCopy() bool
	// IsOwnerSuspected reports whether the owner's silence makes a failover likely.
	IsOwnerSuspected(now time.Duration) bool
	// PlanVerification may wait for the standby. It returns nil unless the node serves the group.
	PlanVerification(task *eventloop.Task, includesMirror bool) *VerificationPlan
}

// VerificationPlan selects the state and the followers that an owner compares.
type VerificationPlan struct {
	Sequence store.Sequence
	// Followers has the standby, the full witness, the mirror and the next mirror, each only if it is current.
	Followers        []Follower
	IsStandbyOmitted bool
	// Each is empty unless Followers has that follower.
	WitnessNode, MirrorNode, LearnerNode string
}

// Follower is an owner's stream to one follower.
type Follower interface {
	GetNodeName() string
	SendCommand(command *wire.StreamCommand)
	// ResetReplica makes the follower discard its replica, unless a repair may still need it.
	ResetReplica()
	IsClosed() bool
}

// Pin keeps a replica's state at Sequence until the monotonic time Expiry.
type Pin struct {
	Sequence store.Sequence
	Expiry   time.Duration
	// IsEvicted means that the node has removed the pin, because writes need its space.
	IsEvicted bool
	// readerCount is the number of digests that a follower is computing at the pin.
	readerCount int
	// isForDigest is true from the owner's request for the pin until its request to release it.
	isForDigest  bool
	digestPasses map[store.VolumeID]*digestPass
}

// PinSet is the set of states that a replica retains.
type PinSet interface {
	PinSnapshot(snapshotID uint64, sequence store.Sequence)
	AddPin(sequence store.Sequence, expiry time.Duration) (*Pin, error)
	// FindPin returns the first match that does not belong to a drill, or nil.
	FindPin(isMatch func(*Pin) bool) *Pin
	// RemovePin accepts nil, and a pin that is already removed.
	RemovePin(pin *Pin)
	// RemovePinsInside keeps the pins of snapshots, and those at the bounds of span.
	RemovePinsInside(span store.Range)
	// ListPins includes the sequences of snapshots.
	ListPins() []store.Sequence
	// ListSnapshotPins returns a sorted list.
	ListSnapshotPins() []store.Sequence
	// CanUnpinRanges reports whether the replica may give up the states at the ends of its ranges, and
	// no drill or clone would keep their versions. The owner must also report the holes as covered.
	CanUnpinRanges() bool
}
