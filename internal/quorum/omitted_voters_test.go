package quorum

import (
	"fmt"
	"maps"
	"net"
	"strings"
	"testing"
)

// startClusterAndRenameTwoVoters returns once member 0 has stored the addresses of the first configuration.
func startClusterAndRenameTwoVoters(t *testing.T) *testCluster {
	c := startTestCluster(t)
	c.putKey(0, "a")
	c.waitUntilObserved(0, 1)
	for _, index := range []int{1, 2} {
		c.editController(index).Name += "-renamed"
	}
	return c
}

func (c *testCluster) restartWithEmptyDirectory(index int) {
	c.stopMembers(index)
	c.wipeDirectory(index)
	c.startMembers(false, index)
}

func TestConfigurationThatRenamesTwoVoters(t *testing.T) {
	t.Parallel()
	for _, isRenamedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isRenamedFirst=", isRenamedFirst), func(t *testing.T) {
			t.Parallel()
			c := startClusterAndRenameTwoVoters(t)
			if isRenamedFirst {
				c.restartWithEmptyDirectory(1)
			}
			c.stopMembers(0)
			c.startMembers(false, 0)
			c.checkKeys(0, "a")
			if !isRenamedFirst {
				c.restartWithEmptyDirectory(1)
			}
			c.waitUntilReady(1)
			c.restartWithEmptyDirectory(2)
			c.waitUntilReady(2)
			if memberCount := c.countMembers(2); memberCount != 3 {
				t.Fatalf("the quorum has %d members, expected 3", memberCount)
			}
			c.stopMembers(0)
			c.putKey(1, "b")
			c.checkKeys(2, "a", "b")
		})
	}
}

func TestOmittedLeaderWithOutdatedAddressIsReplaced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	keptIndex, renamedIndex := (leaderIndex+1)%3, (leaderIndex+2)%3
	c.putKey(keptIndex, "a")
	c.waitUntilObserved(keptIndex, leaderIndex)
	c.editController(leaderIndex).Name += "-renamed"
	c.editController(renamedIndex).Name += "-renamed"
	kept := c.editController(keptIndex)
	host, _, _ := net.SplitHostPort(kept.APIAddress)
	listener := c.openListener(host + ":0")
	kept.APIAddress = listener.Addr().String()
	c.checkError(listener.Close())
	c.operator = maps.Clone(c.operator)
	delete(c.operator, kept.Name)

	c.stopMembers(keptIndex)
	c.startMembers(false, keptIndex)
	c.checkKeys(keptIndex, "a")
	c.restartWithEmptyDirectory(renamedIndex)
	c.waitUntilReady(renamedIndex)
	c.restartWithEmptyDirectory(leaderIndex)
	c.waitUntilReady(leaderIndex)
	c.checkKeys(leaderIndex, "a")
}

func TestOldConfigurationRecoversFromStoppingBothOmittedVoters(t *testing.T) {
	t.Parallel()
	c := startClusterAndRenameTwoVoters(t)
	oldConfig := c.members[0].options.Cluster
	c.stopMembers(0, 1, 2)
	c.startMembers(false, 0)
	c.waitUntil("member 0 names the omitted voters", func() bool {
		return strings.Contains(fmt.Sprint(c.members[0].CheckReady()), "omits the voters")
	})
	c.stopMembers(0)
	c.config = oldConfig
	c.startMembers(false, 0, 1, 2)
	c.checkKeys(0, "a")
}

func TestAddressesOfOmittedVotersSurviveSecondRestart(t *testing.T) {
	t.Parallel()
	c := startClusterAndRenameTwoVoters(t)
	for range 2 {
		c.stopMembers(0)
		c.startMembers(false, 0)
		c.checkKeys(0, "a")
		c.waitUntilObserved(0, 1)
	}
	if memberCount := c.countMembers(0); memberCount != 3 {
		t.Errorf("the quorum has %d members, expected the 3 running ones", memberCount)
	}
}

func TestStoppedUnconfiguredVoterIsRemovedWhileAnotherMemberIsDown(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, 1)
	c.stopMembers(0, 1, 2)
	absentLearner := c.config.Controllers[3]
	*c.editController(2) = absentLearner
	c.config.Controllers = c.config.Controllers[:3]
	c.startMembers(false, 0, 1)
	c.putKey(0, "b")
	c.waitUntil("three members remain", func() bool { return c.countMembers(0) == 3 })
}
