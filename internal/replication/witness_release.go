package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// While only one remote region is up, that region stores a witness's log and the standby's copy.
// It has no space for both, so a witness there keeps only what its standby lacks.

// isWitnessBesideStandby requires both streams.
func (o *owner) isWitnessBesideStandby() bool {
	return o.witness.follower.Member.Region == o.standby.follower.Member.Region
}

// hasWitnessBesideStandby is isWitnessBesideStandby for a follower, which has only the record.
func (g *group) hasWitnessBesideStandby() bool {
	record := g.metadata.Record
	return record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetRegion() ==
		record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetRegion()
}

// needsWitnessDuringBackfill reports whether the witness is to receive the log beside an incomplete
// standby. In the standby's region, that second log would take the space of other groups' copies.
func (o *owner) needsWitnessDuringBackfill() bool {
	standby, witness := o.standby, o.witness
	if !standby.hasConfirmation || standby.isComplete() || witness.peer.isWitnessFull() {
		return false
	}
	return o.hasFormerStandby() || !o.isWitnessBesideStandby() && !o.areHolesCovered()
}

// isWitnessNeededForEviction reports whether the witness holds sequences that the standby may still evict.
func (o *owner) isWitnessNeededForEviction() bool {
	optionalEnd := o.standby.backfill.GetOptionalCopy().GetEnd()
	return slices.ContainsFunc(o.witness.listRanges(), func(held *wire.SequenceRange) bool {
		return held.Start < min(held.End, optionalEnd)
	})
}

// hasOnlyComparedCopy reports whether the witness has a whole copy, such as a rebuilt standby's,
// while the standby has returned from a failed region and awaits its comparison.
func (o *owner) hasOnlyComparedCopy() bool {
	unverifiedNodes := o.appliedRecord.GetUnverifiedNodes()
	return o.witness.isComplete() && o.witness.end > 0 && o.standby != nil &&
		slices.Contains(unverifiedNodes, o.standby.peer.name) && !slices.Contains(unverifiedNodes, o.witness.peer.name)
}

// releaseWitness lets the inactive witness drop its data if one range of the standby has all of it.
// Between regions that must be the first range, since the witness may continue a former standby.
func (o *owner) releaseWitness(now time.Duration) {
	witness := o.witness
	for _, held := range o.standby.listRanges() {
		isRedundant := store.Sequence(held.End) >= witness.end && containsRanges(held, witness.listRanges())
		if isRedundant && (held.Start == 0 || o.isWitnessBesideStandby() && !witness.isDivergent()) {
			witness.releaseTime = now
			witness.sendCommand(&wire.StreamCommand{ReleaseAfter: held.Start, ReleaseThrough: held.End})
			return
		}
	}
}

// containsRanges reports whether outer has every sequence of ranges.
func containsRanges(outer *wire.SequenceRange, ranges []*wire.SequenceRange) bool {
	return !slices.ContainsFunc(ranges, func(held *wire.SequenceRange) bool {
		return held.Start < held.End && (held.Start < outer.Start || held.End > outer.End)
	})
}

// mustLimitSecondLog reports whether w waits, so that the remote followers need not store it twice.
func (o *owner) mustLimitSecondLog(w *write, now time.Duration) bool {
	return o.mustAwaitSlowStandby(now) || o.hasLargeLogInOneRegion() && now-w.request.StartTime < LossWindow
}

// hasLargeLogInOneRegion reports whether the group's remote followers share a region, while the log
// of a well-filled node exceeds 1/64 of its store. Each node of that region holds such logs in three
// roles. Only in a store below 64 times Options.MaxRetainedBytes can they take all free space.
func (o *owner) hasLargeLogInOneRegion() bool {
	e, usableBytes := o.engine, o.engine.store.GetUsableBytes()
	if e.admission.retainedBytes <= usableBytes/64 || e.store.GetClaimedBytes() <= capacity.PlacementLimit.GetBytes(usableBytes) {
		return false
	}
	return o.spare != nil || o.standby != nil && o.witness != nil && o.isWitnessBesideStandby()
}

// mustAwaitSlowStandby reports whether the group's writes wait for a slow standby, because a follower is
// freeing space. At the witness's pace each of them would take space twice: in the witness's log, and
// beside the older version that the standby keeps until it has caught up.
func (o *owner) mustAwaitSlowStandby(now time.Duration) bool {
	standby, witness := o.standby, o.witness
	if witness == nil || witness.isFullWitness() || !standby.hasLease(now) || o.hasFormerStandby() {
		return false
	}
	if standby.peer.space.GetIsEvicting() && standby.isStopped {
		return true
	}
	if !witness.isActive || !standby.isResponsive(now) {
		return false
	}
	isWitnessFreeing := witness.peer.space.GetIsEvicting()
	if isWitnessFreeing && witness.peer.isWitnessFull() {
		return true // The witness is released only once it is inactive.
	}
	return standby.end < o.appended && (isWitnessFreeing || standby.peer.space.GetIsEvicting())
}

// hasSpaceToBypassStandby reports whether the witness may hold a second log for a slow standby.
func (o *owner) hasSpaceToBypassStandby() bool {
	isFreeingInRegion := o.isWitnessBesideStandby() && o.witness.peer.space.GetIsEvicting()
	return !o.witness.peer.isWitnessFull() && !isFreeingInRegion
}
