package placement

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A group's second copy precedes every other group's third. A node evicts the third copies of its
// mirrors by itself. A second remote copy is evicted by the reconciler, for a claim of shortages.go.
// journal/copy-priorities.md gives the reasons.

// MirrorCopyLimit is the fill up to which a mirror's copy starts. It is as near to the eviction as growth
// permits, since the documented disk size leaves a node 2 points below it, which is one volume.
const MirrorCopyLimit = capacity.EvictionLimit - 1

// copyBytes is the size of the copies that a node may have to give up, once they are complete.
type copyBytes struct {
	// secondMirrorBytes is the part of mirrorBytes whose groups have no remote copy.
	mirrorBytes, secondMirrorBytes int64
	// furtherWitnessBytes is the witnesses' copies that the reconciler can evict.
	furtherWitnessBytes int64
}

// sumCopyBytes includes the batch's choices.
func (b *Batch) sumCopyBytes(n *candidate) copyBytes {
	if n.assignedCopies == nil {
		n.assignedCopies = &copyBytes{}
		for _, g := range n.groups {
			switch entry := g.record.FindFollower(n.record.Name); {
			case entry.GetHoldsCopy() && !entry.IsSuccessor:
				b.addMirrorCopy(n.assignedCopies, g.record)
			case entry != nil && entry == g.record.FindFullWitness() && b.isWitnessCopyEvictable(g.record):
				n.assignedCopies.furtherWitnessBytes += g.load.DataBytes
			}
		}
	}
	sum := *n.assignedCopies
	sum.mirrorBytes += n.chosenCopies.mirrorBytes
	sum.secondMirrorBytes += n.chosenCopies.secondMirrorBytes
	return sum
}

// isWitnessCopyEvictable requires a full witness. A synchronous group needs a copy in each remote region.
func (b *Batch) isWitnessCopyEvictable(record *wire.GroupRecord) bool {
	standby, status := record.FindCompleteStandby(), b.observer.ObserveGroup(record.Id).Status
	return standby != nil && status.GetProtection() == wire.Protection_PROTECTION_PROTECTED && status.OptionalCopy == nil &&
		(!record.HasSynchronousVolume() || standby.Member.Region == record.FindFullWitness().Member.Region)
}

// hasRemoteCopy is true for a group that does not exist yet.
func (b *Batch) hasRemoteCopy(record *wire.GroupRecord) bool {
	return b.fleet.groups[record.Id] == nil || b.observer.HasRemoteCopy(record.Id)
}

// CountMirrorCopy notes that the node called name gets a mirror's copy of the group of record.
func (b *Batch) CountMirrorCopy(name string, record *wire.GroupRecord) {
	b.addMirrorCopy(&b.candidates[name].chosenCopies, record)
}

func (b *Batch) addMirrorCopy(sum *copyBytes, record *wire.GroupRecord) {
	sizeBytes := b.fleet.GetGroupLoad(record.Id).DataBytes
	sum.mirrorBytes += sizeBytes
	if !b.hasRemoteCopy(record) {
		sum.secondMirrorBytes += sizeBytes
	}
}

// CanStartMirrorCopy reports whether the node called name, which must have a status, stays within
// MirrorCopyLimit with a mirror's copy of the group of record. A group's second copy may
// count on the eviction of other mirrors' third ones.
func (b *Batch) CanStartMirrorCopy(name string, record *wire.GroupRecord) bool {
	isMeasured := b.fleet.groups[record.Id] == nil || b.fleet.GetGroupLoad(record.Id).MeasuredCount > 0
	return isMeasured && b.isAdmitted(b.candidates[name], b.planMirrorCopy(record))
}

func (b *Batch) planMirrorCopy(record *wire.GroupRecord) copyPlan {
	sizeBytes := b.fleet.GetGroupLoad(record.Id).DataBytes
	request := capacity.Request{Class: capacity.ClassFurtherCopy, GrowthBytes: sizeBytes, Limit: MirrorCopyLimit}
	if sizeBytes > 0 && !b.hasRemoteCopy(record) {
		request.Class = capacity.ClassSecondCopy
	}
	return copyPlan{Request: request, basis: basisStored, groupID: record.Id}
}

// getSpareMirrorBytes returns by how much n would stay below MirrorCopyLimit with that copy. It can be negative.
func (b *Batch) getSpareMirrorBytes(n *candidate, record *wire.GroupRecord) int64 {
	return b.decidePlan(n, b.planMirrorCopy(record)).SpareBytes
}

// FindMirrorCopyNode returns an eligible node for which CanStartMirrorCopy holds, or "".
func (b *Batch) FindMirrorCopyNode(request Request) string {
	return b.findCheapestNode(request, func(n *candidate) bool { return b.CanStartMirrorCopy(n.record.Name, request.Record) })
}

// CanStoreFurtherCopy is CanStoreCopy for a second remote copy. That stays within
// capacity.FurtherCopyLimit beside the second copies that the node has or awaits.
func (b *Batch) CanStoreFurtherCopy(name string, record *wire.GroupRecord) bool {
	if !b.CanStoreCopy(name, record) {
		return false
	}
	n := b.candidates[name]
	plan := b.planStandby(n, record, capacity.FurtherCopyLimit)
	plan.MayEvictSecondCopies = plan.GrowthBytes == 0 || !b.hasRemoteCopy(record)
	return b.isAdmitted(n, plan)
}
