package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
)

// A write that would take a node beyond its group's growth limit (package capacity) is admitted
// only if it is an overwrite on that node.

// Above dominantGrowthShare, a writer may not leave a standby that it has filled to the witness.
const dominantGrowthShare = 0.5

// writeEffect is what the index says about a write.
type writeEffect uint8

const (
	effectUnknown writeEffect = iota
	effectLookupRunning
	// effectReduction is a trim or write-zeroes that frees more than it stores.
	effectReduction
	effectOverwrite
	effectGrowth
)

type writeGrowth struct {
	effect    writeEffect
	isRefused bool
	// growthBytes is what a trim or write-zeroes adds to a replica, index included, once effect is known.
	growthBytes uint64
	// oldestSequence is at most that of each version that an overwrite or a reduction replaces.
	oldestSequence store.Sequence
}

// addsNoBlock reports whether the write is known to free at least as much as it stores.
func (g writeGrowth) addsNoBlock() bool {
	return g.effect == effectOverwrite || g.effect == effectReduction
}

// getRequiredBytes returns the space that w needs in a replica.
func (w *write) getRequiredBytes() uint64 {
	if len(w.record.Data) == 0 && w.growth.effect == effectUnknown {
		return store.BlockSizeBytes
	}
	return max(uint64(len(w.record.Data)), w.growth.growthBytes)
}

// nodeFill is the state of one node for one class of replica.
type nodeFill struct {
	usableBytes, liveBytes, freeBytes uint64
	// pendingBytes may still be added to liveBytes.
	pendingBytes uint64
}

// findGrowthSpace returns SpaceThrottled if the result depends on the pending bytes.
func (f nodeFill) findGrowthSpace(dataBytes uint64, share float64) store.SpaceState {
	limitBytes := capacity.GetGrowthLimitBytes(share, f.liveBytes+f.freeBytes, f.usableBytes)
	switch {
	case share == 0: // Only the limit of the class applies.
	case f.liveBytes+dataBytes > limitBytes:
		return store.SpaceFull
	case f.liveBytes+f.pendingBytes+dataBytes > limitBytes:
		return store.SpaceThrottled
	}
	return store.SpaceAvailable
}

// findGrowthSpace applies the growth limits of the owner's node and of the followers to w.
func (o *owner) findGrowthSpace(w *write, now time.Duration) store.SpaceState {
	if w.growth.effect == effectOverwrite && len(w.record.Data) == 0 || w.growth.effect == effectReduction {
		return store.SpaceAvailable
	}
	state := max(o.findRemoteGrowthSpace(w, now), o.findWitnessCopySpace(w, now))
	if w.growth.effect != effectOverwrite {
		state = max(state, o.findLocalGrowthSpace(w.getRequiredBytes()))
	}
	return state
}

func (o *owner) findLocalGrowthSpace(dataBytes uint64) store.SpaceState {
	e := o.engine
	if !e.hasGrowthReserve() || !capacity.IsInGrowthReserve(e.store.GetClaimedBytes()+dataBytes, e.store.GetUsableBytes()) {
		return store.SpaceAvailable
	}
	usage := e.store.GetUsage()
	fill := nodeFill{usage.UsableBytes, usage.LiveBytes, e.getFreeBytes(capacity.ClassOwner), usage.UnappliedBytes}
	state := fill.findGrowthSpace(dataBytes, o.group.findGrowthShare(e.growth.shares))
	if e.isFreeingSpace() {
		return min(state, store.SpaceThrottled)
	}
	return state
}

// hasGrowthReserve is false on a node with one group, where a reserve would serve nobody, and
// while an eviction can restore the whole reserve.
func (e *Engine) hasGrowthReserve() bool {
	return len(e.groups) > 1 && !e.isShortOnlyForRebuiltCopies()
}

// findRemoteGrowthSpace requires space on one remote follower. A full standby sends every group's
// overwrites to its witness, so a tenant may not fill one that other tenants use.
func (o *owner) findRemoteGrowthSpace(w *write, now time.Duration) store.SpaceState {
	state, share := o.standby.findGrowthSpace(w, now)
	mayBeDominant := state == store.SpaceThrottled || share > dominantGrowthShare
	if state == store.SpaceAvailable || mayBeDominant && o.standby.peer.space.HasSeveralTenants {
		return state
	}
	witnessState, _ := o.witness.findGrowthSpace(w, now)
	return min(state, witnessState)
}

// findGrowthSpace also returns the group's share of the follower's growth. It accepts a nil stream.
func (s *stream) findGrowthSpace(w *write, now time.Duration) (state store.SpaceState, share float64) {
	if !s.hasLease(now) {
		return store.SpaceFull, 0
	}
	space, dataBytes := s.peer.space, w.getRequiredBytes()
	fill := nodeFill{space.GetUsableBytes(), space.GetLiveBytes(), s.getFreeBytes(now), s.peer.getPendingBytes()}
	switch {
	case space.GetUsableBytes() == 0 || s.isOverwriteOnFollower(w) || s.takesWitnessOverwrite(w, now):
	case isShortOfSpace(space.LiveBytes, space.UsableBytes):
		share = s.owner.group.findGrowthShare(space.GrowthShares)
		state = fill.findGrowthSpace(dataBytes, share)
	default:
		// The pending writes stop at the reserve until the follower has reported the shares.
		state = fill.findGrowthSpace(0, 1)
	}
	if dataBytes > s.getWritableBytes(w, now) {
		state = store.SpaceFull
	}
	if space.GetIsEvicting() {
		state = min(state, store.SpaceThrottled)
	}
	return state, share
}

// lookUpEffect finds out whether w frees as many blocks as it writes. After an error w counts
// as growth.
func (o *owner) lookUpEffect(w *write) {
	w.growth.effect = effectLookupRunning
	if w.record.Kind != store.KindWrite {
		o.lookUpZeroingEffect(w)
		return
	}
	g, volume := o.group, w.record.Volume
	block, blockCount := w.record.Offset/store.BlockSizeBytes, uint64(len(w.record.Checksums))
	end := g.end
	var oldestSequence store.Sequence
	g.queueBlockingRead(0, func() (err error) {
		oldestSequence, err = g.engine.store.FindOldestSequence(g.id, volume, block, blockCount, end)
		return err
	}, func(err error) {
		w.growth.effect = effectGrowth
		if err == nil && oldestSequence > g.getLastSnapshotPin() {
			w.growth.effect, w.growth.oldestSequence = effectOverwrite, oldestSequence
		}
		o.scheduleAdmission()
	})
}

// getLastSnapshotPin returns the sequence of the newest snapshot, or 0.
func (g *group) getLastSnapshotPin() (sequence store.Sequence) {
	for _, snapshot := range g.metadata.Record.Snapshots {
		sequence = max(sequence, g.findSnapshotPin(snapshot.Id))
	}
	return sequence
}
