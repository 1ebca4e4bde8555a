package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Only a commit of the record evicts a second remote copy. The controller makes one once the node
// exceeds capacity.CopyLimit. Meanwhile a write that needs that space waits instead of failing.

// witnessEvictionTimeout bounds the wait for the next such commit, and for the space that it frees.
const witnessEvictionTimeout = 15 * time.Second

// isWitnessCopyPermanent reports whether the group has a second remote copy that gives way to no write.
func (g *group) isWitnessCopyPermanent() bool {
	if !g.summary.hasSynchronousVolume {
		return false
	}
	record := g.metadata.Record
	witness, standby := record.FindFullWitness(), record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	return witness != nil && witness.Member.Region != standby.GetMember().GetRegion()
}

// isPermanentWitness reports whether the replica is that copy.
func (g *group) isPermanentWitness() bool {
	return g.membership.GetIsFullWitness() && g.isWitnessCopyPermanent()
}

// getRemoteProgress leaves IsOutOfSpace unset for a permanent witness that may still catch up in place,
// since the controller evicts its copy on that field.
func (g *group) getRemoteProgress() *wire.BackfillProgress {
	progress := g.transfer.GetBackfillProgress()
	if progress.GetIsOutOfSpace() && g.isPermanentWitness() && !g.needsRangeStates() {
		progress.IsOutOfSpace = !g.transfer.MayCatchUpInPlace()
	}
	return progress
}

// keepsPermanentCopy reports whether the follower, which may be nil, has that copy or is catching it up.
func (s *stream) keepsPermanentCopy() bool {
	return s.isFullWitness() && s.owner.group.isWitnessCopyPermanent() &&
		(s.hasCopy() || s.getCompleteEnd() > 0 && !s.isOutOfSpace())
}

// findWitnessCopySpace applies the growth limit of a permanent second remote copy to w. Beyond that
// limit, the copy would take the space of its node's standbys, and then stop following the log.
func (o *owner) findWitnessCopySpace(w *write, now time.Duration) store.SpaceState {
	s := o.witness
	if w.growth.effect == effectOverwrite || !s.keepsPermanentCopy() || !s.hasLease(now) {
		return store.SpaceAvailable
	}
	state, _ := s.findGrowthSpace(w, now)
	return state
}

type witnessEviction struct {
	// copyCount is the number of evictable second remote copies at the last tick.
	copyCount int
	deadline  time.Duration
}

func (e *Engine) updateWitnessEviction() {
	w, copyCount := &e.classSpace.witnessEviction, e.getRoleIndex().evictableWitnessCount
	isWithinLimit := e.store.GetUsage().LiveBytes <= capacity.CopyLimit.GetBytes(e.store.GetUsableBytes())
	if copyCount < w.copyCount || copyCount > 0 && isWithinLimit {
		w.deadline = e.getTime() + witnessEvictionTimeout
	}
	w.copyCount = copyCount
}
