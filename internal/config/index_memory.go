package config

// MinIndexMemory is the lowest value of Node.IndexMemory.
const MinIndexMemory = MiB

func validateIndexMemory(node Node) error {
	if node.IndexMemory == nil {
		return nil
	}
	return checkMinSize("index_memory of node "+node.Name, *node.IndexMemory, MinIndexMemory)
}

// CountNodesOnHost returns how many nodes, node included, have the host of node.PeerAddress.
func (c *Cluster) CountNodesOnHost(node Node) (nodeCount int) {
	host, _, _ := parseAddress(node.PeerAddress) // The cluster is validated.
	for _, other := range c.Nodes {
		if otherHost, _, _ := parseAddress(other.PeerAddress); otherHost == host {
			nodeCount++
		}
	}
	return nodeCount
}
