package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// mirrorSpace caches the size of the mirror copies that are assigned to each node, for one plan.
type mirrorSpace struct {
	planTime      time.Duration
	assignedBytes map[*node]*mirrorCopyBytes
}

// mirrorCopyBytes is the size of a node's mirror copies once they are complete.
type mirrorCopyBytes struct {
	// secondCopyBytes is the part of totalBytes whose groups have no complete standby.
	totalBytes, secondCopyBytes int64
}

func (b *mirrorCopyBytes) addCopy(record *wire.GroupRecord, sizeBytes int64) {
	b.totalBytes += sizeBytes
	if record.FindCompleteStandby() == nil {
		b.secondCopyBytes += sizeBytes
	}
}

// reserveMirrorSpace counts a copy of the group of record on n for the rest of the plan.
func (c *Coordinator) reserveMirrorSpace(n *node, record *wire.GroupRecord, now time.Duration) {
	c.sumMirrorCopyBytes(n, now).addCopy(record, c.fleet.GetGroupLoad(record.Id).DataBytes)
}

// canStoreMirrorCopy reports whether n stays within capacity.FurtherCopyLimit with a copy of
// the group of record. A group's second copy may count on the eviction of other groups' third ones.
func (c *Coordinator) canStoreMirrorCopy(n *node, record *wire.GroupRecord, now time.Duration) bool {
	var sizeBytes int64
	if g := c.groups[record.Id]; g != nil {
		if sizeBytes = c.getGroupLoad(g).DataBytes; c.getGroupLoad(g).MeasuredCount == 0 {
			return false
		}
	}
	if !n.isUp(now) || isLeaving(record, n) {
		return false
	}
	assigned := c.sumMirrorCopyBytes(n, now)
	otherBytes := max(int64(n.status.LiveBytes), c.fleet.GetAssignedBytes(n.record.Name))
	mirrorBytes := max(int64(n.status.MirrorCopyBytes), assigned.totalBytes+sizeBytes)
	if record.FindCompleteStandby() == nil && sizeBytes > 0 {
		mirrorBytes = assigned.secondCopyBytes + sizeBytes
	}
	return uint64(otherBytes+mirrorBytes) <= capacity.FurtherCopyLimit.GetBytes(n.status.CapacityBytes)
}

// getSettledBytes returns the live bytes without mirrors' copies, and without what is about to be freed.
func (n *node) getSettledBytes() uint64 {
	return n.status.GetLiveBytes() - min(n.status.GetLiveBytes(), n.status.GetTransientBytes())
}

// sumMirrorCopyBytes returns the size of the mirror copies of n once they are complete.
func (c *Coordinator) sumMirrorCopyBytes(n *node, now time.Duration) *mirrorCopyBytes {
	if c.mirrorSpace.assignedBytes == nil || c.mirrorSpace.planTime != now {
		c.mirrorSpace = mirrorSpace{planTime: now, assignedBytes: map[*node]*mirrorCopyBytes{}}
	}
	sum, isKnown := c.mirrorSpace.assignedBytes[n]
	if isKnown {
		return sum
	}
	sum = &mirrorCopyBytes{}
	for _, g := range n.groups {
		if entry := g.record.FindFollower(n.record.Name); entry.GetHoldsCopy() && !entry.IsSuccessor {
			sum.addCopy(g.record, c.getGroupLoad(g).DataBytes)
		}
	}
	c.mirrorSpace.assignedBytes[n] = sum
	return sum
}
