package wire

// IsStopping reports whether the registered process of the node is about to exit, or has exited
// after a request to stop. It accepts a nil record.
func (r *NodeRecord) IsStopping() bool {
	return r.GetStoppingIncarnation() != 0 && r.StoppingIncarnation == r.Incarnation
}

// FindSuccessor returns the follower that is to replace an owner that is leaving its node, or nil.
func (r *GroupRecord) FindSuccessor() *Follower {
	for _, follower := range r.Followers {
		if follower.IsSuccessor {
			return follower
		}
	}
	return nil
}
