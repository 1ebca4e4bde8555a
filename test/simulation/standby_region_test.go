package simulation

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) waitUntilPlaced(homeRegion, standbyRegion int) {
	c.waitUntilTrue("the home is "+regionNames[homeRegion]+", the standby "+regionNames[standbyRegion], func() bool {
		standby := c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
		return c.group.record.HomeRegion == regionNames[homeRegion] &&
			c.group.record.ChosenStandbyRegion == regionNames[standbyRegion] &&
			standby.GetMember().GetRegion() == regionNames[standbyRegion]
	})
	c.waitUntilRepaired()
}

func TestUpdatePlacesStandby(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		home, standby                 string
		expectedHome, expectedStandby int
	}{
		"new standby":              {"", regionNames[west], east, west},
		"home in third region":     {regionNames[west], "", west, north},
		"home in standby's region": {regionNames[north], "", north, east},
		"both":                     {regionNames[north], regionNames[west], north, west},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.updateVolume(&epochvolv1.UpdateVolumeRequest{HomeRegion: test.home, StandbyRegion: test.standby})
				c.electLeader(0)
				c.waitUntilPlaced(test.expectedHome, test.expectedStandby)
			})
		})
	}
}

func TestUpdateRefusesInvalidStandbyRegion(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		for _, request := range []*epochvolv1.UpdateVolumeRequest{
			{Name: "first", StandbyRegion: regionNames[east]},
			{Name: "first", StandbyRegion: regionNames[west], HomeRegion: regionNames[west]},
			{Name: "first", StandbyRegion: "unknown"},
		} {
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateVolume, request)
			if connect.CodeOf(err) != connect.CodeInvalidArgument {
				c.reportFailure("the error of request %v is %v, expected invalid_argument", request, err)
			}
		}
	})
}

func TestStandbyReturnsToChosenRegionAfterSubstitution(t *testing.T) {
	runReuseScenario(t, 1, func(c *reuseScenario) {
		c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
		powerOn := c.powerOffNode(c.standby)
		c.changeBlocks()
		c.waitUntilCounted(c.witness, wire.Role_ROLE_STANDBY)
		c.task.SleepFor(5 * time.Second)
		powerOn()
		c.waitUntilCounted(c.standby, wire.Role_ROLE_STANDBY)
		if count := c.countBackfilledBlocks(c.standby); count > changedBlockCount {
			c.reportFailure("the standby backfilled %d blocks, expected at most %d", count, changedBlockCount)
		}
	})
}

// selectVolumeWithoutChosenRegion creates volumes until the placement puts a standby in north.
// The last one sorts first in a listing, which is the entry that fetchProtection reads.
func (c *scenario) selectVolumeWithoutChosenRegion() {
	for c.group.record.ChosenStandbyRegion != "" || c.standby.region != north {
		requireCommand(c, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
			RequestId: c.random.Uint64(), Names: []string{fmt.Sprint("created", 1000-len(c.groups))},
			SizeBytes: c.group.record.Volumes[0].SizeBytes, Region: regionNames[east],
		})
		c.group = c.groups[len(c.groups)-1]
		c.waitUntilRepaired()
		c.standby, c.witness = c.findFollower(wire.Role_ROLE_STANDBY), c.findFollower(wire.Role_ROLE_WITNESS)
	}
	c.owner = c.findNode(c.group.record.Owner.Node)
	c.connectToOwner()
	c.writeBlocks(0, 1)
	c.task.SleepFor(2 * time.Second)
}

func TestHomeChangeKeepsStandbyRegionThatWasNotChosen(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.selectVolumeWithoutChosenRegion()
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, &epochvolv1.UpdateVolumeRequest{
			RequestId: c.random.Uint64(), Name: c.group.record.Volumes[0].Name, HomeRegion: regionNames[west],
		})
		c.waitUntilPlaced(west, north)
	})
}

func TestReturnedRegionHasItsStandbyBeforeItIsActive(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.rebuildStandbyInWest()
		c.endAllFaults()
		c.blockBackfills()
		for deadline := c.now + 2*c.timeouts.NodeTimeout; c.now < deadline; c.task.SleepFor(100 * time.Millisecond) {
			if c.quorum.regions[north].state == wire.RegionState_REGION_STATE_ACTIVE {
				c.reportFailure("north is active without a complete standby: %s", describeRecord(c.group.record))
			}
			if volume := c.getListedVolume(); volume != nil && volume.GetFullCopyCount() != 3 {
				c.reportFailure("full_copy_count is %d, expected 3: %s", volume.GetFullCopyCount(), describeRecord(c.group.record))
			}
		}
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		if standby := c.findFollower(wire.Role_ROLE_STANDBY); standby.region != north || !c.hasWholeLog(standby) {
			c.reportFailure("north is active without a complete standby: %s", describeRecord(c.group.record))
		}
	})
}

func TestReturnedRegionDoesNotWaitForStandbyBehindCutLink(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		standby := c.rebuildStandbyInWest()
		c.endAllFaults()
		c.cutLink(east, north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		if c.findFollower(wire.Role_ROLE_STANDBY) != standby {
			c.reportFailure("the standby has left %s: %s", standby.name, describeRecord(c.group.record))
		}
	})
}

func TestStandbyReturnsWhileUnfinishedSubstituteIsCutOff(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		c.failRegionAndSettle(north)
		c.blockBackfills()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
		c.waitUntilStandbyRegion(west)
		c.endAllFaults()
		c.cutLink(east, west, untilEnd)
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		if standby := c.findFollower(wire.Role_ROLE_STANDBY); standby.region != north || !c.hasWholeLog(standby) {
			c.reportFailure("north is active without a complete standby: %s", describeRecord(c.group.record))
		}
	})
}

func TestReturningStandbyWithoutSpaceGivesItsRoleBack(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent, c.faults.allowsFullDisk = 0, true
		substitute := c.rebuildStandbyInWest()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.endAllFaults()
		c.blockBackfills()
		c.waitUntilStandbyRegion(north)
		for _, n := range c.listNodesOfRegion(north) {
			c.fillNodeExactly(n, 92)
		}
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		c.task.SleepFor(10 * time.Second)
		if c.findFollower(wire.Role_ROLE_STANDBY) != substitute || !c.hasWholeLog(substitute) {
			c.reportFailure("expected a complete standby on %s: %s", substitute.name, describeRecord(c.group.record))
		}
		c.requireProtection("protected")
		c.endAllFaults()
		c.waitUntilPlaced(east, north)
	})
}

func (c *scenario) waitUntilStandbyRegion(region int) {
	c.waitUntilTrue("the standby is in "+regionNames[region], func() bool {
		return c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetRegion() == regionNames[region]
	})
}

func TestReturnedRegionWaitsForStandbyOfOwnerWithoutLease(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent, c.faults.maxDiskLossCount = 0, 1
		c.rebuildStandbyInWest()
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.cutLink(east, west, untilEnd)
		c.task.SleepFor(2 * time.Second)
		c.endAllFaults()
		c.cutLink(east, west, untilEnd)
		c.blockBackfills()
		if c.task.SleepFor(20 * time.Second); c.quorum.regions[north].state == wire.RegionState_REGION_STATE_ACTIVE {
			c.reportFailure("north is active without a complete standby: %s", describeRecord(c.group.record))
		}
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
	})
}
