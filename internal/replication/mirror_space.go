package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node drops mirrors' copies by itself and reports that. The planner then clears holds_copy, and sets
// it again once there is room. A copy that canDiscard refuses is ordinary data: nothing counts on its
// space, or waits for it.

// maxHeartbeatAge is how recently the owner must have been heard for an eviction. It exceeds the
// time between two ticks, or none might qualify.
const maxHeartbeatAge = tickInterval * 3 / 2

// areMirrorCopiesUnmeasured reports whether the node does not know yet what its mirrors can free.
func (e *Engine) areMirrorCopiesUnmeasured() bool {
	return !e.evictor.isMeasured && (!e.IsReady() || len(e.getRoleIndex().mirrors) > 0)
}

// sumMirrorCopyBytes returns the last measurement, without successors and reference copies.
func (e *Engine) sumMirrorCopyBytes() (sum uint64) {
	for _, g := range e.getRoleIndex().evictableMirrors {
		sum += g.mirrorCopy.sizeBytes
	}
	return sum
}

// canEvictMirrorCopy requires a measured size, since the eviction of an unknown one covers no excess.
func (g *group) canEvictMirrorCopy() bool {
	return g.mirrorCopy.sizeBytes > 0 && g.canDiscard(discardMirrorCopy)
}

// appendMirrorCopies ranks incomplete copies first.
func (e *Engine) appendMirrorCopies(candidates []evictionCandidate, now time.Duration) []evictionCandidate {
	for _, g := range e.getRoleIndex().evictableMirrors {
		if !g.canEvictMirrorCopy() {
			continue
		}
		kind, needsNewSizes := capacity.KindSecondCopy, !e.evictor.hasRecentSizes(now)
		if g.getMirrorClass() == capacity.ClassFurtherCopy {
			kind, needsNewSizes = capacity.KindThirdCopy, false
		}
		// The owner may just have failed. Its next heartbeat decides.
		isOwnerHeard := e.getPeer(g.metadata.Record.Owner.Node).isHeardWithin(maxHeartbeatAge, now)
		candidates = append(candidates, evictionCandidate{
			Kind: kind, SizeBytes: g.mirrorCopy.sizeBytes, Rank: -len(g.metadata.Holes),
			IsUndecided: !isOwnerHeard || needsNewSizes, Item: evictionItem{group: g, evictData: evictMirrorCopy},
		})
	}
	return candidates
}

func evictMirrorCopy(item evictionItem) {
	g, e := item.group, item.group.engine
	e.logger.Warn("dropped a mirror's full copy, because other data needs the space", "group", g.id)
	e.metrics.MirrorFallbackCount++
	g.mirrorCopy.sizeBytes = 0
	g.mirrorCopy.evictedVersion = g.metadata.Record.Version
	g.requestDiscard(discardMirrorCopy).discardData()
	e.requestMirrorCommit()
	g.scheduleConfirmation()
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
