package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// The standby holds the log before and after its outage, and the witness holds only the part between.
func TestWitnessGetsNoLogDuringBackfillAndRegionLossKeepsEveryWrite(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		getWitnessEnd := func() uint64 {
			ranges := c.witness.instance.getReplica(c.group).Ranges
			return uint64(ranges[len(ranges)-1].End)
		}
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk || from.lane == replication.LaneLog && from.remote.node == c.standby
		})
		c.writeBlocks(2, 3)
		c.task.SleepFor(7 * time.Second)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
		c.waitUntilTrue("the standby has a hole", func() bool { return len(c.standby.instance.getReplica(c.group).Ranges) > 1 })
		c.task.SleepFor(3 * time.Second)
		expectedEnd := getWitnessEnd()
		c.writeBlocks(3, 4)
		c.task.SleepFor(time.Second)
		if end := getWitnessEnd(); end != expectedEnd {
			c.reportFailure("the witness's log ends at sequence %d, expected %d", end, expectedEnd)
		}
		c.isolateRegion(east, untilEnd)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// A move can make the witness the standby before it has answered the release. Its old ranges would then release the old standby's copy too.
func TestReleasedWitnessCountsAsEmptyBeforeItAnswers(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		hasWitnessData := func() bool {
			return slices.ContainsFunc(c.witness.instance.getReplica(c.group).Ranges, func(held store.Range) bool { return held.End > held.Start })
		}
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby })
		c.writeBlocks(2, 3)
		c.waitUntilTrue("the witness holds the writes", hasWitnessData)
		c.task.SleepFor(time.Second / 2)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.node == c.witness })
		c.waitUntilTrue("the witness has released its ranges", func() bool { return !hasWitnessData() })
		request := &wire.NodeRequest{
			FormatVersion: wire.FormatVersion, ClusterId: c.cluster.ClusterID, NodeName: c.owner.name, Kind: &wire.NodeRequest_Dump{Dump: &wire.DumpRequest{}},
		}
		var response *wire.NodeResponse
		c.owner.instance.engine.HandleRequest(request, func(reply *wire.NodeResponse) { response = reply })
		if groups := response.GetStatus().GetGroups(); len(groups) != 1 || groups[0].IsWitnessNeeded {
			c.reportFailure("the owner's status is %v, expected one group whose witness holds nothing", groups)
		}
		c.blockSessions(nil)
	})
}

// The standby's region is away, so the witness is the only follower.
func TestWitnessLeavesSpaceForTheWritesOfItsNode(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeUntil(c.witness, 74)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		if c.tryGrowGroup(30, 0) == nil {
			c.reportFailure("every write was acknowledged, expected a lack of space")
		}
		c.requirePath("write refused for lack of space")
		c.task.SleepFor(lossWindow)
		c.requireWritableNode(c.witness)
		c.waitUntilWarning("node " + c.witness.name + " is nearly full")
	})
}

// The standby confirms every write, so the witness's limit refuses none. Each write is up to 3% of a store, and the log stops after 1 s.
func TestWitnessLeavesSpaceDuringFirstCopy(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.fillNodeUntil(c.witness, 74)
		c.blockBackfills()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.task.SleepFor(10 * time.Second)
		c.requireSuccess(c.tryGrowGroup(30, 2*time.Second))
		c.requireWritableNode(c.witness)
	})
}

// Otherwise the volumes that have filled a node would fail the writers of another region in each outage of their standby.
func TestWitnessOnNodeFullOfOtherDataCoversAnOutage(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.fillNodeUntil(c.witness, 91)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		c.writeBlocks(2, 3, 4)
		c.task.SleepFor(lossWindow)
		c.writeBlocks(5)
	})
}
