package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// While a standby is absent, the witness takes the tail. A full copy starts after rebuild_delay,
// and a disk that returns later can still overtake it. journal/disk-reuse.md gives the reasons.

// needsStandbyRebuild reports whether the group stops waiting for its standby on n.
func (c *Coordinator) needsStandbyRebuild(record *wire.GroupRecord, n *node, now time.Duration) bool {
	if !c.isTimedOut(n, now) {
		return false
	}
	return c.getDowntime(n, now) >= c.options.Cluster.Timeouts.RebuildDelay ||
		isLeaving(record, n) || !c.canWitnessTakeTail(record, now)
}

func (c *Coordinator) canWitnessTakeTail(record *wire.GroupRecord, now time.Duration) bool {
	witness := c.findStore(record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember())
	// The silence since the owner's last reply may be the owner's own failure.
	var ownerSilence time.Duration
	if owner := c.nodes[record.Owner.Node]; owner != nil {
		ownerSilence = now - owner.replyTime
	}
	return witness.isUp(now) && !witness.status.IsFirstCopyPaused &&
		witness.getPeerSilence(record.Owner.Node)-ownerSilence < witnessTimeout
}

// canRebuildStandbyInRegion reports whether the standby's node is down, and another node of
// its region has room for the copy.
func (c *Coordinator) canRebuildStandbyInRegion(record *wire.GroupRecord, p *placementBatch) bool {
	const role = wire.Role_ROLE_STANDBY
	counted, owner := record.FindCountedFollower(role), c.nodes[record.Owner.Node]
	return slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		isStandby := follower == counted || counted == nil && follower.Role == role
		return isStandby && n != nil && !n.isUp(p.now) &&
			(record.FindLearner(role) != nil || p.FindCopyNode(p.createRequest(owner, n.region, role, record)) != "")
	})
}

// lacksRoomForRebuild reports whether a retired copy in r has timed out, and no node of r has room
// for a new one. It then sets the group's blockedReason.
func (c *Coordinator) lacksRoomForRebuild(record *wire.GroupRecord, r *region, p *placementBatch) bool {
	isAbsent := func(n *node) bool { return n.region == r && c.needsStandbyRebuild(record, n, p.now) }
	request := p.createRequest(c.nodes[record.Owner.Node], r, wire.Role_ROLE_STANDBY, record)
	return c.findRetiredCopy(record, isAbsent) != nil && p.FindCopyNode(request) == "" &&
		c.chooseCopyNode(c.groups[record.Id], r, p) == nil
}

// findRetiredCopy returns the accepted node of the most recently named retired follower that was
// to hold a full copy, or nil.
func (c *Coordinator) findRetiredCopy(record *wire.GroupRecord, isAccepted func(*node) bool) *node {
	for _, follower := range slices.Backward(record.Followers) {
		switch n := c.findStore(follower.Member); {
		case follower.State != wire.FollowerState_FOLLOWER_STATE_RETIRED:
		case follower.Role != wire.Role_ROLE_STANDBY && !follower.HoldsCopy, follower.AwaitedNode != "":
		case n != nil && isAccepted(n):
			return n
		}
	}
	return nil
}

func canReuseCopy(record *wire.GroupRecord, n *node, p *placementBatch) bool {
	return !isLeaving(record, n) && p.isAvailable(n) && !n.status.IsFirstCopyPaused
}

// planStandbyReuse makes a retired copy in the standby's region a learner, while the standby
// receives its first copy. planReplacement keeps the one that is complete first.
func (c *Coordinator) planStandbyReuse(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	const role = wire.Role_ROLE_STANDBY
	switch standby := edit.record.FindCountedFollower(role); {
	case standby == nil:
	case standby.Number != status.StandbyNumber:
		g.standbyFailTime = 0 // That time describes its predecessor.
	case status.IsStandbyCurrent && status.MissingBytes > 0 && status.LearnerNumber == 0 &&
		edit.record.FindLearner(role) == nil:
		n := c.findRetiredCopy(edit.record, func(n *node) bool {
			return n.region.name == standby.Member.Region && canReuseCopy(edit.record, n, p)
		})
		if n != nil {
			edit.addLearner(n, role)
		}
	}
}

// isFormerStandbyAhead reports whether the former standby lacks less than its replacement, the
// former witness. The data outside the replacement's backfill is what the former standby missed.
func isFormerStandbyAhead(status *wire.GroupStatus) bool {
	backfill, dataBytes := status.Backfill, status.Load.GetDataBytes()
	if status.MissingBytes == 0 || backfill.GetTransferredBytes() == 0 {
		return status.MissingBytes > 0
	}
	missedBytes := dataBytes - min(dataBytes, backfill.EstimatedTotalBytes)
	return missedBytes < backfill.EstimatedTotalBytes-backfill.TransferredBytes
}
