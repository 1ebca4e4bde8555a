package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// mirrorSpace caches the size of the mirror copies that are assigned to each node, for one plan.
type mirrorSpace struct {
	planTime      time.Duration
	assignedBytes map[*node]int64
}

// reserveMirrorSpace counts a copy of the group of record on n for the rest of the plan.
func (c *Coordinator) reserveMirrorSpace(n *node, record *wire.GroupRecord, now time.Duration) {
	assignedBytes := c.sumMirrorCopyBytes(n, now)
	c.mirrorSpace.assignedBytes[n] = assignedBytes + c.fleet.GetGroupLoad(record.Id).DataBytes
}

// canStoreMirrorCopy reports whether n stays within capacity.FurtherCopyLimit with a copy of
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
	limit := capacity.FurtherCopyLimit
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
