package replication

import "github.com/epochvol/epochvol/internal/wire"

// dropAbandonedFetch frees what a witness has fetched as the candidate of a recovery that another node has won.
// Those versions precede its ranges, so nothing reads them, and no backfill completes them.
func (g *group) dropAbandonedFetch() {
	if g.membership.GetLoadRole() != wire.Role_ROLE_WITNESS || g.holdsRemoteCopy() {
		return
	}
	ranges := g.getRanges()
	if len(ranges) == 1 || ranges[0].End > 0 {
		return
	}
	if held := ranges[1]; held.Start < held.End && held.Start <= g.horizon {
		g.engine.store.DropPrefix(g.id, held.Start)
	}
}
