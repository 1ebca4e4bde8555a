package coordinator

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func createPlacementFixture(nodeCount int) *Coordinator {
	c := &Coordinator{cache: newCache([]string{"east", "west"})}
	for _, r := range c.regionList {
		for index := range nodeCount {
			r.nodes = append(r.nodes, &node{
				record: &wire.NodeRecord{Name: fmt.Sprint(r.name, index)}, region: r, index: index,
				pollState: pollState{status: &wire.NodeStatus{Revision: 1, ConnectedNanoseconds: 1, CapacityBytes: 1 << 30}},
			})
		}
	}
	return c
}

func TestPlacementUsesEveryPartner(t *testing.T) {
	const nodeCount, groupsPerOwner = 8, 40
	c := createPlacementFixture(nodeCount)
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

func TestReturningRegionGetsWitnessesOnPartnersFirst(t *testing.T) {
	const nodeCount = 8
	c := createPlacementFixture(nodeCount)
	owner, west := c.regions["east"].nodes[0], c.regions["west"]
	west.state = wire.RegionState_REGION_STATE_RESYNCING
	for _, n := range west.nodes[:nodeCount-1] {
		n.status = nil
	}
	if n := c.newPlacement(0).findNode(owner, west, wire.Role_ROLE_WITNESS, &wire.GroupRecord{}); n != nil {
		t.Fatalf("node %s is the witness, expected none while the partners may still start", n.record.Name)
	}
	expected := west.nodes[nodeCount-1]
	expected.replyTime = partnerReturnTimeout
	if c.newPlacement(partnerReturnTimeout).findNode(owner, west, wire.Role_ROLE_WITNESS, &wire.GroupRecord{}) != expected {
		t.Fatalf("node %s is not the witness after partnerReturnTimeout", expected.record.Name)
	}
}
