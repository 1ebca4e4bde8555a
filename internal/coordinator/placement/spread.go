package placement

import (
	"math"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A clone starts on its source's nodes. Each of its roles leaves once if that node has minGainCount
// more of the role than its share of the region's, so a few clones stay and many spread.

// SpreadDecision is what a role of a clone does next.
type SpreadDecision int

const (
	// SpreadStay keeps the role on its node.
	SpreadStay SpreadDecision = iota
	// SpreadWait repeats the decision later.
	SpreadWait
	// SpreadVacate moves the role from the returned node.
	SpreadVacate
	// SpreadHandOver makes the returned node, the mirror, the owner.
	SpreadHandOver
)

// CountStorableCopies returns how many copies of dataBytes fit on the available nodes of region
// within capacity.CopyLimit, up to maxCount. reservedBytes take their space first, as do the copies
// that must leave an overassigned node.
func (b *Batch) CountStorableCopies(region string, dataBytes, reservedBytes uint64, maxCount int) int {
	var count float64
	copyBytes, takenBytes := float64(max(dataBytes, 1)), float64(reservedBytes)
	for _, listed := range b.fleet.regionNodes[region] {
		n := b.candidates[listed.record.Name]
		if !n.IsAvailable || n.Status.IsFull {
			continue
		}
		spareBytes := b.decidePlan(n, planRequiredBytes(0, capacity.CopyLimit, basisStored)).SpareBytes
		count += math.Floor(float64(max(spareBytes, 0)) / copyBytes)
		takenBytes += max(float64(n.getAssignedBytes())-n.getCapacity(), 0)
	}
	return int(min(max(count-math.Ceil(takenBytes/copyBytes), 0), float64(maxCount)))
}

// getExcessCount returns how many more groups n has in role than its share by capacity.
func (b *Batch) getExcessCount(n *candidate, role wire.Role) float64 {
	var regionCount, regionCapacity float64
	for _, listed := range b.fleet.regionNodes[n.record.Region] {
		if other := b.candidates[listed.record.Name]; other.IsAvailable || other == n {
			regionCount += float64(other.sumLoad(role).GroupCount)
			regionCapacity += other.getCapacity()
		}
	}
	return float64(n.sumLoad(role).GroupCount) - regionCount*n.getCapacity()/regionCapacity
}

// DecideFollowerSpread accepts a nil follower. It counts the move that it returns.
func (b *Batch) DecideFollowerSpread(record *wire.GroupRecord, follower *wire.Follower) (SpreadDecision, string) {
	n, role := b.candidates[follower.GetMember().GetNode()], follower.GetLoadRole()
	if n == nil || !n.IsAvailable || b.getExcessCount(n, role) < minGainCount {
		return SpreadStay, ""
	}
	destination := b.candidates[b.FindDestination(record, n.record.Name, role)]
	if destination == nil {
		return SpreadStay, ""
	}
	load := b.fleet.GetGroupLoad(record.Id)
	if load.MeasuredCount == 0 || n.departing.GroupCount+n.departingMirrorCount+n.spreadCount >= MaxDepartureCount {
		return SpreadWait, ""
	}
	n.spreadCount++
	b.addLoad(n, Request{Role: role}, load.negateLoad())
	return SpreadVacate, n.record.Name
}

// DecideOwnerSpread counts the move that it returns.
func (b *Batch) DecideOwnerSpread(record *wire.GroupRecord) (SpreadDecision, string) {
	owner, mirror := b.candidates[record.Owner.Node], b.findAvailableFollower(record, wire.Role_ROLE_MIRROR)
	load := b.fleet.GetGroupLoad(record.Id)
	if b.getExcessCount(owner, RoleOwner) < minGainCount || mirror == nil || b.getExcessCount(mirror, RoleOwner) >= 0 {
		return SpreadStay, ""
	}
	if load.MeasuredCount == 0 || owner.countLeavingOwners()+owner.spreadCount >= MaxDepartureCount {
		return SpreadWait, ""
	}
	owner.spreadCount++
	b.addLoad(owner, Request{Role: RoleOwner}, load.negateLoad())
	b.addLoad(mirror, Request{Role: RoleOwner}, load)
	if record.FindFollower(mirror.record.Name).HoldsCopy {
		return SpreadHandOver, mirror.record.Name
	}
	return SpreadVacate, owner.record.Name
}

// countLeavingOwners returns the number of groups that n owns and is about to hand over. It omits
// the returns to a former owner, which may be down.
func (n *candidate) countLeavingOwners() int64 {
	if n.leavingOwnerCount == nil {
		n.leavingOwnerCount = new(int64)
		for _, g := range n.groups {
			if record := g.record; record.Owner.Node == n.record.Name &&
				(record.IsPreferredForLoad || record.VacatedNode == n.record.Name) {
				*n.leavingOwnerCount++
			}
		}
	}
	return *n.leavingOwnerCount
}
