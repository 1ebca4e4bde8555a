package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// rebuildStandbyInWest loses north, and returns the node of the standby that replaces its copy.
func (c *scenario) rebuildStandbyInWest() *node {
	c.cluster.Timeouts.RebuildDelay = 90 * time.Second
	c.failRegionAndSettle(north)
	c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
	c.waitUntilTrue("the standby is rebuilt in west", func() bool {
		standby := c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
		return standby.GetMember().GetRegion() == regionNames[west] && c.hasWholeLog(c.findNode(standby.Member.Node))
	})
	c.task.SleepFor(10 * time.Second)
	return c.findFollower(wire.Role_ROLE_STANDBY)
}

func TestRebuiltStandbyOfVolumeWithFullMirrorIsEvicted(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		standby := c.rebuildStandbyInWest()
		c.fillNodeExactly(standby, 96)
		c.task.SleepFor(10 * time.Second)
		var err error
		if c.hasWholeLog(standby) {
			err = fmt.Errorf("the full node %s keeps its rebuilt copy", standby.name)
		}
		knownissue.ExpectFailure(t, "A full node keeps the rebuilt standby of a volume with a full mirror", err)
		standby.instance.store.DeleteReplica(fillerGroup)
	})
}
