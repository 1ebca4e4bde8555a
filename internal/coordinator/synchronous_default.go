package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// A synchronous volume from before format version 4 has no remote_copies. It gets the default of a
// new one once its witness's node has free space for the copy, and is building no other such copy.
// The volume is degraded only during its own copy, and one without space stays protected.

// lacksSynchronousDefault reports whether record has a synchronous volume, and no chosen remote_copies.
func (c *Coordinator) lacksSynchronousDefault(record *wire.GroupRecord) bool {
	return record.RemoteCopies == 0 && c.hasFormatVersion(4) && record.HasSynchronousVolume()
}

func (c *Coordinator) planSynchronousDefault(g *group, edit *recordEdit, p *placementBatch) {
	if edit.isChanged || !c.lacksSynchronousDefault(g.record) || g.status.GetLoad() == nil {
		return
	}
	n := c.findStore(g.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember())
	if n == nil || !isStatusSteady(g.status, g.record) || !c.areMembersSteady(g.record) {
		return
	}
	if p.isBuildingWitnessCopy(n) || !p.CanStoreFurtherCopy(n.record.Name, g.record) {
		return
	}
	c.applySynchronousDefault(edit.editRecord())
	p.buildingWitnessNodes[n] = true
}

// isBuildingWitnessCopy reports whether n is the witness of a group that waits for its second
// remote copy, or whose record may be about to require one.
func (p *placementBatch) isBuildingWitnessCopy(n *node) bool {
	if isBuilding, isKnown := p.buildingWitnessNodes[n]; isKnown {
		return isBuilding
	}
	if p.buildingWitnessNodes == nil {
		p.buildingWitnessNodes = map[*node]bool{}
	}
	c, isBuilding := p.coordinator, false
	for _, g := range n.groups {
		isWaiting := g.record.NeedsWitnessCopy() && !g.status.GetIsWitnessComplete() ||
			g.isBusy && c.lacksSynchronousDefault(g.record)
		if isWaiting && g.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetNode() == n.record.Name {
			isBuilding = true
			break
		}
	}
	p.buildingWitnessNodes[n] = isBuilding
	return isBuilding
}
