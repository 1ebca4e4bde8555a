package quorum

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

// startGrowingCluster runs three voters with a configuration of nine controllers. The other six
// never start, and learnerCount of them are learners. It also returns the configuration of three.
func startGrowingCluster(t *testing.T, learnerCount int) (*testCluster, *config.Cluster) {
	c := startTestCluster(t)
	c.putKey(0, "a")
	oldConfig := c.config
	c.config = &config.Cluster{ClusterID: oldConfig.ClusterID, Controllers: slices.Clone(oldConfig.Controllers)}
	host, _, _ := net.SplitHostPort(oldConfig.Controllers[0].QuorumAddress)
	for index := range 6 {
		controller := config.Controller{Name: fmt.Sprintf("added-%d", index), QuorumAddress: fmt.Sprintf("%s:%d", host, 1+index)}
		c.config.Controllers = append(c.config.Controllers, controller)
	}
	c.stopMembers(0, 1, 2)
	c.startMembers(false, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for _, controller := range c.config.Controllers[3 : 3+learnerCount] {
		_, err := c.operator.ReplaceMember(ctx, controller.Name)
		c.checkError(err)
	}
	return c, oldConfig
}

func (c *testCluster) countMembers(index int) int {
	return len(c.members[index].GetState().GetRaft().GetMembers())
}

func TestMemberWithOldConfigurationAcceptsEveryLearner(t *testing.T) {
	t.Parallel()
	c, oldConfig := startGrowingCluster(t, 6)
	c.stopMembers(2)
	c.config = oldConfig
	c.startMembers(false, 2)
	c.putKey(2, "b")
	if memberCount := c.countMembers(2); memberCount != 9 {
		t.Fatalf("member 2 lists %d members, expected 9", memberCount)
	}
}

func TestRemovalWaitsForTheConfigurationOfEveryMember(t *testing.T) {
	t.Parallel()
	c, oldConfig := startGrowingCluster(t, 1)
	c.stopMembers(0, 1, 2)
	c.config = oldConfig
	c.startMembers(false, 1, 2)
	leaderIndex := c.findLeader()
	c.putKey(leaderIndex, "b")
	leader := c.members[leaderIndex]
	leader.removeUnconfiguredMembers(t.Context(), leader.server.Load())
	if memberCount := c.countMembers(leaderIndex); memberCount != 4 {
		t.Fatalf("the leader lists %d members while member 0 is stopped, expected 4", memberCount)
	}
	c.startMembers(false, 0)
	c.waitUntil("three members remain", func() bool { return c.countMembers(leaderIndex) == 3 })
}

func TestWipedVoterIsReplacedBeforeAddedControllersHaveJoined(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, 0)
	c.stopMembers(0)
	c.wipeDirectory(0)
	c.startMembers(false, 0)
	c.waitUntilReady(0)
	c.checkKeys(0, "a")
}
