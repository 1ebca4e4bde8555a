package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which north is lost, and west has two nodes.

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

func TestRebuiltStandbyOfVolumeWithFullMirrorIsKept(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		standby := c.rebuildStandbyInWest()
		c.fillNodeExactly(standby, 96)
		if c.task.SleepFor(10 * time.Second); !c.hasWholeLog(standby) {
			c.reportFailure("the full node %s has ranges=%v, expected its whole copy", standby.name, c.getRanges(standby))
		}
		if counted := c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY); counted.GetMember().GetRegion() == regionNames[north] {
			c.reportFailure("the absent standby would block a takeover: %s", describeRecord(c.group.record))
		}
		c.requireWholeRemoteChain()
		standby.instance.store.DeleteReplica(fillerGroup)
	})
}

// The witness's node has no room for a copy, and is not yet so full that the spare takes its role.
// Its log is released although the former standby is absent, so the copy must keep those writes.
func TestStandbyIsRebuiltOnTheSparesNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		followers := c.failRegionAndSettle(north)
		witness, spare := followers[0], followers[1]
		c.writeBlocks(2, 3)
		c.fillNodeExactly(witness, capacity.CopyLimit+1) // The placement does not count the transient bytes.
		c.fillNodeExactly(spare, 80)
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.waitUntilTrue("the spare's node has the copy", func() bool { return c.hasWholeLog(spare) })
		c.waitUntilTrue("the witness is released", func() bool {
			return getReplicaEnd(witness.instance.getReplica(c.group).ReplicaState) == 0
		})
		c.cluster.Timeouts.RebuildDelay = untilEnd
		c.fillNodeExactly(spare, 96)
		c.task.SleepFor(10 * time.Second)
		c.requireWholeRemoteChain()
		witness.instance.store.DeleteReplica(fillerGroup)
		spare.instance.store.DeleteReplica(fillerGroup)
	})
}
