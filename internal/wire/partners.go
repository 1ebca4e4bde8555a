package wire

import (
	"cmp"
	"slices"
)

// More partners spread a lost node's groups and copies further. Fewer keep batches large and
// connections few, which matters most between regions. journal/failure-domains.md has the figures.
const (
	localPartnerCount  = 8
	remotePartnerCount = 4
	// domainPeerCount nodes of a node's own failure domain are its mirrors of last resort.
	domainPeerCount = 2
)

// SharesFailureDomain reports whether two nodes of one region can fail together.
// A node without a FailureDomain shares it with no other.
func (r *NodeRecord) SharesFailureDomain(other *NodeRecord) bool {
	return r.Name == other.Name || r.FailureDomain != "" && r.FailureDomain == other.FailureDomain
}

// ListPartners returns the names of the partners of own in region. directory lists every node,
// including own, sorted by name. A node exchanges heartbeats with its partners, and placement
// prefers them as its followers. Those of its own region are in other failure domains, if any exists.
func ListPartners(directory []*NodeRecord, own *NodeRecord, region string) (names []string) {
	ownRing, ring := buildRing(directory, own.Region), buildRing(directory, region)
	firstIndex := slices.Index(ownRing, own) * len(ring) / len(ownRing)
	count := localPartnerCount
	if region != own.Region {
		// Each node of a larger region must be the partner of some node.
		count = max(remotePartnerCount, (len(ring)+len(ownRing)-1)/len(ownRing))
	}
	hasOtherDomain := slices.ContainsFunc(ownRing, func(node *NodeRecord) bool {
		return !own.SharesFailureDomain(node)
	})
	for offset := 0; offset < len(ring) && len(names) < count; offset++ {
		node := ring[(firstIndex+offset)%len(ring)]
		if region != own.Region || !own.SharesFailureDomain(node) || !hasOtherDomain && node != own {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListHeartbeatPeers is ListPartners, with the next nodes of the failure domain of own. Those become
// its mirrors if every other domain is down, and a mirror must be in contact with its owner.
func ListHeartbeatPeers(directory []*NodeRecord, own *NodeRecord, region string) []string {
	names := ListPartners(directory, own, region)
	domain := slices.DeleteFunc(slices.Clone(directory), func(node *NodeRecord) bool {
		return node.Region != own.Region || !own.SharesFailureDomain(node)
	})
	for offset := 1; region == own.Region && offset <= min(domainPeerCount, len(domain)-1); offset++ {
		if name := domain[(slices.Index(domain, own)+offset)%len(domain)].Name; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// buildRing orders the nodes of region so that those of each failure domain are evenly spaced.
// Consecutive nodes are then in as many domains as possible, whatever their names.
func buildRing(directory []*NodeRecord, region string) (ring []*NodeRecord) {
	var domains []string
	members := map[string][]*NodeRecord{}
	for _, node := range directory {
		if node.Region != region {
			continue
		}
		if members[node.FailureDomain] == nil {
			domains = append(domains, node.FailureDomain)
		}
		members[node.FailureDomain] = append(members[node.FailureDomain], node)
	}
	positions := map[*NodeRecord]float64{}
	for domainIndex, domain := range domains {
		phase := float64(domainIndex) / float64(len(domains))
		for rank, node := range members[domain] {
			positions[node] = (float64(rank) + phase) / float64(len(members[domain]))
			ring = append(ring, node)
		}
	}
	slices.SortStableFunc(ring, func(a, b *NodeRecord) int { return cmp.Compare(positions[a], positions[b]) })
	return ring
}
