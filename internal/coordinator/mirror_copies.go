package coordinator

import (
	"cmp"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// mirrorSpace caches the size of the mirror copies that are assigned to each node, for one plan.
type mirrorSpace struct {
	planTime      time.Duration
	assignedBytes map[*node]int64
}

// planMirrorCopies decides whether the mirror and its learner hold a full copy.
// status is nil for a group that is being created.
func (c *Coordinator) planMirrorCopies(edit *recordEdit, status *wire.GroupStatus, now time.Duration) {
	record := edit.record
	learner := record.FindLearner(wire.Role_ROLE_MIRROR)
	counted := record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	isAwaitingCopy := c.trackMirrorAbsence(edit, now)
	for _, mirror := range [...]*wire.Follower{learner, counted} {
		n := c.findStore(mirror.GetMember())
		isEvicted := mirror == cmp.Or(learner, counted) && status.GetMirrorBackfill().GetIsOutOfSpace()
		switch {
		case n == nil || mirror.IsSuccessor || isReferenceCopy(record, mirror):
		case mirror.HoldsCopy:
			if isEvicted || !record.NeedsMirrorCopy() {
				edit.editFollower(mirror).HoldsCopy = false
			}
		case mirror == counted && isAwaitingCopy:
		case record.NeedsMirrorCopy() && !isEvicted && c.reserveMirrorSpace(n, record, now):
			edit.editFollower(mirror).HoldsCopy = true
		}
	}
}

// reserveMirrorSpace is canStoreMirrorCopy, and counts a copy that fits for the rest of the plan.
func (c *Coordinator) reserveMirrorSpace(n *node, record *wire.GroupRecord, now time.Duration) bool {
	if !c.canStoreMirrorCopy(n, record, now) {
		return false
	}
	c.mirrorSpace.assignedBytes[n] += c.fleet.GetGroupLoad(record.Id).DataBytes
	return true
}

// canStoreMirrorCopy reports whether n stays within capacity.MirrorCopyStartLimit with a copy of
// the group of record.
func (c *Coordinator) canStoreMirrorCopy(n *node, record *wire.GroupRecord, now time.Duration) bool {
	var sizeBytes int64
	if g := c.groups[record.Id]; g != nil {
		if sizeBytes = c.getGroupLoad(g).DataBytes; c.getGroupLoad(g).MeasuredCount == 0 {
			return false
		}
	}
	owner := c.nodes[record.Owner.Node]
	if !n.isUp(now) || isLeaving(record, n) || !c.fleet.PermitsMirror(owner.record, n.record) {
		return false
	}
	assignedBytes := c.sumMirrorCopyBytes(n, now)
	otherBytes := max(int64(n.status.LiveBytes), c.fleet.GetAssignedBytes(n.record.Name))
	mirrorBytes := max(int64(n.status.MirrorCopyBytes), assignedBytes+sizeBytes)
	limit := capacity.GetMirrorCopyStartLimit(n.status.HasEvictedMirrorCopy)
	return uint64(otherBytes+mirrorBytes) <= limit.GetBytes(n.status.CapacityBytes)
}

// sumMirrorCopyBytes returns the size of the mirror copies of n once they are complete.
func (c *Coordinator) sumMirrorCopyBytes(n *node, now time.Duration) int64 {
	if c.mirrorSpace.assignedBytes == nil || c.mirrorSpace.planTime != now {
		c.mirrorSpace = mirrorSpace{planTime: now, assignedBytes: map[*node]int64{}}
	}
	sum, isKnown := c.mirrorSpace.assignedBytes[n]
	if isKnown {
		return sum
	}
	for _, g := range n.groups {
		if entry := g.record.FindFollower(n.record.Name); entry.GetHoldsCopy() && !entry.IsSuccessor {
			sum += c.getGroupLoad(g).DataBytes
		}
	}
	c.mirrorSpace.assignedBytes[n] = sum
	return sum
}

// isMirrorComplete reports whether the counted mirror holds a full copy that needs no comparison. status may be nil.
func (c *Coordinator) isMirrorComplete(g *group, status *wire.GroupStatus, now time.Duration) bool {
	mirror := g.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	return status.GetIsMirrorComplete() && mirror.GetHoldsCopy() && !isUnverified(g.record, mirror) &&
		c.findStore(mirror.Member).isUp(now)
}
