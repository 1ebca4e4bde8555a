package simulation

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which north is lost, west rebuilds the group's copy, and that node then fills up.

const evictionPath = "log: writes need the space of a rebuilt standby, which becomes a witness again"

// requireWholeRemoteChain reads the stores of the running nodes outside east.
func (c *scenario) requireWholeRemoteChain() {
	var ranges []*wire.SequenceRange
	for _, n := range c.nodes {
		if n.region == east || n.instance == nil {
			continue
		}
		for _, held := range n.instance.getReplica(c.group).Ranges {
			ranges = append(ranges, &wire.SequenceRange{Start: uint64(held.Start), End: uint64(held.End)})
		}
	}
	if expectedEnd := uint64(len(c.group.getCurrentEpoch().log)); wire.GetChainEnd(ranges) != expectedEnd {
		c.reportFailure("the remote stores hold %v, expected a chain through sequence %d", ranges, expectedEnd)
	}
}

// returnNorthWithoutBackfill lets north run with only the data that it had.
func (c *scenario) returnNorthWithoutBackfill() {
	c.endAllFaults()
	c.blockBackfills()
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
}

func TestEvictedCopyLeavesTheVolumeDegraded(t *testing.T) {
	t.Parallel()
	for name, regions := range map[string][2]int{"standby lost": {east, north}, "owner lost": {north, east}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				c.callFaultPercent = 0
				c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
					Group: "large", Names: c.listVolumeNames("large", 30),
					Region: regionNames[regions[0]], StandbyRegion: regionNames[regions[1]],
				})
				c.interruptRebuildOnWitness(untilEnd)
				c.fillNodeExactly(c.witness, capacity.FollowerLimit+1)
				c.task.SleepFor(2 * lossWindow)
				c.requirePath(evictionPath)
				protection := c.getListedVolume().Protection
				if statuses := c.listGroupStatuses(c.findNode(c.group.record.Owner.Node)); !slices.ContainsFunc(statuses, func(status *wire.GroupStatus) bool {
					return status.Id == c.group.record.Id && status.Protection == wire.Protection_PROTECTION_DEGRADED
				}) {
					c.reportFailure("the owner reports %v, expected group %d as degraded", statuses, c.group.id)
				}
				c.returnNorthWithoutBackfill()
				if c.requireWholeRemoteChain(); protection != "degraded" {
					c.reportFailure("the volume was %s after the eviction, expected degraded", protection)
				}
			})
		})
	}
}

// A replaced witness had the writes between the former standby's end and the start of the rebuilt standby's log.
func TestRebuiltCopyIsKeptOnceItHasTheOnlyRemoteCopyOfARange(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		// With a complete mirror, the absent standby would be suspended, and its replacement permanent.
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "large", Names: c.listVolumeNames("large", 10), LocalCopies: 1,
			Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		volumes := c.group.record.Volumes
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:2])
		replaced := c.findFollower(wire.Role_ROLE_WITNESS)
		c.drainNode(replaced)
		c.task.SleepFor(2 * lossWindow)
		rebuilt := c.findFollower(wire.Role_ROLE_WITNESS)
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.waitUntilTrue("the copy is rebuilt", func() bool { return c.hasWholeLog(rebuilt) })
		if rebuilt.instance.getReplica(c.group).OptionalCopy == nil {
			c.reportFailure("the scenario needs an optional copy on node %s", rebuilt.name)
		}
		c.restoreBackup(replaced, vfs.NewMemory())
		if c.task.SleepFor(2 * lossWindow); rebuilt.instance.getReplica(c.group).OptionalCopy != nil {
			c.reportFailure("the copy on node %s is optional after the loss of a remote disk", rebuilt.name)
		}
		c.fillNodeUntil(rebuilt, uint64(capacity.FollowerLimit)+1)
		c.task.SleepFor(2 * lossWindow)
		c.returnNorthWithoutBackfill()
		c.requireWholeRemoteChain()
	})
}

