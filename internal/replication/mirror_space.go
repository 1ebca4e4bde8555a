package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node drops mirrors' copies by itself and reports that. The planner then clears holds_copy, and sets
// it again once there is room. The copy of a group that has a complete standby gives way to all other
// data and reservations, above capacity.EvictionLimit. A group's second copy, and the copy of a silent
// owner, give way only to writes, above capacity.LastResortLimit.

// maxHeartbeatAge is how recently the owner must have been heard for an eviction. It exceeds the
// time between two ticks, or none might qualify.
const maxHeartbeatAge = tickInterval * 3 / 2

// mirrorRestartPeriod is how long capacity.RestartLimit applies after a copy is freed.
const mirrorRestartPeriod = 24 * time.Hour

func (e *Engine) hasEvictedMirrorCopy(now time.Duration) bool {
	return e.mirrors.freeingDeadline != 0 && now < e.mirrors.freeingDeadline+mirrorRestartPeriod
}

// mirrorFreeingDelay is the time that the store gets to start freeing a dropped copy.
const mirrorFreeingDelay = time.Second

// getEvictableMirrorBytes returns what the mirrors' copies are freeing, or can still free.
func (e *Engine) getEvictableMirrorBytes() uint64 {
	if e.mirrors.isEvictionExhausted {
		return e.mirrors.freeingBytes
	}
	return e.mirrors.freeingBytes + e.mirrors.copyBytes
}

// isFreeingSpace reports whether a copy or transient data is giving way, so that a write should wait and not fail.
func (e *Engine) isFreeingSpace() bool {
	s, usableBytes := &e.mirrors, e.store.GetUsableBytes()
	switch {
	case e.isEvicting(), e.isShortageTransient():
		return true
	case e.store.GetClaimedBytes() <= capacity.EvictionLimit.GetBytes(usableBytes):
		return false
	case s.freeingBytes > 0, s.copyBytes > 0 && !s.isEvictionExhausted:
		return true
	}
	return e.getTime() < max(s.freeingDeadline, e.classSpace.witnessEviction.deadline)
}

// maintainMirrors measures, evicts and resumes the node's mirror copies.
func (e *Engine) maintainMirrors(now time.Duration) {
	index := e.getRoleIndex()
	e.evictMirrorCopies(index.mirrors, now)
	e.tickMirrors()
	if s := &e.mirrors; s.summedIndex != index {
		s.summedIndex, s.copyBytes, s.furtherCopyBytes = index, 0, 0
		for _, g := range index.evictableMirrors {
			s.copyBytes += g.mirrorCopy.sizeBytes
			if g.getMirrorClass() == capacity.ClassFurtherCopy {
				s.furtherCopyBytes += g.mirrorCopy.sizeBytes
			}
		}
	}
	e.measureMirrorCopies(index.mirrors, now)
}

// compareForEviction orders the lowest class first, then incomplete copies, and then the largest.
func compareForEviction(a, b *group) int {
	return cmp.Or(cmp.Compare(a.getMirrorClass(), b.getMirrorClass()),
		cmp.Compare(len(b.metadata.Holes), len(a.metadata.Holes)),
		cmp.Compare(b.mirrorCopy.sizeBytes, a.mirrorCopy.sizeBytes), cmp.Compare(a.id, b.id))
}

func (e *Engine) measureMirrorCopies(mirrors []*group, now time.Duration) {
	if now < e.mirrors.nextMeasurementTime || len(mirrors) == 0 {
		return
	}
	e.mirrors.nextMeasurementTime = math.MaxInt64
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		dataBytes, err := e.estimateDataBytes(task, mirrors)
		if e.mirrors.nextMeasurementTime = now + loadInterval; err == nil {
			for index, g := range mirrors {
				if g.mirrorCopy.sizeBytes != dataBytes[index] {
					g.mirrorCopy.sizeBytes, e.mirrors.summedIndex = dataBytes[index], nil
				}
			}
		}
	})
}

