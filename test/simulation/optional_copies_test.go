package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which the standby's region is lost, and the witness's node rebuilds the copy.

// rebuildOnWitness leaves the witness's node about 80% full, of which 30% is the rebuilt copy.
func (c *scenario) rebuildOnWitness(outage time.Duration) {
	c.useLargeGroup(30)
	c.startRebuildOnWitness(outage)
	c.waitUntilTrue("the copy is rebuilt", func() bool { return c.hasWholeLog(c.witness) })
	c.task.SleepFor(lossWindow)
}

// interruptRebuildOnWitness blocks the rebuild of a group of 30% once the witness's node has over half of it.
func (c *scenario) interruptRebuildOnWitness(outage time.Duration) {
	seedRate := c.backfillRate
	c.backfillRate = 48 << 10
	c.restartNode(c.witness)
	c.waitUntilRepaired()
	c.backfillRate = seedRate
	c.startRebuildOnWitness(outage)
	usage := c.witness.instance.store.GetUsage()
	c.waitUntilTrue("half of the copy is rebuilt", func() bool {
		return c.witness.instance.store.GetUsage().LiveBytes > usage.LiveBytes+usage.UsableBytes/100*15
	})
	c.blockBackfills()
	c.cluster.Timeouts.RebuildDelay = untilEnd // No second rebuild follows an eviction.
	if c.task.SleepFor(lossWindow); c.hasWholeLog(c.witness) {
		c.reportFailure("the scenario needs an incomplete copy on node %s", c.witness.name)
	}
}

// startRebuildOnWitness writes the present group, whose owner may be in north, and loses that region.
func (c *scenario) startRebuildOnWitness(outage time.Duration) {
	volumes := c.group.record.Volumes
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.task.SleepFor(lossWindow)
	// The filler overshoots by up to 8%, and no copy starts that would exceed capacity.CopyLimit.
	c.fillNodeUntil(c.witness, 47)
	c.cutRegionPower(north, outage)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	if !isOwnedByEast(c.group) {
		c.waitUntilTrue("east serves the group", func() bool { return isOwnedByEast(c.group) && c.getListedVolume().GetIsServing() })
	}
	c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[:1])
	c.cluster.Timeouts.RebuildDelay = 10 * time.Second
}

// checkEvictedCopy checks the witness's replica as soon as its copy is evicted.
// runReplicaChecks can miss that state, which ends when the coordinator undoes the rebuild.
func (c *scenario) checkEvictedCopy(task *eventloop.Task) {
	for !c.witness.instance.getReplica(c.group).OptionalCopy.GetIsEvicted() {
		task.SleepFor(10 * time.Millisecond)
	}
	c.witness.instance.checkReplica(c.group)
}

func TestIncompleteRebuiltCopyGivesItsSpaceToWrites(t *testing.T) {
	t.Parallel()
	for name, region := range map[string]int{"of another region": east, "of its own node": west} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				growing := c.createGroup(&epochvolv1.CreateVolumesRequest{
					Group: "growing", Names: c.listVolumeNames("growing", 30),
					Region: regionNames[region], StandbyRegion: regionNames[north],
				})
				c.useLargeGroup(30)
				c.interruptRebuildOnWitness(100 * time.Second)
				c.fillNodeExactly(c.witness, 70)
				c.tasks.SpawnTask(c.checkEvictedCopy)
				c.applyToVolumes(growing, nbd.CommandWrite, growing.record.Volumes)
				c.requirePath("log: writes need the space of a rebuilt standby, which becomes a witness again")
				c.requirePath("optional copy evicted")

				// The former standby and the log that the witness's node has kept rebuild the group.
				c.blockBackfills()
				c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
				c.task.SleepFor(lossWindow)
				c.cutRegionPower(east, untilEnd)
				c.blockSessions(nil)
				c.waitUntilEpoch(2)
				c.requireLostWriteCount(1, 0)
			})
		})
	}
}

// The former standby returns while the new one cannot learn that its copy is no longer optional.
func TestFormerStandbyIsKeptWhileTheCopyCanBeEvicted(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.cutLink(east, north, 30*time.Second)
		c.waitUntilTrue("the copy is rebuilt", func() bool { return c.hasWholeLog(c.witness) })
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		c.task.SleepFor(time.Minute)
		if !c.hasWholeLog(c.standby) {
			c.reportFailure("the former standby holds %v", c.standby.instance.getReplica(c.group).Ranges)
		}
		c.network.isCallLost = nil
	})
}

func (c *scenario) waitUntilStandbyIs(n *node) {
	c.waitUntilTrue(n.name+" is the standby", func() bool { return c.findFollower(wire.Role_ROLE_STANDBY) == n })
}

// The region has no standby when it returns. The plan that gives it one must not declare it active.
func TestRegionWaitsForStandbyThatGetsItsRoleBack(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.blockBackfills()
		c.cutRegionPower(north, 30*time.Second)
		c.writeBlocks(2, 3)
		c.waitUntilStandbyIs(c.witness)
		// The owner reports its contact with the returned node before the region's state is committed.
		c.quorum.commitDelay = time.Second
		c.waitUntilStandbyIs(c.standby)
		c.quorum.commitDelay = 0
		c.requireResyncingAfter(5 * time.Second)
	})
}

// A chosen standby region has a rule of its own, which hides that for a former standby.
func TestRegionThatWasNotChosenWaitsForItsFormerStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.selectVolumeWithoutChosenRegion()
		for _, other := range c.groups[:len(c.groups)-1] {
			c.deleteVolume(other.record.Volumes[0].Name)
		}
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, &epochvolv1.UpdateVolumeRequest{
			RequestId: c.random.Uint64(), Name: c.group.record.Volumes[0].Name, RemoteCopies: 1,
		})
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.blockBackfills()
		c.cutRegionPower(north, 30*time.Second)
		c.cutLink(east, north, 50*time.Second)
		c.writeBlocks(2, 3)
		c.waitUntilStandbyIs(c.witness)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
		c.requireResyncingAfter(5 * time.Second)
		c.waitUntilStandbyIs(c.standby)
		c.requireResyncingAfter(5 * time.Second)
	})
}

// The coordinator reaches the former standby 20 s before the owner does.
func TestRegionWaitsForFormerStandbyThatItsOwnerHasNotReached(t *testing.T) {
	t.Parallel()
	for name, completesCopy := range map[string]bool{"role returns": false, "copy completes": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				c.cluster.Timeouts.RebuildDelay = 10 * time.Second
				c.blockBackfills()
				c.cutRegionPower(north, 30*time.Second)
				c.cutLink(east, north, 50*time.Second)
				c.writeBlocks(2, 3)
				c.waitUntilStandbyIs(c.witness)
				c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
				c.requireResyncingAfter(5 * time.Second)
				if completesCopy {
					c.cutLink(east, north, untilEnd)
					c.blockSessions(nil)
					c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
					return
				}
				c.waitUntilStandbyIs(c.standby)
				c.requireResyncingAfter(5 * time.Second)
			})
		})
	}
}

// The node's live bytes and the group's size sum to over 100%, but the log already has five sixths of the group.
func TestWitnessCompletesItsLogToACopy(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.fillNodeExactly(c.witness, 50)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)*5/6])
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.waitUntilTrue("the copy is rebuilt", func() bool { return c.hasWholeLog(c.witness) })
	})
}
