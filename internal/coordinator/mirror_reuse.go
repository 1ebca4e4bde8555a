package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// An absent mirror or old owner stays in the record as a retired mirror, with its copy. Meanwhile
// the counted mirror holds only the tail. journal/disk-reuse.md gives the reasons.

// retireMirror stops counting a mirror or its learner. One without a copy leaves the record.
func (e *recordEdit) retireMirror(mirror *wire.Follower) {
	if mirror.HoldsCopy {
		e.editFollower(mirror).State = wire.FollowerState_FOLLOWER_STATE_RETIRED
	} else {
		e.dropFollower(mirror.Member.Node)
	}
}

// isMirrorReusable reports whether a retired mirror's copy may still save a full one.
func (c *Coordinator) isMirrorReusable(
	record *wire.GroupRecord, status *wire.GroupStatus, mirror *wire.Follower,
) bool {
	n := c.findStore(mirror.Member)
	if n == nil || n.region.name != record.HomeRegion || isLeaving(record, n) {
		return false
	}
	isReplaced := status.IsMirrorComplete && record.NeedsMirrorCopy()
	hasRoom := n.status.GetLiveBytes() <= capacity.MirrorCopyLimit.GetBytes(n.status.GetCapacityBytes())
	return c.options.Cluster.Replication.Mirror && record.CountLocalCopies() > 1 && !isReplaced && hasRoom
}

// planMirrorReturn sends the log to a retired mirror whose node is back. It is a learner, unless no
// other node holds the tail.
func (c *Coordinator) planMirrorReturn(edit *recordEdit, owner *node, p *placementBatch) {
	const role = wire.Role_ROLE_MIRROR
	if edit.record.FindLearner(role) != nil {
		return
	}
	n := c.findRetiredCopy(edit.record, func(n *node) bool {
		return n.region == owner.region && p.isEligible(n, owner, role, nil)
	})
	if n == nil {
		return
	}
	if edit.record.FindCountedFollower(role) == nil {
		edit.addFollower(n, role)
	} else {
		edit.addLearner(n, role)
	}
	edit.record.FindFollower(n.record.Name).HoldsCopy = true
}

// isAwaitingMirrorCopy reports whether an uncounted mirror has had a copy for less than
// rebuild_delay. It maintains the start of that time.
func (c *Coordinator) isAwaitingMirrorCopy(record *wire.GroupRecord, now time.Duration) bool {
	g := c.groups[record.Id]
	if g == nil {
		return false
	}
	hasCopy := slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		return follower.HoldsCopy && follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED
	})
	g.mirrorAbsenceTime = trackFailure(g.mirrorAbsenceTime, hasCopy, now)
	return hasCopy && now-g.mirrorAbsenceTime < c.options.Cluster.Timeouts.RebuildDelay
}
