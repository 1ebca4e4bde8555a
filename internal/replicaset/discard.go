package replicaset

import "slices"

// A node frees a replica when the record no longer names it, and a mirror's copy when the record
// asks only for the log. ApplyActions passes every action through RestrictAction, so no change of a
// record does either without proof. The proof is always the owner or a permanent standby, whose
// copies no node evicts, so two concurrent discards cannot rely on each other.
// journal/discarding-copies.md lists the paths.

// RestrictAction returns action if it discards no data that the group may need. Otherwise it returns
// the nearest action that keeps the data: a removal becomes a retirement, and a mirror keeps its copy.
func (s Set) RestrictAction(action Action) Action {
	replica := s.FindByNode(action.Node)
	switch {
	case replica == nil || replica.Node == s.Owner.Node: // A promoted follower keeps its data.
	case action.Kind == Remove:
		if !s.CanRemove(replica) {
			action = Action{Kind: Retire, Assignment: replica.Assignment}
		}
	case action.Role == Mirror && action.Content == LogOnly && action.Member == replica.Member:
		if (replica.Content == Full || replica.isIrreplaceable()) && !s.isReplacedByOwner(replica) {
			action.Content = Full
		}
	}
	return action
}

// CanRemove reports whether the node of replica may free its data: no lease depends on the replica,
// and its store is lost or a reachable one replaces it.
func (s Set) CanRemove(replica *Replica) bool {
	switch {
	case replica.MayGrantLease():
		return false
	case replica.IsLost && !replica.IsLossUnproven:
		return replica.Progress.IsReported
	case replica.Role == Mirror && replica.Region == s.Owner.Region:
		return s.isReplacedByOwner(replica)
	}
	return replica.Status == Retired && replica.Progress.IsReported && s.IsReplacedByStandby(replica)
}

// isReplacedByOwner reports whether the owner has the blocks of replica in the same region.
func (s Set) isReplacedByOwner(replica *Replica) bool {
	return s.IsOwnerReported && replica.Region == s.Owner.Region && !replica.isIrreplaceable()
}

// IsReplacedByStandby reports whether a reachable, permanent standby has every range of replica.
func (s Set) IsReplacedByStandby(replica *Replica) bool {
	// A former mirror may have the only good version of a block until the standby is compared. It does
	// not wait for that if standbys need its space, since no catch-up might finish then.
	containsFormerMirror := func(r Replica) bool {
		return !r.Progress.IsEvictable && replica.MaxEnd > 0 && r.Progress.CompleteEnd >= replica.MaxEnd
	}
	isReplaced := slices.ContainsFunc(s.Replicas, coversRemoteRanges) ||
		replica.IsStandbySpaceNeeded && slices.ContainsFunc(s.Replicas, containsFormerMirror)
	return isReplaced && !replica.isIrreplaceable()
}

// CanEvictWitnessCopy is IsReplacedByStandby for a counted witness. It also accepts a standby that replaces
// an unreachable one, if that has no data which its node could evict.
func (s Set) CanEvictWitnessCopy(witness *Replica) bool {
	return !witness.isIrreplaceable() && slices.ContainsFunc(s.Replicas, func(r Replica) bool {
		r.Progress.IsEvictable = r.Progress.HasOptionalData
		return coversRemoteRanges(r)
	})
}

// coversRemoteRanges reports whether r alone makes the group survive the loss of the owner's
// region.
func coversRemoteRanges(r Replica) bool {
	isPermanent := r.Status == Counted && !r.IsLost && !r.Progress.IsEvictable
	return isPermanent && r.Integrity != Unverified && r.Progress.IsComplete && r.Progress.IsProtecting
}

// isIrreplaceable reports whether the other replicas may have the ranges of r with wrong blocks.
func (r *Replica) isIrreplaceable() bool { return r.IsAuthoritative() || r.IsRepairSource }
