package placement

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// While a standby is absent, overwrites alone can grow its witness's log to the group's size, and
// the new copy is then built from that log. The group is therefore planned on the witness's node
// with its whole size. A log does not follow the role, so a witness moves early or not at all.

// absentStandbyTimeout is the silence from which a standby's log is planned on its witness.
const absentStandbyTimeout = 3 * time.Second

// witnessMoves is the state of one node in one batch.
type witnessMoves struct {
	// awaitedBytes caches sumAwaitedBytes, without movedBytes.
	awaitedBytes *int64
	// movedBytes is the size of the groups whose witness the batch gives to the node, minus
	// those that it takes.
	movedBytes int64
}

// sumAwaitedBytes returns the size of the groups that have n as their witness and an absent standby.
func (b *Batch) sumAwaitedBytes(n *candidate) int64 {
	if n.awaitedBytes == nil {
		n.awaitedBytes = new(int64)
		for _, g := range n.groups {
			witness := g.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
			hasOnlyLog := witness.GetMember().GetNode() == n.record.Name && !witness.IsFullWitness
			if hasOnlyLog && b.isStandbyAbsent(g.record) {
				*n.awaitedBytes += g.load.DataBytes
			}
		}
	}
	return *n.awaitedBytes + n.movedBytes + n.reservedWitnessBytes
}

// getMaxAwaitedBytes is an upper bound of sumAwaitedBytes that visits no group.
func (n *candidate) getMaxAwaitedBytes() int64 {
	return n.roleLoads[wire.Role_ROLE_WITNESS].DataBytes + n.movedBytes + n.reservedWitnessBytes
}

// isStandbyAbsent is false for a slow standby, whose witness is released again.
func (b *Batch) isStandbyAbsent(record *wire.GroupRecord) bool {
	n := b.candidates[record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode()]
	return n == nil || !n.IsAvailable && n.Silence > absentStandbyTimeout
}

// canStoreAllLogs reports whether n stays within capacity.CopyLimit if its logs, and one of the
// group of added, grow to their groups' sizes.
func (b *Batch) canStoreAllLogs(n *candidate, added *wire.GroupRecord) bool {
	canStore := func(awaitedBytes int64) bool {
		growthBytes := awaitedBytes + b.fleet.GetGroupLoad(added.Id).DataBytes
		return b.isAdmitted(n, planRequiredBytes(growthBytes, capacity.CopyLimit, basisWithoutLogs))
	}
	return canStore(n.getMaxAwaitedBytes()) || canStore(b.sumAwaitedBytes(n))
}

// leavesLogSpace is canStoreAllLogs for a node that awaits logs or copies, and true for any other.
func (b *Batch) leavesLogSpace(n *candidate, added *wire.GroupRecord) bool {
	return b.canStoreAllLogs(n, added) || b.sumAwaitedBytes(n) == 0 && b.sumIncomingBytes(n) == 0
}

// ReserveHandover counts the group of record on its mirror's node, called name, until the caller
// calls release. It returns nil if that would take space that the node's logs can come to need.
func (b *Batch) ReserveHandover(name string, record *wire.GroupRecord) (release func()) {
	n, sizeBytes := b.candidates[name], b.fleet.GetGroupLoad(record.Id).DataBytes
	if !b.leavesLogSpace(n, record) {
		return nil
	}
	n.reservedBytes += sizeBytes
	return func() { n.reservedBytes -= sizeBytes }
}

// ShouldMoveWitness reports whether the witness of record should move, for space, from the node
// called fromName to the one called toName. Its standby must be absent.
func (b *Batch) ShouldMoveWitness(record *wire.GroupRecord, fromName, toName string) bool {
	from, to := b.candidates[fromName], b.candidates[toName]
	if !to.IsAvailable && !from.Status.GetIsFull() || to.Status.GetIsFull() {
		return false
	}
	if record.FindFullWitness() != nil { // Its copy would not follow the role.
		return from.Status.GetIsFull() && !to.Status.GetIsFirstCopyPaused()
	}
	limitBytes := capacity.LastResortLimit.GetFraction() * from.getCapacity()
	if !from.Status.GetIsFull() && float64(from.getSettledBytes()) <= limitBytes {
		if float64(from.getAssignedBytes()+from.getMaxAwaitedBytes()) <= limitBytes {
			return false
		}
		isEarly := int64(from.Status.GetWitnessLogBytes()) < b.sumAwaitedBytes(from)/2
		return isEarly && b.getPlannedBytes(from) > limitBytes && b.canStoreAllLogs(to, record)
	}
	// The witness is about to refuse writes. If the two nodes cannot hold all logs anyway, any free
	// space delays that.
	pairLimitBytes := capacity.CopyLimit.GetFraction() * (from.getCapacity() + to.getCapacity())
	isPairTooSmall := b.getPlannedBytes(from)+b.getPlannedBytes(to) > pairLimitBytes
	hasFreeSpace := b.isAdmitted(to, planRequiredBytes(0, capacity.CopyLimit, basisStored))
	return b.canStoreAllLogs(to, record) || isPairTooSmall && hasFreeSpace
}

// getPlannedBytes returns the size of the groups that are assigned to n or await a standby there.
// Unlike the node's own reports, it does not vary with the load.
func (b *Batch) getPlannedBytes(n *candidate) float64 {
	return float64(n.getAssignedBytes() + b.sumAwaitedBytes(n))
}

// CountWitnessMove notes that the witness of record moves from the node called fromName to the one
// called toName.
func (b *Batch) CountWitnessMove(record *wire.GroupRecord, fromName, toName string) {
	sizeBytes := b.fleet.GetGroupLoad(record.Id).DataBytes
	b.candidates[fromName].movedBytes -= sizeBytes
	b.candidates[toName].movedBytes += sizeBytes
}
