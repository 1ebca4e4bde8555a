package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios a group loses its owner while its standby is incomplete, in a region that resynchronizes.

// interruptStandbyRegion fails the standby's region, writes sequences 3 and 4, and returns when that region resynchronizes.
// Until the next call of blockSessions, the standby receives no data.
func (c *scenario) interruptStandbyRegion() {
	c.cutRegionPower(north, 10*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	c.writeBlocks(2, 3)
	c.blockSessions(func(from *endpoint) bool { return from.lane != replication.LaneLease && from.remote.node == c.standby })
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
}

func (c *scenario) requireResyncingAfter(delay time.Duration) {
	if c.task.SleepFor(delay); c.quorum.regions[north].state != wire.RegionState_REGION_STATE_RESYNCING {
		c.reportFailure("region %s is %s, although its standby is incomplete", regionNames[north], c.quorum.regions[north].state)
	}
}

func TestRegionWaitsForRecoveryToCompleteItsStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.interruptStandbyRegion()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), 0)
		c.requireResyncingAfter(10 * time.Second)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// The owner has no mirror, so its group waits for the operator, whose promotion needs no force.
func TestRegionWaitsForGroupThatNeedsPromotion(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.interruptStandbyRegion()
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.restartNode(mirror)
		c.blockSessions(nil)
		c.requireResyncingAfter(c.timeouts.NodeTimeout + 10*time.Second)
		c.waitUntilPromoted()
		c.requireLostWriteCount(1, 0)
	})
}

// Each of two groups has an incomplete standby in one resyncing region, and a complete witness in the other.
func TestTwoResyncingRegionsDoNotWaitForEachOther(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		standbyRegions := []int{north, west}
		for _, region := range standbyRegions {
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
				Names: []string{regionNames[region]}, SizeBytes: 8 * store.BlockSizeBytes, Region: regionNames[east], StandbyRegion: regionNames[region],
			})
			c.requireSuccess(err)
		}
		c.waitUntilRepaired()
		c.blockBackfills()
		for index, region := range standbyRegions {
			c.group = c.groups[1+index]
			c.cutRegionPower(region, 15*time.Second)
			c.connectToOwner()
			c.writeBlocks(0)
			c.waitUntilRegionState(region, wire.RegionState_REGION_STATE_RESYNCING)
			c.task.SleepFor(3 * time.Second)
		}
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), 0)
		c.blockSessions(nil)
		for _, c.group = range c.groups {
			c.waitUntilEpoch(2)
			c.requireLostWriteCount(1, 0)
		}
	})
}
