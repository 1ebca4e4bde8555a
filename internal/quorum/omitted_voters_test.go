package quorum

import (
	"maps"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestConfigurationThatRenamesTwoVoters(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	oldConfig, oldOperator := c.config, c.operator
	c.operator = maps.Clone(oldOperator)
	for _, index := range []int{1, 2} {
		controller := c.editController(index)
		c.operator[controller.Name+"-renamed"] = c.operator[controller.Name]
		delete(c.operator, controller.Name)
		controller.Name += "-renamed"
	}
	c.stopMembers(0)
	c.startMembers(false, 0)
	var err error
	c.waitUntil("member 0 is ready or names the omitted voters", func() bool {
		err = c.members[0].CheckReady()
		return err == nil || strings.Contains(err.Error(), "omits the voters")
	})
	knownissue.ExpectFailure(t, "Renaming two of three controllers in one edit leaves them waiting", err)

	c.stopMembers(0)
	c.config, c.operator = oldConfig, oldOperator
	c.startMembers(false, 0)
	c.checkKeys(0, "a")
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
