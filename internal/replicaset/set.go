package replicaset

import "slices"

// Set is the followers of one group. No method modifies it.
type Set struct {
	// Replicas has at most one entry for each node, in the order of their addition.
	Replicas []Replica
	// LastNumber is the highest Number that the group has ever assigned.
	LastNumber uint64
}

// FindLast returns the most recently added replica that isMatch accepts, or nil.
func (s Set) FindLast(isMatch func(*Replica) bool) *Replica {
	for index := len(s.Replicas) - 1; index >= 0; index-- {
		if replica := &s.Replicas[index]; isMatch(replica) {
			return replica
		}
	}
	return nil
}

// FindByNode returns the replica on the node called name, or nil.
func (s Set) FindByNode(name string) *Replica {
	return s.FindLast(func(r *Replica) bool { return r.Node == name })
}

// FindByRole returns the most recently added replica with role and status, or nil.
func (s Set) FindByRole(role Role, status Status) *Replica {
	return s.FindLast(func(r *Replica) bool { return r.Role == role && r.Status == status })
}

// CanRemove reports whether the node of replica may free its data: no lease depends on the replica,
// and verified replicas cover its ranges.
func (s Set) CanRemove(replica *Replica) bool {
	switch {
	case replica.MayGrantLease():
		return false
	case replica.IsLost:
		return replica.Progress.IsReported
	case replica.IsAuthoritative() || replica.IsRepairSource:
		return false // The other replicas have its ranges, but possibly with wrong blocks.
	case replica.Role == Mirror && (replica.Content == Full || replica.Status != Retired):
		return true // The owner has the same ranges in the same region.
	}
	// A remote replica, or the tail of a retired mirror, may hold the only second copy of a write.
	return replica.Status == Retired && replica.Progress.IsReported &&
		slices.ContainsFunc(s.Replicas, coversRemoteRanges)
}

// coversRemoteRanges reports whether r alone makes the group survive the loss of the owner's
// region.
func coversRemoteRanges(r Replica) bool {
	isPermanent := r.Status == Counted && !r.IsLost && !r.Progress.IsEvictable
	return isPermanent && r.Integrity != Unverified && r.Progress.IsComplete && r.Progress.IsProtecting
}
