package coordinator

import (
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file has the setting remote_copies, and a failover's choice between two remote copies.

const (
	// A complete copy that lacks at most maxTailSequenceCount sequences, or the writes of
	// maxTailDuration, needs only a short fetch.
	maxTailSequenceCount = 256
	maxTailDuration      = 5 * time.Second
)

// setRemoteCopies applies remoteCopies to next, unless it is 0.
func (c *Coordinator) setRemoteCopies(next *wire.GroupRecord, remoteCopies uint32) error {
	if remoteCopies > 1 && !c.hasFormatVersion(4) {
		return createError(connect.CodeFailedPrecondition,
			"remote_copies %d needs format version 4: finish the upgrade that `epochvol status` describes", remoteCopies)
	}
	if remoteCopies != 0 {
		next.RemoteCopies = remoteCopies
	}
	return nil
}

// applySynchronousDefault follows the creation of a synchronous volume in next, or a change to that mode.
func (c *Coordinator) applySynchronousDefault(next *wire.GroupRecord) {
	if next.RemoteCopies == 0 && c.hasFormatVersion(4) {
		next.RemoteCopies = wire.MaxRemoteCopies
	}
}

// applyCreatedRemoteCopies sets remote_copies in next, the group to which request adds volumes.
func (c *Coordinator) applyCreatedRemoteCopies(request *epochvolv1.CreateVolumesRequest, next *wire.GroupRecord) error {
	if request.Mode == modeSync {
		c.applySynchronousDefault(next)
	}
	return c.setRemoteCopies(next, request.RemoteCopies)
}

// rankRemoteCopy orders the candidates of a group with two remote copies, whose ends usually differ
// by a few writes. The rank is 2 for the counted or suspended standby and 1 for any other replica,
// if that needs neither a long fetch nor a comparison. Otherwise it is 0.
// A group has two such copies too while the witness keeps a rebuilt one beside an uncompared standby.
func (c *Coordinator) rankRemoteCopy(r *recovery, replica *sealedReplica) int {
	follower, end := r.record.FindFollower(replica.member.Node), replica.getCompleteEnd()
	standby := r.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	mayReplaceStandby := end > 0 && r.record.ReferenceCopy == nil && standby != nil && c.needsComparison(r.record, standby)
	if !r.record.NeedsWitnessCopy() && !mayReplaceStandby || follower == nil || end < replica.getEnd() || c.needsComparison(r.record, follower) {
		return 0
	}
	missingDuration := time.Duration(r.choice.forkUnixNanoseconds - replica.EndUnixNanoseconds).Abs()
	isRecent := replica.EndUnixNanoseconds != 0 && missingDuration <= maxTailDuration
	switch {
	case end == 0 && r.record.IsStandbyUnproven, end+maxTailSequenceCount < r.choice.fork && !isRecent:
		return 0
	case follower.Member.Node == c.findListedStandby(r.record).GetNode():
		return 2
	}
	return 1
}

// isEvictingWitnessCopies reports whether n needs the space of its witnesses' copies.
// capacity.CopyLimit is below every fill at which a write can fail.
func (c *Coordinator) isEvictingWitnessCopies(n *node) bool {
	return n.status.GetIsFull() || c.fleet.HasClaims(n.record.Name) ||
		n.getSettledBytes() > capacity.CopyLimit.GetBytes(n.status.GetCapacityBytes())
}
