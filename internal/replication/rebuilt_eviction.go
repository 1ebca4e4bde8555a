package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A standby that is rebuilt while the former one is unreachable is an optional copy. When its node
// fills up before that first copy is complete, it drops what it has backfilled, and keeps the log that
// it would have held as a witness. A complete copy stays, since nothing proves that the former
// standby's disk still exists.
//
// Its confirmations say that it is optional. Until one no longer does, the owner releases no
// witness and the coordinator drops no retired follower, so those still hold the dropped prefix,
// and the former standby needs only the changes when it returns.
// Once any remote store has lost data, the copy is no longer optional.

// reconcileOptionalCopy follows the record. The optional part is the first hole of an empty standby.
func (g *group) reconcileOptionalCopy() {
	previous, holes := g.metadata.OptionalCopy, g.metadata.Holes
	switch {
	case !g.isStandby() || g.membership.ReplacedNode == "":
		g.metadata.OptionalCopy = nil
	case previous == nil && len(holes) > 0 && holes[0].Start == 0:
		g.metadata.OptionalCopy = &wire.OptionalCopy{End: holes[0].End}
	}
	if g.metadata.OptionalCopy != previous {
		g.saveMetadata()
		g.scheduleConfirmation()
	}
	if v := &g.engine.evictor; g.hasOptionalData() && !slices.Contains(v.rebuiltGroups, g) {
		v.rebuiltGroups = append(v.rebuiltGroups, g)
	}
}

// retainWitnessLog excludes the sequences after start from a complete optional copy. The witness that
// holds them can then be released, instead of storing them a second time for the whole outage.
func (g *group) retainWitnessLog(start uint64) {
	if g.hasOptionalData() && len(g.metadata.Holes) == 0 && start < g.metadata.OptionalCopy.End {
		g.metadata.OptionalCopy = &wire.OptionalCopy{End: start}
		g.saveMetadata()
		g.scheduleConfirmation()
	}
}

func (g *group) hasOptionalData() bool {
	return g.metadata.OptionalCopy.GetEnd() > 0 && !g.metadata.OptionalCopy.IsEvicted
}

func (g *group) isCopyEvictable() bool { return g.canDiscard(discardRebuiltCopy) }

// listEvictableRebuiltCopies returns them in the order in which they began.
func (e *Engine) listEvictableRebuiltCopies() []*group {
	v := &e.evictor
	v.rebuiltGroups = slices.DeleteFunc(v.rebuiltGroups, func(g *group) bool { return !g.hasOptionalData() })
	return slices.DeleteFunc(slices.Clone(v.rebuiltGroups), func(g *group) bool { return !g.isCopyEvictable() })
}

// appendRebuiltCopies ranks the newest first, which is likely to be the furthest from completion.
func (e *Engine) appendRebuiltCopies(candidates []evictionCandidate, now time.Duration) []evictionCandidate {
	for index, g := range e.listEvictableRebuiltCopies() {
		candidates = append(candidates, evictionCandidate{
			Kind: capacity.KindRebuiltCopy, SizeBytes: g.size.dataBytes, Rank: -index,
			IsUndecided: !e.evictor.hasRecentSizes(now), Item: evictionItem{group: g, evictData: evictRebuiltCopy},
		})
	}
	return candidates
}

// evictRebuiltCopy drops the optional part of the replica.
func evictRebuiltCopy(item evictionItem) {
	g := item.group
	e, end := g.engine, g.metadata.OptionalCopy.End
	e.logger.Warn("writes need the space of a rebuilt standby, which becomes a witness again",
		"group", g.id, "dropped_through", end)
	permit := g.requestDiscard(discardRebuiltCopy)
	g.temporaryPins, g.metadata.Holes = nil, nil
	g.metadata.OptionalCopy = &wire.OptionalCopy{End: end, IsEvicted: true}
	g.saveMetadata()
	permit.dropPrefix(store.Sequence(end))
	g.changeCount++
	g.applyPins()
	g.reconcileHoles()
	g.closeInvalidHandles()
	g.scheduleConfirmation()
}
