package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Without the owner, a recovery must seal every remote follower. A standby in a failed region or
// on a node that has timed out would block the promotion of the mirror. It is retired until it returns.

// isStandbyBlockingPromotion reports whether the standby on n is absent in that way, and both the
// mirror and the witness are current. The same applies to the promotion of a full witness.
func (c *Coordinator) isStandbyBlockingPromotion(
	record *wire.GroupRecord, status *wire.GroupStatus, n *node, now time.Duration,
) bool {
	isAbsent := n.region.isFailed() || c.isTimedOut(n, now) && !c.needsStandbyRebuild(record, n, now)
	isBlocking := isAbsent && status.IsMirrorComplete || c.isStandbyBlockingFailover(record, status, n, now)
	if !isBlocking || !status.IsServing {
		return false
	}
	witness := c.findStore(record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember())
	return witness.isUp(now) && time.Duration(status.LagNanoseconds) < maxMoveLag
}

// recordRetainedEnd tells later owners, which cannot hear a suspended standby, what it holds.
// An optional copy does not count, since its node may evict it.
func (c *Coordinator) recordRetainedEnd(follower *wire.Follower, status *wire.GroupStatus) {
	if follower.Number == status.StandbyNumber && follower.ReplacedNode == "" {
		follower.RetainedEnd = status.AbsentStandbyEnd
	}
}

// findSuspendedStandby returns the node of the last standby of a record that counts none, unless
// that node has timed out or cannot take the role again. Otherwise it returns nil.
func (c *Coordinator) findSuspendedStandby(record *wire.GroupRecord, now time.Duration) *node {
	if record.FindCountedFollower(wire.Role_ROLE_STANDBY) != nil {
		return nil
	}
	witnessRegion := record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetRegion()
	for _, follower := range slices.Backward(record.Followers) {
		switch n := c.findStore(follower.Member); {
		case n == nil || follower.Role != wire.Role_ROLE_STANDBY || follower.AwaitedNode != "":
		case n.region.name == witnessRegion || n.region.name == record.Owner.Region:
		case !c.needsStandbyRebuild(record, n, now):
			return n
		}
	}
	return nil
}

// planStandbyReturn counts a suspended standby again once it is up. It needs only what it missed.
func (c *Coordinator) planStandbyReturn(edit *recordEdit, now time.Duration) {
	n := c.findSuspendedStandby(edit.record, now)
	if !n.isUp(now) || n.region.isFailed() {
		return
	}
	if edit.record.FindFollower(n.record.Name).State == wire.FollowerState_FOLLOWER_STATE_RETIRED {
		edit.addFollower(n, wire.Role_ROLE_STANDBY)
	}
}

// findListedStandby returns the counted standby, or else the suspended one, or else nil.
func (c *Coordinator) findListedStandby(record *wire.GroupRecord) *wire.Member {
	if n := c.findSuspendedStandby(record, c.getTime()); n != nil {
		return n.getMember()
	}
	return record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember()
}
