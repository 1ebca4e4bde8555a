package quorum

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

// editController returns a controller of a new configuration, which only the members that start later read.
func (c *testCluster) editController(index int) *config.Controller {
	c.config = &config.Cluster{ClusterID: c.config.ClusterID, Controllers: slices.Clone(c.config.Controllers)}
	return &c.config.Controllers[index]
}

func TestFollowersWithNewAddressesElectALeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	followerIndexes := []int{(leaderIndex + 1) % 3, (leaderIndex + 2) % 3}
	for _, index := range followerIndexes {
		controller := c.editController(index)
		host, _, _ := net.SplitHostPort(controller.QuorumAddress)
		listener := c.openListener(host + ":0")
		controller.QuorumAddress = listener.Addr().String()
		c.checkError(listener.Close())
		c.stopMembers(index)
		c.startMembers(false, index)
		c.waitUntil("the membership has the new address", func() bool {
			members := c.members[leaderIndex].GetState().GetRaft().GetMembers()
			return FindMember(members, controller.Name).GetPeerUrl() == "http://"+controller.QuorumAddress
		})
	}
	c.stopMembers(leaderIndex)
	c.putKey(followerIndexes[0], "a")
}

func TestQuorumElectsALeaderAfterEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	c.stopMembers(0, 1, 2)
	oldControllers := c.config.Controllers
	for index := range oldControllers {
		c.editController(index).QuorumAddress = oldControllers[(index+1)%3].QuorumAddress
	}
	c.startMembers(false, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	c.checkKeys(1, "a")
}

func (c *testCluster) renameController(index int) {
	controller := c.editController(index)
	c.operator = maps.Clone(c.operator)
	c.operator["renamed"] = c.operator[controller.Name]
	delete(c.operator, controller.Name)
	controller.Name = "renamed"
}

func TestRunningLeaderIsRemovedFromTheConfiguration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.waitUntil("member 2 is the leader", func() bool {
		transferLeadership(c.members[c.findLeader()].server.Load(), []uint64{c.getMemberID(2)})
		return c.findLeader() == 2
	})
	c.editController(2)
	c.config.Controllers = c.config.Controllers[:2]
	for index := range 2 {
		c.stopMembers(index)
		c.startMembers(false, index)
		c.waitUntilReady(index)
	}
	c.waitUntil("two members remain", func() bool { return c.countMembers(0) == 2 })
}

func TestControllerIsRemovedAndAddedUnderAnotherName(t *testing.T) {
	t.Parallel()
	c := startObservedCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	name := c.config.Controllers[2].Name
	if err := c.operator.RemoveMember(ctx, name); !errors.Is(err, errControllerRunning) {
		t.Fatalf("the removal of a running controller returned %v, expected %v", err, errControllerRunning)
	}
	c.stopMembers(2)
	for range 2 {
		c.checkError(c.operator.RemoveMember(ctx, name))
	}
	c.wipeDirectory(2)
	c.renameController(2)
	for index := range c.members {
		c.stopMembers(index)
		c.startMembers(false, index)
		c.waitUntilReady(index)
	}
	if members := c.members[2].GetState().Raft.Members; len(members) != 3 {
		t.Fatalf("the members are %v, expected 3", members)
	}
	c.stopMembers(0)
	c.putKey(1, "a")
}

func TestSecondReplacementWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.stopMembers(2)
	_, err := c.operator.ReplaceMember(t.Context(), c.config.Controllers[2].Name)
	c.checkError(err)
	c.waitUntil("the leader answers", func() bool {
		leaderIndex := c.findLeader()
		follower := c.members[1-leaderIndex].GetState()
		request := &wire.ReplaceMemberRequest{Name: follower.Name, ListedMemberId: follower.Raft.MemberId}
		_, err = c.members[leaderIndex].ReplaceMember(t.Context(), request)
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Fatalf("the replacement of one of two voters returned %v, expected a refusal", err)
	}
}

func TestVotersStartBeforeAddedControllersHaveJoined(t *testing.T) {
	newState := func(id uint64) *wire.MemberState {
		return &wire.MemberState{Log: &wire.LogPosition{MemberId: id, VoterCount: 3}}
	}
	view := joinView{controllerCount: 9, local: newState(1), peers: []*wire.MemberState{newState(2)}, majorityDuration: time.Hour}
	if decision := view.decideJoin(); decision.action != actionStart {
		t.Errorf("two of three voters wait (%s), expected a start", decision.reason)
	}
}
