package placement

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// getCapacity returns the node's usable bytes, and at least 1.
func (n *candidate) getCapacity() float64 { return float64(max(n.Status.GetCapacityBytes(), 1)) }

// getSettledBytes returns the node's live bytes without those that it is about to free.
func (n *candidate) getSettledBytes() int64 {
	return int64(n.Status.GetLiveBytes()) - int64(n.Status.GetTransientBytes())
}

// ReserveChoices makes later batches count the copies of this one, while it is being committed.
// A factor of 1 adds them, and one of -1 removes them.
func (b *Batch) ReserveChoices(factor int64) {
	for _, n := range b.candidates {
		n.reservedBytes += factor * n.chosenLoads[wire.Role_ROLE_STANDBY].DataBytes
		n.reservedWitnessBytes += factor * n.movedBytes
	}
}

func (b *Batch) computeFillLimit(region string) float64 {
	var usedBytes, capacityBytes float64
	for _, listed := range b.fleet.regionNodes[region] {
		if n := b.candidates[listed.record.Name]; n.IsAvailable {
			usedBytes += b.getFill(n, nil) * n.getCapacity()
			capacityBytes += n.getCapacity()
		}
	}
	return capacity.GetPlacementLimit(usedBytes / max(capacityBytes, 1))
}

// getFill returns the part of n's usable bytes that is taken once its copies are complete,
// with a copy of the group of added unless that is nil.
func (b *Batch) getFill(n *candidate, added *wire.GroupRecord) float64 {
	projectedBytes := b.projectBytes(n, selectBasis(n, added), n.getSettledBytes())
	return float64(projectedBytes+b.fleet.GetGroupLoad(added.GetId()).DataBytes) / n.getCapacity()
}

// sumIncomingBytes returns what the first copies to n have yet to transfer.
func (b *Batch) sumIncomingBytes(n *candidate) (sum int64) {
	if n.incomingBytes != nil {
		return *n.incomingBytes
	}
	for id, g := range n.groups {
		learner := g.record.FindLearner(wire.Role_ROLE_STANDBY)
		target := cmp.Or(learner, g.record.FindCountedFollower(wire.Role_ROLE_STANDBY))
		if target.GetMember().GetNode() != n.record.Name {
			continue
		}
		switch status := b.observer.ObserveGroup(id).Status; {
		case status == nil:
		case target.Number == cmp.Or(status.LearnerNumber, status.StandbyNumber):
			sum += int64(status.MissingBytes)
		case target.Number != status.StandbyNumber:
			sum += g.load.DataBytes // The owner has not reported on this follower yet.
		}
	}
	n.incomingBytes = &sum
	return sum
}

// CanStoreCopy reports whether the node called name stays within capacity.CopyLimit
// with a copy of the group of record, or can complete its log of that group.
func (b *Batch) CanStoreCopy(name string, record *wire.GroupRecord) bool {
	n := b.candidates[name]
	return n.Status != nil && !n.Status.IsFull && !n.Status.IsFirstCopyPaused &&
		(b.isAdmitted(n, b.planStandby(n, record, capacity.CopyLimit)) || b.canCompleteLog(n, record))
}

// canCompleteLog reports whether n is the witness for an absent standby, and the best node for the
// copy. In a long outage the log can grow to the group's size, which the live bytes then include, and a
// copy on another node would store that data twice. The node reserves what the copy really adds.
func (b *Batch) canCompleteLog(n *candidate, record *wire.GroupRecord) bool {
	isWitness := record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetNode() == n.record.Name
	if !isWitness || b.fleet.groups[record.Id] == nil || b.observer.ObserveGroup(record.Id).Status.GetIsStandbyCurrent() {
		return false
	}
	logBytes, addedBytes := int64(n.Status.GetWitnessLogBytes()), b.fleet.GetGroupLoad(record.Id).DataBytes
	mayHoldHalf := logBytes >= addedBytes/2
	hasSpareSpace := func(listed *node) bool {
		other := b.candidates[listed.record.Name]
		return other.IsAvailable && b.isAdmitted(other, b.planStandby(other, record, capacity.FurtherCopyLimit))
	}
	limit := capacity.RefusalLimit
	if slices.ContainsFunc(b.fleet.regionNodes[n.record.Region], hasSpareSpace) {
		limit = capacity.FurtherCopyLimit
	}
	plan := b.planStandby(n, record, limit)
	plan.basis = basisWithoutLogs
	return mayHoldHalf && b.isAdmitted(n, plan)
}

// getChosenBytes returns the copies of this batch, and of those that are being committed.
func (n *candidate) getChosenBytes() int64 {
	return n.chosenLoads[wire.Role_ROLE_STANDBY].DataBytes + n.reservedBytes
}

// isWithinFillLimit reports whether n stays within its region's limit with the replica of request.
func (b *Batch) isWithinFillLimit(n *candidate, request Request) bool {
	limit := b.fillLimits[n.record.Region]
	switch request.Role {
	case wire.Role_ROLE_MIRROR:
		return request.Record != nil && !request.Record.NeedsMirrorCopy() || b.canStoreMirrorCopy(n, request.Record)
	case wire.Role_ROLE_WITNESS:
		return !n.Status.IsFull && b.getFill(n, nil) <= limit
	}
	maxBytes := n.getMaxProjectedBytes() + b.fleet.GetGroupLoad(request.Record.GetId()).DataBytes
	isWithinLimit := float64(maxBytes)/n.getCapacity() <= limit || b.getFill(n, request.Record) <= limit
	return isWithinLimit && b.CanStoreCopy(n.record.Name, request.Record)
}
