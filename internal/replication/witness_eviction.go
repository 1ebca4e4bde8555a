package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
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
	if pin := g.engine.classSpace.basePins[g.id]; pin > 0 {
		progress = cmp.Or(progress, &wire.BackfillProgress{})
		progress.BasePin = uint64(pin)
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
	if w.growth.effect == effectOverwrite && !s.isRetainedByBase(w) || !s.keepsPermanentCopy() || !s.hasLease(now) {
		return store.SpaceAvailable
	}
	state, _ := s.findGrowthSpace(w, now)
	return state
}

type witnessEviction struct {
	// copies are the evictable second remote copies at the last tick.
	copies []*group
	// deadline ends the wait for the controller to evict one of them.
	deadline time.Duration
	// replaceableTime is when the standby of one of them was last complete, without which the controller evicts none.
	replaceableTime time.Duration
	// freeingCount is the number of evicted copies whose space is not free yet.
	freeingCount int
}

func (w *witnessEviction) isPending(now time.Duration) bool {
	// A standby is briefly incomplete, or unreported, after a restart or a handover.
	return w.freeingCount > 0 || len(w.copies) > 0 && now < min(w.deadline, w.replaceableTime+reserveReleaseDelay)
}

// isWitnessCopyReplaceable reports whether the owner has a complete standby. An owner of 77829a80 does not tell.
func (g *group) isWitnessCopyReplaceable() bool {
	owner := g.engine.peers[g.metadata.Record.GetOwner().GetNode()]
	return g.inbound.isStandbyComplete || owner != nil && owner.heartbeats.omitsRepairState
}

func (e *Engine) updateWitnessEviction() {
	w, copies := &e.classSpace.witnessEviction, e.getRoleIndex().evictableWitnesses
	isWithinLimit := e.store.GetUsage().LiveBytes <= capacity.CopyLimit.GetBytes(e.store.GetUsableBytes())
	if len(copies) < len(w.copies) || isWithinLimit {
		w.deadline = e.getTime() + witnessEvictionTimeout
	}
	if slices.ContainsFunc(copies, (*group).isWitnessCopyReplaceable) {
		w.replaceableTime = e.getTime()
	}
	if slices.Equal(copies, w.copies) {
		return
	}
	for _, g := range w.copies {
		if !isWithinLimit && !g.holdsRemoteCopy() {
			w.freeingCount++
			e.scheduler.SpawnTask(g.awaitWitnessRelease)
		}
	}
	w.copies = copies
}

// awaitWitnessRelease follows the eviction of the replica's copy, which the owner releases if the standby is complete.
func (g *group) awaitWitnessRelease(task *eventloop.Task) {
	e := g.engine
	hasData := func() bool { return e.groups[g.id] == g && g.end > 0 }
	deadline, replaceableTime := e.getTime()+witnessEvictionTimeout, e.getTime()
	for hasData() && e.getTime() < min(deadline, replaceableTime+reserveReleaseDelay) {
		if g.isWitnessCopyReplaceable() {
			replaceableTime = e.getTime()
		}
		task.SleepFor(tickInterval)
	}
	_ = e.checkStoreError(g.freeEvictedVersions(task)) // After an error, maintenance frees the rest.
	e.classSpace.witnessEviction.freeingCount--
}
