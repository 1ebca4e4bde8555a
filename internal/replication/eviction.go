package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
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

type optionalCopies struct {
	// optionalGroups is in the order in which the copies began. A tick removes the obsolete entries.
	optionalGroups []*group
	// drillGroups includes each group that has a drill.
	drillGroups                                            []*group
	hasEvictableCopy, hasEvictableDrill, isEvictionRunning bool
	// These are the results of measureOptionalData.
	drillBytes, optionalCopyBytes uint64
	// evictionWaitTime is for how long isEvicting has held without a break.
	evictionWaitTime time.Duration
}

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
	if s := &g.engine.classSpace; g.hasOptionalData() && !slices.Contains(s.optionalGroups, g) {
		s.optionalGroups = append(s.optionalGroups, g)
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

// findEvictableCopy returns the newest optional copy, which is likely to be the furthest from completion, or nil.
func (e *Engine) findEvictableCopy() *group {
	s := &e.classSpace
	s.optionalGroups = slices.DeleteFunc(s.optionalGroups, func(g *group) bool {
		return !g.hasOptionalData()
	})
	for _, g := range slices.Backward(s.optionalGroups) {
		if g.isCopyEvictable() {
			return g
		}
	}
	return nil
}

// measureOptionalData measures the evictable drills and optional copies. It omits what it cannot read.
func (e *Engine) measureOptionalData(task *eventloop.Task) {
	s := &e.classSpace
	copies := slices.DeleteFunc(slices.Clone(s.optionalGroups), func(g *group) bool { return !g.isCopyEvictable() })
	copyBytes, _ := e.estimateDataBytes(task, copies)
	drills := e.measureDrills(task)
	s.drillBytes, s.optionalCopyBytes = 0, 0
	for _, dataBytes := range copyBytes {
		s.optionalCopyBytes += dataBytes
	}
	for _, drill := range drills {
		s.drillBytes += drill.retainedBytes
	}
}

// isEvicting reports whether space is about to be freed, so that a write should wait and not fail.
// Either the transient bytes are freed, or an eviction follows.
func (e *Engine) isEvicting() bool {
	s := &e.classSpace
	hasEvictableData := s.hasEvictableCopy || s.hasEvictableDrill
	return s.isEvictionRunning || hasEvictableData && e.exceedsEvictionLimit(e.store.GetUsage().LiveBytes)
}

// mustEvictOptionalData reports whether writes need more space than the mirrors' copies and the
// transient bytes can free. Those count for at most maxLogShortage: a record that is not in the index
// can stay transient until its owner sends more, and that owner may be waiting for this eviction.
func (e *Engine) mustEvictOptionalData() bool {
	if e.classSpace.evictionWaitTime > maxLogShortage {
		return e.exceedsEvictionLimit(e.store.GetUsage().LiveBytes)
	}
	return e.exceedsEvictionLimit(e.getSettledBytes())
}

func (e *Engine) exceedsEvictionLimit(sizeBytes uint64) bool {
	switch {
	case e.classSpace.hasEvictableDrill: // It gives way before a mirror's copy.
		return sizeBytes > capacity.LastResortLimit.GetBytes(e.store.GetUsableBytes())+e.mirrors.freeingBytes
	case e.isShortOnlyForOptionalCopies():
		return !e.isWithinLimit(sizeBytes, capacity.FollowerLimit)
	}
	return !e.isWithinLimit(sizeBytes, capacity.LastResortLimit)
}

// isShortOnlyForOptionalCopies reports whether their eviction would end any shortage. The node then
// refuses no growth, and keeps them for as long as it can, since they may yet be completed.
func (e *Engine) isShortOnlyForOptionalCopies() bool {
	copyBytes, settledBytes := e.classSpace.optionalCopyBytes, e.getSettledBytes()
	return copyBytes > 0 && !isShortOfSpace(settledBytes-min(settledBytes, copyBytes), e.store.GetUsableBytes())
}

// startEviction closes drills and then drops optional copies, one after another, until the store is below their limit.
func (e *Engine) startEviction() {
	s := &e.classSpace
	e.evictWitnessDrills()
	s.hasEvictableDrill = len(e.listEvictableDrills()) > 0
	s.hasEvictableCopy = e.findEvictableCopy() != nil
	if !s.hasEvictableDrill {
		s.drillBytes = 0
	}
	if !s.hasEvictableCopy {
		s.optionalCopyBytes = 0
	}
	if !e.isEvicting() {
		s.evictionWaitTime = 0
		return
	}
	s.evictionWaitTime += tickInterval
	if s.isEvictionRunning || !e.mustEvictOptionalData() {
		return
	}
	s.isEvictionRunning = true
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		defer func() { s.isEvictionRunning = false }()
		e.measureOptionalData(task)
		for e.mustEvictOptionalData() {
			var g *group
			if drills := e.measureDrills(task); len(drills) > 0 {
				g = drills[0].group
				g.evictDrill(drills[0].pin)
			} else if g = e.findEvictableCopy(); g != nil {
				g.evictCopy()
			}
			if g == nil || e.checkStoreError(g.freeEvictedVersions(task)) != nil {
				return
			}
			e.measureOptionalData(task)
		}
	})
}

// evictCopy drops the optional part of the replica.
func (g *group) evictCopy() {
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

// freeEvictedVersions returns once the live bytes no longer include what the replica has released.
func (g *group) freeEvictedVersions(task *eventloop.Task) (err error) {
	for isDone := false; !isDone && err == nil; {
		task.RunBlocking(func() { isDone, err = g.engine.store.FreeDroppedVersions(g.id) })
	}
	return err
}
