package coordinator

import "cmp"

// omitUnansweredWrites ends the fork of a lossless recovery before its first large record that no remote
// follower has confirmed. That record would have to cross the link before the new owner serves. The old owner
// has neither answered nor let anyone read it or a later write, so their clients resend them.
func (r *recovery) omitUnansweredWrites() {
	// An owner that answers the seal overrides the mirror, which does not know what was answered.
	source := cmp.Or(findReplica(r.replicas, r.record.Owner), r.findMirror())
	// A rebuilt record may lack the floor of a removed follower's confirmations.
	isRebuilt := r.record.MinNextEpoch != 0
	floor := r.getPromotionFloor()
	if source == nil || !r.choice.isLossless || isRebuilt || !r.provesNoConfirmationAfter(floor) {
		return
	}
	for _, sequence := range source.LargeRecordSequences {
		if floor < sequence && sequence <= r.choice.fork {
			r.choice.fork, r.choice.hasOmittedWrites = sequence-1, true
		}
	}
}

// provesNoConfirmationAfter reports whether every remote follower is sealed, and none can have lost
// what it confirmed. floor must cover the ends of all of them.
func (r *recovery) provesNoConfirmationAfter(floor uint64) bool {
	var remoteEnd uint64
	for _, follower := range r.record.Followers {
		if !isRemote(follower) {
			continue
		}
		replica := findReplica(r.replicas, follower.Member)
		if replica == nil || replica.isRestored || replica.IsEndUnproven {
			return false
		}
		remoteEnd = max(remoteEnd, replica.getEnd())
	}
	return remoteEnd >= floor // A follower that has discarded its replica ends at 0.
}