// evictMirrorCopies drops the first copies of mirrors that cover the store's excess.
func (e *Engine) evictMirrorCopies(mirrors []*group, now time.Duration) {
	s, usage := &e.mirrors, e.store.GetUsage()
	s.isEvictionExhausted = false
	// The store frees a dropped copy gradually, which must not cost the other copies.
	excessBytes := e.allocator.GetExcessBytes()
	if excessBytes <= s.freeingBytes {
		return
	}
	lastResortBytes := capacity.LastResortLimit.GetBytes(usage.UsableBytes)
	for _, g := range slices.SortedFunc(slices.Values(mirrors), compareForEviction) {
		isUrgent := usage.LiveBytes > lastResortBytes+s.freeingBytes
		switch owner := e.peers[g.metadata.Record.Owner.Node]; {
		case excessBytes <= s.freeingBytes:
			return
		case !isUrgent && g.getMirrorClass() != capacity.ClassFurtherCopy:
		case g.isSuccessor() || g.isReferenceCopy() || !g.canEvictMirrorCopy():
		case isUrgent || owner == nil || owner.isHeardWithin(maxHeartbeatAge, now):
			g.evictMirrorCopy(now)
		case owner.isHeardWithin(contactTimeout, now):
			return // The owner may just have failed. Its next heartbeat decides, so the order is kept.
		}
	}
	s.isEvictionExhausted = usage.LiveBytes > lastResortBytes+s.freeingBytes
}

func (p *peer) isHeardWithin(duration, now time.Duration) bool {
	return p.hasContact && p.getSilence(now) <= duration
}

func (g *group) evictMirrorCopy(now time.Duration) {
	e := g.engine
	e.logger.Warn("dropped a mirror's full copy, because other data needs the space", "group", g.id)
	e.metrics.MirrorFallbackCount++
	sizeBytes := g.mirrorCopy.sizeBytes
	e.mirrors.freeingBytes += sizeBytes
	e.mirrors.freeingDeadline = now + mirrorFreeingDelay
	g.mirrorCopy.sizeBytes, e.mirrors.summedIndex = 0, nil
	g.mirrorCopy.evictedVersion = g.metadata.Record.Version
	g.discardData()
	e.requestMirrorCommit()
	g.scheduleConfirmation()
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		_ = e.checkStoreError(g.freeEvictedVersions(task)) // After an error, maintenance frees the rest.
		e.mirrors.freeingBytes -= sizeBytes
	})
}

// isSuccessor reports whether the copy is about to become an owner's, and so gives way to nothing.
func (g *group) isSuccessor() bool {
	return g.metadata.Record.FindFollower(g.engine.options.NodeName).GetIsSuccessor()
}

// isReferenceCopy reports whether the replica may be the only correct one, and so frees no block in any role.
func (g *group) isReferenceCopy() bool {
	return g.metadata.Record.GetReferenceCopy().GetNode() == g.engine.options.NodeName
}

// canEvictMirrorCopy reports whether each record of the copy is confirmed or also in the tail.
func (g *group) canEvictMirrorCopy() bool {
	coveredEnd := max(g.horizon, store.Sequence(g.metadata.Record.Floor))
	if g.mirror != nil {
		coveredEnd = max(coveredEnd, g.mirror.getEnd())
	}
	return g.end > 0 && g.end <= coveredEnd && !g.isSealed()
}

func (g *group) isMirrorCopyEvicted() bool {
	return g.mirrorCopy.evictedVersion != 0 && g.mirrorCopy.evictedVersion == g.metadata.Record.Version
}

func (g *group) getMirrorProgress() *wire.BackfillProgress {
	if g.isMirrorCopyEvicted() && g.membership.HoldsCopy {
		return &wire.BackfillProgress{TotalTransferredBytes: g.transfer.GetTotalBackfilledBytes(), IsOutOfSpace: true}
	}
	return g.transfer.GetBackfillProgress()
}
