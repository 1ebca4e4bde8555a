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
		return n.record.Name != edit.record.ReferenceCopy.GetNode() && !isLeaving(edit.record, n) &&
			n.region == owner.region && p.isEligible(n, owner, role, nil)
	})
	if n != nil {
		edit.addMirrorCopy(n)
	}
}

// addMirrorCopy names n as the mirror's learner, or as the mirror if the record counts none.
func (e *recordEdit) addMirrorCopy(n *node) {
	const role = wire.Role_ROLE_MIRROR
	if e.record.FindCountedFollower(role) == nil {
		e.addFollower(n, role)
	} else {
		e.addLearner(n, role)
	}
	e.record.FindFollower(n.record.Name).HoldsCopy = true
}

func hasUncountedMirrorCopy(record *wire.GroupRecord) bool {
	return slices.ContainsFunc(record.GetFollowers(), func(follower *wire.Follower) bool {
		return follower.HoldsCopy && follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED
	})
}

// absenceCheckpointCount is how often the record gets the elapsed time during one rebuild_delay.
const absenceCheckpointCount = 10

// trackMirrorAbsence reports whether an uncounted mirror has had a copy for less than rebuild_delay.
// It saves the elapsed time in the record, since a later coordinator has another clock.
func (c *Coordinator) trackMirrorAbsence(edit *recordEdit, now time.Duration) bool {
	hasCopy, delay := hasUncountedMirrorCopy(edit.record), c.options.Cluster.Timeouts.RebuildDelay
	saved := time.Duration(edit.record.MirrorAbsenceNanoseconds)
	var elapsed time.Duration
	if g := c.groups[edit.record.Id]; hasCopy && g != nil && hasUncountedMirrorCopy(g.record) {
		elapsed = saved + now - g.mirrorAbsenceTime
	}
	isCheckpointDue := saved < delay && elapsed-saved >= delay/absenceCheckpointCount
	if isCheckpointDue || elapsed < saved {
		edit.editRecord().MirrorAbsenceNanoseconds = int64(elapsed)
	}
	return hasCopy && elapsed < delay
}
