package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node drops mirrors' copies by itself and reports that. The planner then clears holds_copy, and sets
// it again once there is room. The copy of a group that has a complete, reachable standby gives way to all
// other data, above capacity.EvictionLimit. A group's second copy gives way only to
// writes, above capacity.LastResortLimit. Both limits apply to the settled bytes (transient_space.go).
// A copy that canDiscard refuses is ordinary data: nothing counts on its space, or waits for it.

// maxHeartbeatAge is how recently the owner must have been heard for an eviction. It exceeds the
// time between two ticks, or none might qualify.
const maxHeartbeatAge = tickInterval * 3 / 2

// mirrorFreeingDelay is the time that the store gets to start freeing a dropped copy.
const mirrorFreeingDelay = time.Second

// getEvictableMirrorBytes returns what the mirrors' copies are freeing, or can still free.
func (e *Engine) getEvictableMirrorBytes() uint64 {
	return e.mirrors.freeingBytes + e.mirrors.evictableBytes
}

// isFreeingSpace reports whether a copy or transient data is giving way, so that a write should wait and not fail.
func (e *Engine) isFreeingSpace() bool {
	s, usableBytes := &e.mirrors, e.store.GetUsableBytes()
	switch {
	case e.isEvicting(), e.isShortageTransient():
		return true
	case e.store.GetClaimedBytes() <= capacity.EvictionLimit.GetBytes(usableBytes):
		return false
	case e.getEvictableMirrorBytes() > 0, e.areMirrorCopiesUnmeasured():
		return true
	}
	return e.getTime() < s.freeingDeadline || e.classSpace.witnessEviction.isPending(e.getTime())
}

// areMirrorCopiesUnmeasured reports whether the node does not know yet what its mirrors can free.
func (e *Engine) areMirrorCopiesUnmeasured() bool {
	return !e.mirrors.isMeasured && (!e.IsReady() || len(e.getRoleIndex().mirrors) > 0)
}

// maintainMirrors measures, evicts and resumes the node's mirror copies.
func (e *Engine) maintainMirrors(now time.Duration) {
	index := e.getRoleIndex()
	e.evictMirrorCopies(index.evictableMirrors, now)
	e.tickMirrors()
	e.sumMirrorCopies(index.evictableMirrors)
	e.measureMirrorCopies(index.mirrors, now)
}

func (e *Engine) sumMirrorCopies(mirrors []*group) {
	s := &e.mirrors
	s.copyBytes, s.evictableBytes, s.furtherCopyBytes = 0, 0, 0
	for _, g := range mirrors {
		sizeBytes := g.mirrorCopy.sizeBytes
		s.copyBytes += sizeBytes
		if !g.canEvictMirrorCopy() {
			continue
		}
		s.evictableBytes += sizeBytes
		if g.getMirrorClass() == capacity.ClassFurtherCopy {
			s.furtherCopyBytes += sizeBytes
		}
	}
}

// canEvictMirrorCopy requires a measured size, since the eviction of an unknown one covers no excess.
func (g *group) canEvictMirrorCopy() bool {
	return g.mirrorCopy.sizeBytes > 0 && g.canDiscard(discardMirrorCopy)
}

// compareForEviction orders the lowest class first, then incomplete copies, and then the largest.
func compareForEviction(a, b *group) int {
	return cmp.Or(cmp.Compare(a.getMirrorClass(), b.getMirrorClass()),
		cmp.Compare(len(b.metadata.Holes), len(a.metadata.Holes)),
		cmp.Compare(b.mirrorCopy.sizeBytes, a.mirrorCopy.sizeBytes), cmp.Compare(a.id, b.id))
}

func (e *Engine) measureMirrorCopies(mirrors []*group, now time.Duration) {
	s := &e.mirrors
	if len(mirrors) == 0 {
		s.isMeasured = true
	}
	if now < s.nextMeasurementTime || len(mirrors) == 0 {
		return
	}
	s.nextMeasurementTime = math.MaxInt64
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		dataBytes, err := e.estimateDataBytes(task, mirrors)
		if s.nextMeasurementTime = now + loadInterval; err != nil {
			return
		}
		for index, g := range mirrors {
			g.mirrorCopy.sizeBytes = dataBytes[index]
		}
		s.isMeasured = true
		e.sumMirrorCopies(e.getRoleIndex().evictableMirrors)
	})
}

// evictMirrorCopies drops the first copies of mirrors that cover the store's excess.
func (e *Engine) evictMirrorCopies(mirrors []*group, now time.Duration) {
	s, settledBytes := &e.mirrors, e.getLastingBytes(now)
	// The store frees a dropped copy gradually, which must not cost the other copies.
	excessBytes := e.allocator.GetExcessBytes(settledBytes)
	if excessBytes <= s.freeingBytes {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(mirrors), func(g *group) bool { return !g.canEvictMirrorCopy() })
	slices.SortFunc(candidates, compareForEviction)
	lastResortBytes := capacity.LastResortLimit.GetBytes(e.store.GetUsableBytes())
	for _, g := range candidates {
		isLastResort := settledBytes > lastResortBytes+s.freeingBytes
		if excessBytes <= s.freeingBytes || !isLastResort && g.getMirrorClass() != capacity.ClassFurtherCopy {
			return
		}
		if !e.getPeer(g.metadata.Record.Owner.Node).isHeardWithin(maxHeartbeatAge, now) {
			return // The owner may just have failed. Its next heartbeat decides, so the order is kept.
		}
		g.evictMirrorCopy(now)
	}
}

func (g *group) evictMirrorCopy(now time.Duration) {
	e := g.engine
	e.logger.Warn("dropped a mirror's full copy, because other data needs the space", "group", g.id)
	e.metrics.MirrorFallbackCount++
	sizeBytes := g.mirrorCopy.sizeBytes
	e.mirrors.freeingBytes += sizeBytes
	e.mirrors.freeingDeadline = now + mirrorFreeingDelay
	g.mirrorCopy.sizeBytes = 0
	g.mirrorCopy.evictedVersion = g.metadata.Record.Version
	g.requestDiscard(discardMirrorCopy).discardData()
	e.requestMirrorCommit()
	g.scheduleConfirmation()
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		_ = e.checkStoreError(g.freeEvictedVersions(task)) // After an error, maintenance frees the rest.
		e.mirrors.freeingBytes -= sizeBytes
	})
}

func (g *group) isMirrorCopyEvicted() bool {
	return g.mirrorCopy.evictedVersion != 0 && g.mirrorCopy.evictedVersion == g.metadata.Record.Version
}

// getMirrorProgress sets IsOutOfSpace, on which the controller removes the copy, only for an evicted or
// a first copy. A paused catch-up continues once the node has evicted its excess.
func (g *group) getMirrorProgress() *wire.BackfillProgress {
	if g.isMirrorCopyEvicted() && g.membership.HoldsCopy {
		return &wire.BackfillProgress{TotalTransferredBytes: g.transfer.GetTotalBackfilledBytes(), IsOutOfSpace: true}
	}
	progress := g.transfer.GetBackfillProgress()
	if progress.GetIsOutOfSpace() && g.getCompleteEnd() > 0 {
		progress.IsOutOfSpace = false
	}
	return progress
}
