package coordinator

import (
	"cmp"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// sumChosenBytes returns the size of the copies that this batch, or one that is being committed, has chosen n for.
func (p *placement) sumChosenBytes(n *node) int64 {
	return p.roleLoads[n][wire.Role_ROLE_STANDBY].dataBytes + n.reservedBytes
}

// reserveChoices adds this batch's copies to their nodes while the batch is committed. A factor of -1 removes them.
func (p *placement) reserveChoices(factor int64) {
	for n, loads := range p.roleLoads {
		n.reservedBytes += factor * loads[wire.Role_ROLE_STANDBY].dataBytes
	}
}

// getFill returns the part of n's usable bytes that is taken once its copies are complete, with a copy of the group of added unless that is nil.
func (p *placement) getFill(n *node, added *wire.GroupRecord) float64 {
	// The live bytes include what no record assigns to n, such as a witness's log.
	liveBytes := int64(n.status.GetLiveBytes())
	if added != nil {
		// The incoming bytes are too high until a standby's first confirmation, so they may delay a copy but move no replica.
		liveBytes += p.sumIncomingBytes(n)
		if entry := added.FindFollower(n.record.Name); entry != nil && entry.Role == wire.Role_ROLE_STANDBY {
			liveBytes = 0 // They may include this former standby's copy.
		}
	}
	return float64(max(liveBytes, n.getAssignedBytes())+p.sumChosenBytes(n)+p.coordinator.getGroupLoad(added).dataBytes) / n.getCapacity()
}

// sumIncomingBytes returns what the first copies to n have yet to transfer.
func (p *placement) sumIncomingBytes(n *node) int64 {
	sum, isKnown := p.incomingBytes[n]
	if isKnown {
		return sum
	}
	for _, g := range n.groups {
		switch target := cmp.Or(g.record.FindLearner(wire.Role_ROLE_STANDBY), g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)); {
		case g.status == nil || target.GetMember().GetNode() != n.record.Name:
		case target.Number == cmp.Or(g.status.LearnerNumber, g.status.StandbyNumber):
			sum += int64(g.status.MissingBytes)
		case target.Number != g.status.StandbyNumber:
			sum += g.load.dataBytes // The owner has not reported on this follower yet.
		}
	}
	p.incomingBytes[n] = sum
	return sum
}

// canStoreCopy reports whether n stays within capacity.CopyStartLimit with a copy of the group of record.
func (p *placement) canStoreCopy(n *node, record *wire.GroupRecord) bool {
	return !n.status.IsFull && !n.status.IsFirstCopyPaused &&
		p.getFill(n, record) <= capacity.CopyStartLimit.GetFraction()
}

// isWithinFillLimit reports whether n can take role in the group of record and stay within its region's limit.
func (p *placement) isWithinFillLimit(n *node, role wire.Role, record *wire.GroupRecord) bool {
	switch role {
	case wire.Role_ROLE_MIRROR:
		return true // A mirror stores nothing.
	case wire.Role_ROLE_WITNESS:
		return !n.status.IsFull && p.getFill(n, nil) <= p.fillLimits[n.region]
	}
	return p.getFill(n, record) <= p.fillLimits[n.region] && p.canStoreCopy(n, record)
}
