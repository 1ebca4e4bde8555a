package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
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
