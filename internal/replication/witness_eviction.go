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

// Only a commit of the record evicts a second remote copy. The controller makes one while the node
// asks for it. Meanwhile a write that needs that space waits, and the node evicts no later kind for it.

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

// witnessEviction is the node's wait for the controller.
type witnessEviction struct {
	// copies are the evictable second remote copies at the last tick.
	copies []*group
	// releasedCopies are evicted, and their space is not free yet.
	releasedCopies []*group
	// deadline ends the wait for the controller to evict one of copies.
	deadline time.Duration
	// replaceableTime is when the standby of one of them was last complete, without which the controller evicts none.
	replaceableTime time.Duration
	// isRequested is NodeStatus.needs_witness_copy_space.
	isRequested bool
}

func (w *witnessEviction) isExpected(now time.Duration) bool {
	// A standby is briefly incomplete, or unreported, after a restart or a handover.
	return len(w.copies) > 0 && now < min(w.deadline, w.replaceableTime+reserveReleaseDelay)
}

// appendWitnessCopies ranks the released copies first.
func (e *Engine) appendWitnessCopies(candidates []evictionCandidate, now time.Duration) []evictionCandidate {
	w := &e.evictor.witnesses
	e.updateWitnessEviction(now)
	appendCopy := func(g *group, rank int) {
		candidates = append(candidates, evictionCandidate{
			Kind: capacity.KindWitnessCopy, SizeBytes: g.size.dataBytes, Rank: rank, Item: evictionItem{group: g},
		})
	}
	for _, g := range w.releasedCopies {
		appendCopy(g, -1)
	}
	if w.isExpected(now) {
		for _, g := range w.copies {
			appendCopy(g, 0)
		}
	}
	return candidates
}

// isWitnessCopyReplaceable reports whether the owner has a complete standby. An owner of 77829a80 does not tell.
func (g *group) isWitnessCopyReplaceable() bool {
	owner := g.engine.peers[g.metadata.Record.GetOwner().GetNode()]
	return g.inbound.isStandbyComplete || owner != nil && owner.heartbeats.omitsRepairState
}

func (e *Engine) updateWitnessEviction(now time.Duration) {
	w, copies := &e.evictor.witnesses, e.getRoleIndex().evictableWitnesses
	isShort := e.store.GetUsage().LiveBytes > capacity.CopyLimit.GetBytes(e.store.GetUsableBytes()) ||
		e.isRemoteCopyWaiting(now)
	if len(copies) < len(w.copies) || !isShort {
		w.deadline = now + witnessEvictionTimeout
	}
	if slices.ContainsFunc(copies, (*group).isWitnessCopyReplaceable) {
		w.replaceableTime = now
	}
	if slices.Equal(copies, w.copies) {
		return
	}
	for _, g := range w.copies {
		if isShort && !g.holdsRemoteCopy() {
			w.releasedCopies = append(w.releasedCopies, g)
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
	w := &e.evictor.witnesses
	index := slices.Index(w.releasedCopies, g)
	w.releasedCopies = slices.Delete(w.releasedCopies, index, index+1)
}
