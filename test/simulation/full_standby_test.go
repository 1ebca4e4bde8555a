package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which a group outgrows the node of its standby.

const maxVolumeBytes = maxVolumeBlocks * store.BlockSizeBytes

func (c *scenario) createGroup(request *epochvolv1.CreateVolumesRequest) *groupModel {
	request.RequestId, request.SizeBytes = uint64(len(c.groups)+1), maxVolumeBytes
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, request)
	c.requireSuccess(err)
	c.waitUntilRepaired()
	return c.groups[len(c.groups)-1]
}

// listVolumeNames returns the names of as many volumes as fill percent of a node.
func (c *scenario) listVolumeNames(prefix string, percent uint64) (names []string) {
	sizeBytes := c.owner.instance.store.GetUsage().UsableBytes / 100 * percent
	for index := range sizeBytes / maxVolumeBytes {
		names = append(names, fmt.Sprint(prefix, "-", index))
	}
	return names
}

// useLargeGroup replaces c.group by one whose volumes can fill percent of a node.
func (c *scenario) useLargeGroup(percent uint64) []*wire.VolumeRecord {
	c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: "large", Names: c.listVolumeNames("large", percent),
		Region: regionNames[east], StandbyRegion: regionNames[north],
	})
	return c.group.record.Volumes
}

// applyToVolumes writes or trims each of the volumes of g whole, and requires an acknowledgement.
func (c *scenario) applyToVolumes(g *groupModel, command nbd.Command, volumes []*wire.VolumeRecord) {
	for _, volume := range volumes {
		connection := c.openVolume(c.findNode(g.record.Owner.Node), g, volume)
		c.requireSuccess(c.awaitConnection(c.task, connection))
		request := c.submitRequest(connection, nbd.Request{Command: command, Length: maxVolumeBytes})
		c.requireSuccess(c.awaitOperation(c.task, request))
		connection.closeConnection()
		c.task.SleepFor(300 * time.Millisecond)
	}
}

func (c *scenario) hasWholeLog(n *node) bool {
	return int(n.instance.getReplica(c.group).Ranges[0].End) == len(c.group.getCurrentEpoch().log)
}

// overfillStandby writes volumes of which the standby can store about two thirds.
func (c *scenario) overfillStandby() []*wire.VolumeRecord {
	volumes := c.useLargeGroup(50)
	c.fillNodeUntil(c.standby, 60)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.task.SleepFor(2 * lossWindow)
	if c.hasWholeLog(c.standby) {
		c.reportFailure("the scenario needs a standby that lacks writes")
	}
	return volumes
}

func TestFreedSpaceReachesAFullStandby(t *testing.T) {
	t.Parallel()
	for name, freeSpace := range map[string]func(*scenario, []*wire.VolumeRecord){
		"trim": func(c *scenario, volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[len(volumes)/3:])
		},
		"trim of all that it holds": func(c *scenario, volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[:len(volumes)*2/3])
		},
		"overwrite": func(c *scenario, volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)/3])
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[len(volumes)/3:])
		},
		"trim and restarts": func(c *scenario, volumes []*wire.VolumeRecord) {
			c.restartNode(c.standby)
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[len(volumes)/3:])
			c.restartNode(c.owner)
		},
		"volume deletion": func(c *scenario, volumes []*wire.VolumeRecord) {
			request := &epochvolv1.DeleteVolumesRequest{RequestId: 100}
			for _, volume := range volumes[:len(volumes)*2/3] {
				request.Names = append(request.Names, volume.Name)
			}
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes, request)
			c.requireSuccess(err)
		},
		"snapshot deletion": func(c *scenario, volumes []*wire.VolumeRecord) {
			c.snapshotLargeGroup()
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[:len(volumes)*2/3])
			c.task.SleepFor(2 * lossWindow)
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteSnapshot,
				&epochvolv1.DeleteSnapshotRequest{Target: "large", Name: "kept"})
			c.requireSuccess(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				freeSpace(c, c.overfillStandby())
				c.waitUntilTrue("the standby is complete", func() bool { return c.hasWholeLog(c.standby) })
			})
		})
	}
}

func (c *scenario) snapshotLargeGroup() {
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateSnapshot,
		&epochvolv1.CreateSnapshotRequest{RequestId: 100, Target: "large", Name: "kept"})
	c.requireSuccess(err)
}

func TestFullStandbyLeavesSpaceForTheWritesOfItsNode(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		local := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"local"}, Region: regionNames[north], StandbyRegion: regionNames[west],
		})
		c.overfillStandby()
		c.applyToVolumes(local, nbd.CommandWrite, local.record.Volumes)
	})
}

// The standby has room for one version of each block, and not for two.
func TestOverwritesReachAStandbyWithoutRoomForBothVersions(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(40)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.fillNodeUntil(c.standby, 75)
		c.blockSessions(func(from *endpoint) bool { return from.remote.node == c.standby })
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(2 * lossWindow)
		c.blockSessions(nil)
		c.waitUntilTrue("the standby is complete", func() bool { return c.hasWholeLog(c.standby) })
	})
}

func TestTrimFreesTheWitnessOfAFullStandby(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1])
		c.fillNodeUntil(c.standby, 97)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.restartNode(c.witness)
		c.task.SleepFor(2 * lossWindow)
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes[1:])
		c.waitUntilTrue("the witness has freed the trimmed data", func() bool {
			return c.witness.instance.store.GetUsage().LiveBytes < 2*maxVolumeBytes
		})
	})
}

