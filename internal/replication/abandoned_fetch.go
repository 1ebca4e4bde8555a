package replication

// dropAbandonedFetch frees what a witness has fetched as the candidate of a recovery that another
// node has won. Those versions precede its ranges, so nothing reads them, and no backfill
// completes them.
func (g *group) dropAbandonedFetch() {
	ranges := g.getRanges()
	if len(ranges) == 1 || ranges[0].End > 0 {
		return
	}
	held, permit := ranges[1], g.requestDiscard(discardAbandonedFetch)
	if permit != nil && held.Start < held.End && held.Start <= g.horizon {
		permit.dropPrefix(held.Start)
	}
}
