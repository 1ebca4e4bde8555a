package replication

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store"
)

// A returning region waits only for a comparison of what its standbys have received since they returned.
// Each replica therefore remembers the shortest complete prefix that it has had while its region was not
// known to be active. A full comparison follows, so losing that value in a crash only delays a detection.

// markResyncStart precedes a change of the replica above prefixEnd. The next saveMetadata stores it.
func (g *group) markResyncStart(prefixEnd store.Sequence) {
	g.metadata.ResyncStart = new(uint64(min(prefixEnd, g.getResyncStart())))
}

func (g *group) getResyncStart() store.Sequence {
	start := min(g.activeEnd, g.getCompleteEnd())
	if g.metadata.ResyncStart != nil {
		start = min(start, store.Sequence(*g.metadata.ResyncStart))
	}
	return start
}

// clearResyncStarts follows each poll that reports the node's region as active.
func (e *Engine) clearResyncStarts() {
	var completed []*group
	for _, g := range e.groups {
		g.activeEnd = g.end
		if g.metadata.ResyncStart != nil && g.end > 0 && g.getCompleteEnd() == g.end {
			completed = append(completed, g)
		}
	}
	slices.SortFunc(completed, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	for _, g := range completed {
		g.metadata.ResyncStart = nil
		g.saveMetadata()
	}
}
