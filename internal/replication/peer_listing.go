package replication

// IsNodeListed reports whether name is this node, or one that the controller has listed as a peer.
func (e *Engine) IsNodeListed(name string) bool {
	p := e.peers[name]
	return name == e.options.NodeName || p != nil && p.record != nil
}
