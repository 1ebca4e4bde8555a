package replication

import (
	"cmp"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
)

// A full standby that has missed one record can take no later overwrite, and on the witness each
// overwrite is new data. A group that does not fit in its witness would thus lose its overwrites
// too. It stays with its standby instead, and its new blocks are refused.

// mustAwaitStandby reports whether w may not count on the witness. An overwrite may once the
// standby's lack of space has lasted, since it would otherwise fail.
func (o *owner) mustAwaitStandby(w *write, now time.Duration) bool {
	isOverwrite := w.growth.effect == effectOverwrite && !o.standby.isRetainedByBase(w)
	if w.growth.effect == effectReduction || isOverwrite && o.overwriteShortage.isReleased(now) {
		return false
	}
	return o.mustKeepStandbyWhole(now)
}

// mustKeepStandbyWhole reports whether the standby can still get every record, and the witness
// cannot replace it.
func (o *owner) mustKeepStandbyWhole(now time.Duration) bool {
	s := o.standby
	isWhole := s.hasLease(now) && s.hasCopy() && s.end >= o.lastWitnessOnlySequence
	return isWhole && s.peer.sender.isResponsive(now) && s.peer.space.GetOverwriteBytes() > 0 &&
		!o.canContinueOnWitness(now)
}

// mayCrossLimit reports whether the standby is to store a write that exceeds its last free bytes, in
// place of a witness that could. As on the owner, new data then fails only on a node that is full.
func (s *stream) mayCrossLimit(dataBytes uint64, now time.Duration) bool {
	o, p := s.owner, s.peer
	freeBytes := p.space.GetFreeBytes()
	return s == o.standby && freeBytes > 0 && dataBytes > freeBytes && !p.space.GetIsEvicting() &&
		o.witness.hasLease(now) && dataBytes <= o.witness.peer.getWitnessFreeBytes() &&
		p.isWithinShare(dataBytes, p.getFreeBytesWithReserve()) && o.mustKeepStandbyWhole(now)
}

// noteWitnessOnlyWrite precedes the admission of w.
func (o *owner) noteWitnessOnlyWrite(w *write, now time.Duration) {
	if s := o.standby; s != nil && uint64(len(w.record.Data)) > s.getWritableBytes(w, now) {
		o.lastWitnessOnlySequence = o.appended + 1
	}
}

// canContinueOnWitness reports whether the witness has room for the whole group. Other groups count
// on the same space, so the group must leave capacity.FollowerReserve, or fit in its node's share.
func (o *owner) canContinueOnWitness(now time.Duration) bool {
	if !o.witness.hasLease(now) {
		return false
	}
	p := o.witness.peer
	freeBytes, usableBytes := p.getWitnessFreeBytes(), cmp.Or(p.space.GetUsableBytes(), o.engine.store.GetUsableBytes())
	maxGroupBytes := o.load.dataBytes + o.getEndBytes(o.appended) - o.load.logBytes
	return maxGroupBytes+capacity.FollowerReserve.GetBytes(usableBytes) <= freeBytes ||
		freeBytes > 0 && p.isWithinShare(maxGroupBytes, freeBytes)
}

// mustStoreMissedLog reports whether the standby is to store what it lacks in its reserve, even if
// the witness has confirmed that. It refuses such records if several owners count on the same space.
// It accepts a nil stream.
func (s *stream) mustStoreMissedLog(now time.Duration) bool {
	if s == nil || s != s.owner.standby || !s.hasRefusedRecord() || !s.owner.mustKeepStandbyWhole(now) {
		return false
	}
	o, p := s.owner, s.peer
	var growthBytes uint64
	for sequence := s.end + 1; sequence <= o.appended; sequence++ {
		if entry := o.getEntry(sequence); !entry.isOverwriteOnStandby {
			growthBytes += uint64(len(entry.record.Data))
		}
	}
	return p.isWithinShare(growthBytes, p.getFreeBytesWithReserve())
}

// hasRefusedRecord reports whether the follower has stored nothing since it last stopped the stream.
func (s *stream) hasRefusedRecord() bool {
	return s.end < s.owner.appended && (s.isStopped || s.stopTime > 0 && s.end == s.retriedEnd)
}
