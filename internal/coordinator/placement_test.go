package coordinator

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestPlacementUsesEveryPartner(t *testing.T) {
	const nodeCount, groupsPerOwner = 8, 40
	c := &Coordinator{cache: newCache([]string{"east", "west"})}
	for _, r := range c.regionList {
		for index := range nodeCount {
			r.nodes = append(r.nodes, &node{
				record: &wire.NodeRecord{Name: fmt.Sprint(r.name, index)}, region: r, index: index,
				pollState: pollState{status: &wire.NodeStatus{Revision: 1, ConnectedNanoseconds: 1, CapacityBytes: 1 << 30}},
			})
		}
	}
	p, east, west := c.newPlacement(0), c.regions["east"], c.regions["west"]
	groupCounts := map[[2]int]int{}
	for range nodeCount * groupsPerOwner {
		owner := p.chooseNode(nil, east, roleOwner, &wire.GroupRecord{})
		standby := p.chooseNode(owner, west, wire.Role_ROLE_STANDBY, &wire.GroupRecord{})
		groupCounts[[2]int{owner.index, standby.index}]++
	}
	for ownerIndex := range nodeCount {
		partners := wire.ListPartners(ownerIndex, nodeCount, nodeCount, false)
		for _, index := range partners {
			if actual, expected := groupCounts[[2]int{ownerIndex, index}], groupsPerOwner/len(partners); actual < expected-1 || actual > expected+1 {
				t.Errorf("owner %d has %d standbys on partner %d, expected about %d", ownerIndex, actual, index, expected)
			}
		}
	}
}
