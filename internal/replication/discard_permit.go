package replication

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/store"
)

// discardPermit is the right to remove ranges from one replica. Only canDiscard and a committed
// record yield one, and only its methods remove ranges, apart from a cut to an epoch's fork and the
// removal of a group. It must be used at once, since its proof describes the present state.
type discardPermit struct {
	group       *group
	changeCount uint64
}

// requestDiscard returns nil unless canDiscard accepts kind.
func (g *group) requestDiscard(kind discardKind) *discardPermit {
	if !g.canDiscard(kind) {
		return nil
	}
	return &discardPermit{g, g.changeCount}
}

// findOrderedDiscard returns nil unless the group's committed record releases the replica.
func (g *group) findOrderedDiscard() *discardPermit {
	record, nodeName := g.metadata.Record, g.engine.options.NodeName
	entry := record.FindFollower(nodeName)
	keepsData := record.Owner.Node == nodeName || entry != nil && !g.isMirrorCopyObsolete(entry)
	if keepsData {
		return nil
	}
	return &discardPermit{g, g.changeCount}
}

// getGroup panics if the replica has changed since the permit was issued.
func (p *discardPermit) getGroup() *group {
	if g := p.group; g.changeCount != p.changeCount {
		panic(fmt.Sprintf("group=%d: changeCount=%d, but the discard was permitted at changeCount=%d",
			g.id, g.changeCount, p.changeCount))
	}
	return p.group
}

// discardData empties the replica. Its metadata and saved lost writes remain.
func (p *discardPermit) discardData() { p.discardAfter(0) }

// discardAfter removes everything above end, which is 0 or the end of the first range.
func (p *discardPermit) discardAfter(end store.Sequence) {
	g := p.getGroup()
	g.changeCount++
	g.temporaryPins, g.metadata.Holes = nil, nil
	g.saveMetadata()
	g.engine.store.CutReplica(g.id, end, 0)
	g.reloadRanges()
	g.applyPins()
	g.closeInvalidHandles()
}

// dropPrefix removes the sequences (0, end]. end must not exceed the horizon.
func (p *discardPermit) dropPrefix(end store.Sequence) {
	g := p.getGroup()
	g.engine.store.DropPrefix(g.id, end)
}
