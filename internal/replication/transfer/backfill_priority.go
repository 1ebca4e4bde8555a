package transfer

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Synchronous flushes wait while other regions lack a whole copy. The backfills that end such a
// wait start first, and the node's other first copies from another region pause meanwhile.
// Catch-ups continue, since they are short and bound the recovery time of their groups.

// isAwaitedByFlushes reports whether synchronous flushes may wait for the replica's holes.
func (g *Group) isAwaitedByFlushes() bool {
	record := g.getRecord()
	return !record.GetIsRemotePrefixWhole() && !g.replica.GetState().IsMirror &&
		slices.ContainsFunc(record.GetVolumes(), (*wire.VolumeRecord).GetIsSynchronous)
}

// prioritizeFlushes moves the awaited groups to the front of the queue, and updates hasAwaitedScan.
func (m *Manager) prioritizeFlushes(now time.Duration) {
	var awaited, others []*Group
	for _, g := range m.backfill.groups {
		if g.isAwaitedByFlushes() {
			awaited = append(awaited, g)
		} else {
			others = append(others, g)
		}
	}
	m.backfill.groups = slices.Concat(awaited, others)
	m.backfill.hasAwaitedScan = slices.ContainsFunc(awaited, func(g *Group) bool {
		return g.backfill.retryTime <= now && g.findUnscannedHole() != nil
	})
}

// mustYieldToFlushes requires that the replica has a hole.
func (g *Group) mustYieldToFlushes() bool {
	isFirstCopy := g.getHoles()[0].Start == 0
	return g.manager.backfill.hasAwaitedScan && isFirstCopy && !g.replica.GetState().IsMirror && !g.isAwaitedByFlushes()
}
