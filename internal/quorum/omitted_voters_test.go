package quorum

import (
	"fmt"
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
