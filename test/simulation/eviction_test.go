package simulation

import (
	"cmp"
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Scenarios in which north is lost, west rebuilds the group's copy, and that node then fills up.

const evictionPath = "log: writes need the space of a rebuilt standby, which becomes a witness again"

// createGrowingGroup returns an empty group whose owner is in west.
func (c *scenario) createGrowingGroup() *groupModel {
	return c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: "growing", Names: c.listVolumeNames("growing", 30),
		Region: regionNames[west], StandbyRegion: regionNames[east],
	})
}

// growUntil writes as much of g as takes n to percent of its capacity, unless n evicts data.
func (c *scenario) growUntil(g *groupModel, n *node, percent uint64) {
	usage := n.instance.store.GetUsage()
	volumeCount := (usage.UsableBytes/100*percent - usage.LiveBytes) / maxVolumeBytes
	c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes[:volumeCount])
	c.task.SleepFor(2 * lossWindow)
}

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
				growing := c.createGrowingGroup()
				c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
					Group: "large", Names: c.listVolumeNames("large", 30),
					Region: regionNames[regions[0]], StandbyRegion: regionNames[regions[1]],
				})
				c.rebuildGroupOnWitness(untilEnd)
				c.growUntil(growing, c.witness, 96)
				c.requirePath(evictionPath)
				protection := c.getListedVolume().Protection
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
		c.task.SleepFor(2 * lossWindow)
		c.fillNodeUntil(rebuilt, uint64(capacity.FollowerLimit)+1)
		c.task.SleepFor(2 * lossWindow)
		c.returnNorthWithoutBackfill()
		c.requireWholeRemoteChain()
	})
}

func TestRebuiltCopyIsKeptWhileItsOwnerIsSilent(t *testing.T) {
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

// After an eviction the node would be a witness, which refuses these overwrites from 91%.
func TestOverwritesSucceedOnNearlyFullRebuiltStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		growing := c.createGrowingGroup()
		c.rebuildOnWitness(untilEnd)
		c.growUntil(growing, c.witness, 93)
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

// Nothing proves that the former standby's disk exists, so the rebuilt copy may be the last remote one.
func TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.rebuildOnWitness(untilEnd)
		c.fillNodeExactly(c.witness, capacity.FollowerLimit+1)
		var err error
		if c.task.SleepFor(2 * lossWindow); !c.hasWholeLog(c.witness) {
			err = errors.New("the only reachable remote copy was dropped")
		}
		knownissue.ExpectFailure(t, "A rebuilt standby is dropped although the former one may be lost", err,
			"the only reachable remote copy was dropped")
		c.cluster.Timeouts.RebuildDelay = untilEnd
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}
