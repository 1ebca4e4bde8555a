package replicaset

// Set is the followers of one group. No method modifies it.
type Set struct {
	Owner Member
	// IsOwnerReported means that the owner has just reported that it holds the whole group.
	IsOwnerReported bool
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
