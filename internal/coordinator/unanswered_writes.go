package coordinator

// omitUnansweredWrites ends the fork of a mirror's promotion before its first large record that no remote
// follower has confirmed. The new owner would have to deliver that record before it serves. The old owner
// has neither answered nor let anyone read it or a later write, so their clients resend them.
func (r *recovery) omitUnansweredWrites() {
	if !r.isMirrorPromotion() || !r.choice.isLossless {
		return
	}
	floor := r.getPromotionFloor()
	if !r.provesNoConfirmationAfter(floor) {
		return
	}
	for _, sequence := range r.candidate.LargeRecordSequences {
		if floor < sequence && sequence <= r.choice.fork {
			r.choice.fork, r.choice.forkUnixNanoseconds = sequence-1, 0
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
