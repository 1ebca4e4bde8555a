package coordinator

import (
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/wire"
)

// HasRemoteCopy implements placement.Observer. A copy counts while its node is away for less than
// node_timeout, so that a restart evicts nothing.
func (p placementObserver) HasRemoteCopy(id uint64) bool {
	c, g := p.coordinator, p.coordinator.groups[id]
	remote := g.record.FindRemoteCopy()
	if n := c.findStore(remote.GetMember()); n == nil || n.region.isFailed() || c.isTimedOut(n, p.now) {
		return false
	}
	return !remote.IsFullWitness || g.status.GetIsWitnessComplete() && g.status.FullWitnessNumber == remote.Number
}

// reportShortages tells the placement which copies of the group of record fit on no node.
func (p *placementBatch) reportShortages(record *wire.GroupRecord, shortages []reconciler.Shortage) {
	var requests []placement.Request
	for _, shortage := range shortages {
		requests = append(requests, placement.Request{
			Record: record, Owner: record.Owner.Node, Region: shortage.Region, Role: shortage.Role,
		})
	}
	p.SetShortages(record.Id, requests)
}

// getSettledBytes returns the live bytes without mirrors' copies, and without what is about to be freed.
func (n *node) getSettledBytes() uint64 {
	return n.status.GetLiveBytes() - min(n.status.GetLiveBytes(), n.status.GetTransientBytes())
}
