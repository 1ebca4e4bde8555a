package placement

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// Whether a copy fits is decided by capacity.DecideRequest, as on the nodes. The controller passes it
// the usage that a node will have once its assigned copies are complete, and a limit that is lower
// than the node's own, since the reports are late.

// basis selects the bytes that a node is expected to store at least, beside its mirrors' copies.
type basis int

const (
	// basisStored is the node's report, which includes what no record assigns to it, such as logs.
	basisStored basis = iota
	// basisIncoming adds what its first copies lack. That is too high until a standby's first
	// confirmation, so it may delay a copy but move no replica.
	basisIncoming
	// basisWithoutLogs omits the witnesses' logs, for a request that includes them.
	basisWithoutLogs
	// basisAssigned is for a report that includes the requested copy, or copies that are being freed.
	basisAssigned
)

// copyPlan is one question to the rule.
type copyPlan struct {
	capacity.Request
	basis basis
	// groupID owns no claim that counts against the request.
	groupID uint64
}

// planRequiredBytes asks for data to which every mirror's copy gives way, sooner or later.
func planRequiredBytes(growthBytes int64, limit capacity.Percent, basis basis) copyPlan {
	return copyPlan{basis: basis, Request: capacity.Request{
		Class: capacity.ClassRemoteCopy, GrowthBytes: growthBytes, Limit: limit, MayEvictSecondCopies: true,
	}}
}

// planStandby asks for an owner's or a standby's copy of the group of record on n.
func (b *Batch) planStandby(n *candidate, record *wire.GroupRecord, limit capacity.Percent) copyPlan {
	plan := planRequiredBytes(b.fleet.GetGroupLoad(record.GetId()).DataBytes, limit, selectBasis(n, record))
	plan.groupID = record.GetId()
	return plan
}

// selectBasis accepts a nil record.
func selectBasis(n *candidate, added *wire.GroupRecord) basis {
	switch entry := added.FindFollower(n.record.Name); {
	case added == nil:
		return basisStored
	case entry != nil && entry.GetLoadRole() == wire.Role_ROLE_STANDBY:
		return basisAssigned
	}
	return basisIncoming
}

// projectBytes returns what n stores beside its mirrors' copies, once its other copies are complete.
// storedBytes is its report, with or without the transient bytes.
func (b *Batch) projectBytes(n *candidate, basis basis, storedBytes int64) int64 {
	switch basis {
	case basisStored:
	case basisIncoming:
		storedBytes += b.sumIncomingBytes(n)
	case basisWithoutLogs:
		storedBytes -= int64(n.Status.GetWitnessLogBytes())
	case basisAssigned:
		storedBytes = 0
	}
	return max(storedBytes, n.getAssignedBytes()) + n.getChosenBytes()
}

// decidePlan visits the groups of n once in each batch.
func (b *Batch) decidePlan(n *candidate, plan copyPlan) capacity.Decision {
	copies := b.sumCopyBytes(n)
	// The reported copies may include a former mirror's, from which the requested one continues.
	mirrorBytes := max(int64(n.Status.GetMirrorCopyBytes())-plan.GrowthBytes, copies.mirrorBytes)
	requiredBytes := b.projectBytes(n, plan.basis, int64(n.Status.GetLiveBytes()))
	usage := capacity.Usage{
		UsableBytes:  n.Status.GetCapacityBytes(),
		LiveBytes:    uint64(requiredBytes + mirrorBytes),
		FreeingBytes: uint64(requiredBytes - b.projectBytes(n, plan.basis, n.getSettledBytes())),
	}
	usage.TransientBytes = usage.FreeingBytes
	usage.EvictableBytes[capacity.KindThirdCopy] = uint64(mirrorBytes - copies.secondMirrorBytes)
	usage.EvictableBytes[capacity.KindSecondCopy] = uint64(copies.secondMirrorBytes)
	usage.EvictableBytes[capacity.KindWitnessCopy] = uint64(copies.furtherWitnessBytes)
	usage.ReservedBytes[capacity.ClassSecondCopy] = uint64(b.fleet.sumOtherClaims(n.node, plan.groupID))
	return capacity.DecideRequest(usage, plan.Request)
}

// isAdmitted is decidePlan without a visit of the groups of a node that has room in any case.
func (b *Batch) isAdmitted(n *candidate, plan copyPlan) bool {
	usage := capacity.Usage{UsableBytes: n.Status.GetCapacityBytes(), LiveBytes: uint64(n.getMaxProjectedBytes())}
	return capacity.DecideRequest(usage, plan.Request).Verdict == capacity.Admit ||
		b.decidePlan(n, plan).Verdict == capacity.Admit
}

// getMaxProjectedBytes returns what n would store if each of its roles added a whole copy to its report.
func (n *candidate) getMaxProjectedBytes() int64 {
	sum := int64(n.Status.GetLiveBytes()+n.Status.GetMirrorCopyBytes()) + n.departing.DataBytes
	for _, load := range n.roleLoads {
		sum += load.DataBytes
	}
	return sum + n.getChosenBytes() + n.chosenCopies.mirrorBytes + n.claimedBytes
}
