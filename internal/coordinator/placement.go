package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// placementObserver implements placement.Observer with what the coordinator has observed until now.
type placementObserver struct {
	coordinator *Coordinator
	now         time.Duration
}

func (p placementObserver) isAvailable(n *node) bool {
	return n.isHealthy(p.now) && !n.record.IsDraining && !n.region.isFailed()
}

func (p placementObserver) ObserveNode(name string) placement.NodeState {
	n := p.coordinator.nodes[name]
	return placement.NodeState{
		Status: n.status, IsAvailable: p.isAvailable(n), IsOnProbation: n.isOnProbation(p.now),
		Silence: p.now - n.replyTime, Delay: n.health.baseline.GetDelay(),
		AwaitsVerdict: p.now < n.health.severeEndTime,
	}
}

func (p placementObserver) ObserveRegion(name string) placement.RegionState {
	r := p.coordinator.regions[name]
	return placement.RegionState{IsActive: r.isActive(), StateAge: p.now - r.changeTime}
}

func (p placementObserver) ObserveGroup(id uint64) placement.GroupState {
	g := p.coordinator.groups[id]
	isCurrent := p.coordinator.getStatus(g, p.now).GetVersion() == g.record.Version
	return placement.GroupState{Status: g.status, IsStable: isCurrent && !g.isBusy}
}

// placementBatch applies the choices of a placement.Batch to the cache's nodes and to records.
type placementBatch struct {
	*placement.Batch
	placementObserver
	// rotation is the Rotation of each request.
	rotation uint16
	// buildingWitnessNodes caches isBuildingWitnessCopy.
	buildingWitnessNodes map[*node]bool
}

func (c *Coordinator) newPlacement(now time.Duration) *placementBatch {
	observer := placementObserver{coordinator: c, now: now}
	return &placementBatch{Batch: c.fleet.NewBatch(observer), placementObserver: observer}
}

func (c *cache) getGroupLoad(g *group) placement.Load { return c.fleet.GetGroupLoad(g.record.Id) }

// createRequest accepts a nil owner if role is roleOwner.
func (p *placementBatch) createRequest(owner *node, r *region, role wire.Role, record *wire.GroupRecord) placement.Request {
	request := placement.Request{Record: record, Region: r.name, Role: role, Rotation: p.rotation}
	if owner != nil {
		request.Owner = owner.record.Name
	}
	return request
}

// findNode returns the node of r for role, or nil.
func (p *placementBatch) findNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	return p.coordinator.nodes[p.FindNode(p.createRequest(owner, r, role, record))]
}

// chooseNode is findNode, and counts the choice.
func (p *placementBatch) chooseNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	n := p.findNode(owner, r, role, record)
	if n != nil {
		p.countChoice(owner, n, role, record)
	}
	return n
}

func (p *placementBatch) countChoice(owner, n *node, role wire.Role, record *wire.GroupRecord) {
	p.CountChoice(n.record.Name, p.createRequest(owner, n.region, role, record))
}

func (p *placementBatch) isEligible(n, owner *node, role wire.Role, record *wire.GroupRecord) bool {
	return p.IsEligible(n.record.Name, p.createRequest(owner, n.region, role, record))
}

func (p *placementBatch) listOtherRegions(home *region) (others []*region) {
	for _, name := range p.ListOtherRegions(home.name) {
		others = append(others, p.coordinator.regions[name])
	}
	return others
}
