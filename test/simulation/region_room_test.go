package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// returnNorthWithoutRoom lets the group grow by 20% of a node while north is lost. Its standby's node has
// room for half of that, and no witness has room for more.
func (c *scenario) returnNorthWithoutRoom() {
	c.faults.allowsFullDisk = true
	volumes := c.useLargeGroup(30)
	c.standby = c.findFollower(wire.Role_ROLE_STANDBY)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)/3])
	c.task.SleepFor(lossWindow)
	c.isolateRegion(north, 40*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	c.fillNodeExactly(c.standby, 84)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes[len(volumes)/3:])
	for _, n := range c.nodes {
		if n.region == west {
			c.fillNodeExactly(n, capacity.FollowerLimit)
		}
	}
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
}

func TestReturningStandbyWithoutRoomMovesWithinItsRegion(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.returnNorthWithoutRoom()
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
	})
}

// No node outside the owner's region can hold the group, so `active` would be wrong.
func TestRegionWithoutRoomIsActiveOnlyOnceSpaceIsFreed(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.returnNorthWithoutRoom()
		c.requireResyncingAfter(time.Minute)
		c.standby.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
	})
}

// North is lost. One node of west is slow, and the other has no room for the copy.
func TestStandbyIsRebuiltOnASlowNodeIfNoOtherHasRoom(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(15))
		followers := c.failRegionAndSettle(north)
		full, slow := followers[0], followers[1]
		slowFaults[health.DiskSlow](c, slow)
		c.requireCause(slow, health.DiskSlow)
		c.fillNodeExactly(full, 80)
		c.task.SleepFor(lossWindow)
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.requireSuccess(c.pollCheck(time.Minute, func() error {
			if !c.hasWholeLog(slow) {
				return fmt.Errorf("the slow node has no copy: %s", describeRecord(c.group.record))
			}
			return nil
		}))
	})
}