func TestCompleteRebuiltCopyIsKeptWhileItsOwnerIsSilent(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.rebuildOnWitness(untilEnd)
		c.cutRegionPower(east, untilEnd)
		c.task.SleepFor(2 * lossWindow)
		c.fillNodeUntil(c.witness, uint64(capacity.FollowerLimit)+1)
		if c.task.SleepFor(2 * lossWindow); !c.hasWholeLog(c.witness) {
			c.reportFailure("the only running replica holds %v", c.witness.instance.getReplica(c.group).Ranges)
		}
	})
}

func TestRebuiltCopyIsKeptWhileItsOwnerIsSilent(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(30)
		c.interruptRebuildOnWitness(untilEnd)
		c.cutRegionPower(east, untilEnd)
		c.task.SleepFor(2 * lossWindow)
		c.fillNodeExactly(c.witness, capacity.FollowerLimit+1)
		if c.task.SleepFor(2 * lossWindow); c.pathCounts[evictionPath] > 0 || c.witness.getFillPercent() < capacity.FollowerLimit {
			c.reportFailure("node %s has evicted its copy without an owner", c.witness.name)
		}
	})
}

// A witness would refuse these overwrites from 91%.
func TestOverwritesSucceedOnNearlyFullRebuiltStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.rebuildOnWitness(untilEnd)
		c.fillNodeExactly(c.witness, 93)
		c.faults.allowsFullDisk = true
		var err error
		for _, volume := range c.group.record.Volumes {
			connection := c.openVolume(c.owner, c.group, volume)
			c.requireSuccess(c.awaitConnection(c.task, connection))
			request := c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			err = cmp.Or(err, c.awaitOperation(c.task, request))
			connection.closeConnection()
			c.task.SleepFor(300 * time.Millisecond)
		}
		c.requireSuccess(err)
	})
}

// No process knows that the former standby's disk is lost, so the rebuilt copy is the last remote one.
func TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.faults.maxDiskLossCount++
		c.rebuildOnWitness(untilEnd)
		c.loseDisk(c.standby, vfs.NewMemory(), untilEnd)
		c.fillNodeExactly(c.witness, capacity.FollowerLimit+1)
		c.task.SleepFor(2 * lossWindow)
		c.requireWholeRemoteChain()
		c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[:5])
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestIncompleteRebuiltCopyIsKeptWhileNoWriteNeedsItsSpace(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(30)
		c.interruptRebuildOnWitness(untilEnd)
		c.fillNodeExactly(c.witness, capacity.FollowerLimit-1)
		if c.task.SleepFor(2 * lossWindow); c.pathCounts[evictionPath] > 0 {
			c.reportFailure("node %s has evicted its copy below its limit", c.witness.name)
		}
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}

// Only one of two groups gets a rebuilt copy, which takes the space of the other's log.
func TestOverwritesUseTheSpaceOfGrowthBesideARebuiltCopy(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		other := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "other", Names: c.listVolumeNames("other", 60), Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		written, empty := other.record.Volumes[:len(other.record.Volumes)-1], other.record.Volumes[len(other.record.Volumes)-1]
		c.applyToVolumes(other, nbd.CommandWrite, written)
		c.useLargeGroup(15)
		c.startRebuildOnWitness(untilEnd)
		c.waitUntilTrue("the copy is rebuilt", func() bool { return c.hasWholeLog(c.witness) })
		c.fillNodeExactly(c.witness, capacity.GrowthLimit)
		c.task.SleepFor(lossWindow)
		for index := 0; c.witness.getFillPercent() < capacity.FollowerLimit+1; index++ {
			c.requireSuccess(c.writeAtOwner(other, written[index], nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes / 4}))
			c.task.SleepFor(time.Second)
		}
		if err := c.writeAtOwner(other, empty, nbd.Request{Command: nbd.CommandWrite, Length: 4096}); !errors.Is(err, nbd.ErrNoSpace) {
			c.reportFailure("a new block has err=%v, expected ENOSPC", err)
		}
		if !c.hasWholeLog(c.witness) {
			c.reportFailure("the rebuilt standby has ranges=%v, expected one", c.getRanges(c.witness))
		}
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}