// Only the standby can confirm the write, and its node fills up after the owner has admitted it.
func TestOnlyFollowerStoresAdmittedWritesBeyondItsLimit(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.fillNodeUntil(c.standby, 90)
		c.cutRegionPower(west, untilEnd)
		c.task.SleepFor(lossWindow)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		c.writeBlocks(2)
		c.fillNodeExactly(c.standby, 97)
		c.blockSessions(nil)
		c.waitUntilTrue("the standby has the write", func() bool { return c.hasWholeLog(c.standby) })
	})
}

// trimOverfilledStandby trims less than the standby needs for its catch-up.
func (c *scenario) trimOverfilledStandby() {
	volumes := c.overfillStandby()
	c.applyToVolumes(c.group, nbd.CommandTrim, volumes[:1])
	c.task.SleepFor(2 * lossWindow)
	c.snapshotLargeGroup()
	c.applyToVolumes(c.group, nbd.CommandTrim, volumes[1:2])
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes[2:3])
	c.task.SleepFor(2 * lossWindow)
}

// unpinStandby returns during the standby's catch-up, for which it has given up its first range's state.
func (c *scenario) unpinStandby() {
	volumes := c.overfillStandby()
	isUnpinned := func() bool { return c.standby.instance.store.HasUnpinnedRanges(c.group.id) }
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && isUnpinned() })
	c.applyToVolumes(c.group, nbd.CommandTrim, volumes[3:len(volumes)-1])
	c.task.SleepFor(2 * lossWindow)
	c.snapshotLargeGroup()
	c.applyToVolumes(c.group, nbd.CommandTrim, volumes[1:2])
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes[2:3])
	c.task.SleepFor(2 * lossWindow)
	if !isUnpinned() {
		c.reportFailure("the scenario needs a standby with unpinned ranges")
	}
	c.blockSessions(nil)
}

// The trims are too small for the standby to catch up, so giving up its state would gain nothing.
func TestFullStandbyKeepsAStateForAForcedPromotion(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.trimOverfilledStandby()
		expected := uint64(c.standby.instance.getReplica(c.group).Ranges[0].End)
		if fork := c.forcePromotionOfStandby(); fork != expected || fork == 0 {
			c.reportFailure("the fork is %d, expected the end %d of the standby's first range", fork, expected)
		}
	})
}

func TestFailoverCombinesAFullStandbysPinnedRangesWithTheWitness(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.trimOverfilledStandby()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// forcePromotionOfStandby follows the loss of the two other regions' disks.
func (c *scenario) forcePromotionOfStandby() (fork uint64) {
	c.cutRegionPower(east, untilEnd)
	c.faults.maxDiskLossCount = 2
	c.loseDisk(c.owner, vfs.NewMemory(), untilEnd)
	c.loseDisk(c.witness, vfs.NewMemory(), 0)
	c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_FAILED)
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.promoteGroup(c.task, c.group, true) })
	return c.findEpoch(c.group, 2).getFork()
}

func TestFailoverCombinesUnpinnedRangesWithTheWitness(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.unpinStandby()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// stallUnpinnedStandby lets the group grow during the standby's catch-up, once other data has filled that node.
func (c *scenario) stallUnpinnedStandby() {
	c.unpinStandby()
	c.blockBackfills()
	c.fillNodeExactly(c.standby, 97)
	c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[3:9])
	c.task.SleepFor(2 * lossWindow)
	c.blockSessions(nil)
	c.task.SleepFor(2 * lossWindow)
	if !c.standby.instance.store.HasUnpinnedRanges(c.group.id) {
		c.reportFailure("the scenario needs a full standby whose ranges stay unpinned")
	}
}

func TestFailoverReadsTheUnpinnedRangesOfAFullStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.stallUnpinnedStandby()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestForcedPromotionDoesNotServeAStalledCatchUp(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.stallUnpinnedStandby()
		if fork := c.forcePromotionOfStandby(); fork != 0 {
			c.reportFailure("the fork is %d, expected 0", fork)
		}
	})
}

// The standby's first range lacks trimmed versions, so its end is no state of the group.
func TestForcedPromotionDoesNotServeAnUnpinnedRange(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.unpinStandby()
		if fork := c.forcePromotionOfStandby(); fork != 0 {
			c.reportFailure("the fork is %d, expected 0", fork)
		}
	})
}

// The standby reports no free space at all, and the trim covers only what it already holds.
func TestTrimRestartsTheStreamOfAFullStandby(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[1:])
		c.fillNodeUntil(c.standby, 97)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1]) // The standby would store an overwrite.
		c.task.SleepFor(2 * lossWindow)
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes[1:])
		c.waitUntilTrue("the standby is complete", func() bool { return c.hasWholeLog(c.standby) })
	})
}

// No witness holds or can backfill the hole, so a forced promotion would need the state before it.
func TestFullStandbyKeepsTheOnlyRemoteState(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.fillNodeUntil(c.standby, 97)
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * lossWindow)
		c.faults.maxDiskLossCount = 1
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && from.node == c.witness })
		c.loseDisk(c.witness, vfs.NewMemory(), 0)
		c.task.SleepFor(2 * lossWindow)
		trim := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandTrim, Length: store.BlockSizeBytes})
		c.requireSuccess(c.awaitOperation(c.task, trim))
		c.task.SleepFor(2 * lossWindow)
		c.requireProtection("exposed")
		if c.standby.instance.store.HasUnpinnedRanges(c.group.id) {
			c.reportFailure("the standby has unpinned its ranges")
		}
	})
}
