package rebuild

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// A bootstrap takes each node's region from the configuration, and a group's record has the region
// in which each of its replicas counts. The two must agree, so the groups' records decide.

// restoreNodeRegions returns nodes with the regions that groups record, and a warning for each change.
// A node keeps its configured region if any group names it there, or if no group names it.
func restoreNodeRegions(
	nodes []*wire.NodeRecord, groups []*rebuiltGroup,
) (restored []*wire.NodeRecord, warnings []string) {
	regionsByNode := map[string][]string{}
	addMember := func(member *wire.Member) {
		if regions := regionsByNode[member.GetNode()]; !slices.Contains(regions, member.GetRegion()) {
			regionsByNode[member.GetNode()] = append(regions, member.GetRegion())
		}
	}
	for _, g := range groups {
		addMember(g.record.Owner)
		for _, follower := range g.record.Followers {
			addMember(follower.Member)
		}
	}
	for _, n := range nodes {
		if regions := regionsByNode[n.Name]; len(regions) > 0 && !slices.Contains(regions, n.Region) {
			warnings = append(warnings, fmt.Sprintf(
				"node %s stays in its recorded region %s, although the configuration says %s: "+
					"restore its region in cluster.yaml, or drain and remove it and add it again",
				n.Name, regions[0], n.Region))
			n = proto.CloneOf(n)
			n.Region = regions[0]
		}
		restored = append(restored, n)
	}
	return restored, warnings
}

// ListNodeRegions returns the sorted regions of the plan's nodes.
func (p *Plan) ListNodeRegions() (regions []string) {
	for _, n := range p.nodes {
		regions = append(regions, n.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
