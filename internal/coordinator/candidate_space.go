package coordinator

import (
	"cmp"

	"github.com/epochvol/epochvol/internal/wire"
)

// hasSpaceToFetch reports whether replica should be tried as the candidate of r. A fetch may exceed the limit of
// a full node, which is worthwhile for a standby whose witness would fill up before it had a whole copy.
func (c *Coordinator) hasSpaceToFetch(r *recovery, replica *sealedReplica) bool {
	n := c.findStore(replica.member)
	if n == nil || !n.status.GetIsFull() || replica.getCompleteEnd() >= r.choice.fork {
		return true
	}
	witness := c.findStore(r.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember())
	hasReserve := n.status.LiveBytes+n.status.MirrorCopyBytes < n.status.CapacityBytes
	// A controller that was elected after the owner's failure has no measurement of the group. The standby may have missed trims.
	copyBytes := cmp.Or(uint64(c.getGroupLoad(r.group).DataBytes), replica.DataBytes)
	return hasReserve && witness != nil && witness != n && !c.canHoldWholeCopy(witness, copyBytes)
}

// canHoldWholeCopy is an estimate. It omits what n holds as a witness, which includes a part of that copy.
func (c *Coordinator) canHoldWholeCopy(n *node, copyBytes uint64) bool {
	otherBytes := min(uint64(c.fleet.GetAssignedBytes(n.record.Name)), n.status.GetLiveBytes())
	return otherBytes+copyBytes <= n.status.GetCapacityBytes()
}
