package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) hasData(n *node) bool {
	return slices.ContainsFunc(n.instance.getReplica(c.group).Ranges, func(held store.Range) bool { return held.End > held.Start })
}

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
		// The session that the owner has closed could still deliver both writes, and the standby would have no hole.
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk || from.isClosed })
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

func (c *scenario) requireUnknownRecoveryTime() {
	if estimate := c.getListedVolume().EstimatedRecoverySeconds; estimate != nil {
		c.reportFailure("estimated_recovery_seconds is %.0f, expected null", *estimate)
	}
}

// The log is in three parts: on the standby, on the retired witness and on the new witness.
func TestRetiredWitnessProtectsTheWritesThatTheStandbyLacks(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.blockSessions(c.isRelayRequest)
		c.cutLink(east, north, untilEnd)
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * time.Second)
		c.drainNode(c.witness)
		c.waitUntilTrue("the witness is retired", func() bool {
			return c.group.record.FindFollower(c.witness.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
		})
		c.writeBlocks(3, 4)
		c.task.SleepFor(2 * time.Second)
		c.requireProtection("degraded")
		c.requireUnknownRecoveryTime()
		c.isolateRegion(east, untilEnd)
		c.waitUntilTrue("the standby is sealed", func() bool { return c.standby.instance.getReplica(c.group).SealedEpoch > 0 })
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// The owner has no lease, so the record continues to name the lost store.
func TestLostWitnessStoreExposesTheWritesThatTheStandbyLacks(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(c.isRelayRequest)
		c.cutLink(east, north, untilEnd)
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * time.Second)
		c.requireProtection("degraded")
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.witness, vfs.NewMemory(), 2*replication.LeaseDuration)
		c.waitUntilTrue("the witness is being removed", func() bool { return c.group.record.FindCountedFollower(wire.Role_ROLE_WITNESS) == nil })
		c.task.SleepFor(2 * time.Second)
		c.requireProtection("exposed")
	})
}

// A move can make the witness the standby before it has answered the release. Its old ranges would then release the old standby's copy too.
func TestReleasedWitnessCountsAsEmptyBeforeItAnswers(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		hasWitnessData := func() bool { return c.hasData(c.witness) }
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby })
		c.writeBlocks(2, 3)
		c.waitUntilTrue("the witness holds the writes", hasWitnessData)
		c.task.SleepFor(time.Second / 2)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.node == c.witness })
		c.waitUntilTrue("the witness has released its ranges", func() bool { return !hasWitnessData() })
		if groups := c.listGroupStatuses(c.owner); len(groups) != 1 || groups[0].IsWitnessNeeded {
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
		// Without an interval a write can precede the last one's snapshot, and the space of that version is freed after the refusal.
		for _, interval := range []time.Duration{0, time.Second} {
			if c.tryGrowGroup(30, interval) == nil {
				c.reportFailure("every write was acknowledged, expected a lack of space")
			}
			c.requirePath("write refused for lack of space")
			c.task.SleepFor(lossWindow)
			c.requireWritableNode(c.witness)
		}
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

// The record that swaps the roles reaches the owner after the witness has applied its release, and before its answer.
func TestOldStandbyKeepsItsCopyWhenARoleSwapCrossesARelease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		// The witness of a new group has the whole log until the standby is current.
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby })
		c.requireSuccess(c.createVolume("second"))
		c.group = c.groups[1]
		c.waitUntilTrue("the owner has the record", func() bool { return c.owner.instance.getReplica(c.group).Record != nil })
		c.connectToOwner()
		c.writeBlocks(0, 1)
		c.waitUntilTrue("the witness holds the writes", func() bool { return c.witness.instance.getReplica(c.group).Ranges[0].End == 2 })

		var delayedRequest *wire.NodeRequest
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			hasSwap := slices.ContainsFunc(request.GetSynchronize().GetAssignment().GetGroups(), func(record *wire.GroupRecord) bool {
				return record.FindFollower(c.witness.name).Role == wire.Role_ROLE_STANDBY
			})
			if hasSwap && to == c.owner {
				delayedRequest = proto.CloneOf(request)
			}
			return hasSwap
		}
		c.moveToWitness()
		c.waitUntilTrue("the swap is committed", func() bool { return delayedRequest != nil })
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneLog && from.node == c.witness && !c.hasData(c.witness)
		})
		c.waitUntilTrue("the witness has released its ranges", func() bool { return !c.hasData(c.witness) })
		c.blockSessions(func(from *endpoint) bool { return from.lane != replication.LaneLease && from.node == c.witness })
		c.owner.instance.engine.HandleRequest(delayedRequest, func(*wire.NodeResponse) {})
		c.network.isCallLost = nil
		c.task.SleepFor(2 * time.Second)
		if role := c.standby.instance.getReplica(c.group).Record.FindFollower(c.standby.name).Role; role != wire.Role_ROLE_WITNESS || !c.hasData(c.standby) {
			c.reportFailure("the old standby has role %s and ranges %v, expected a witness with the whole log", role, c.standby.instance.getReplica(c.group).Ranges)
		}
		c.blockSessions(nil)
	})
}

// listGroupStatuses returns what n itself reports of the groups that it owns.
func (c *scenario) listGroupStatuses(n *node) []*wire.GroupStatus {
	request := &wire.NodeRequest{
		FormatVersion: wire.FormatVersion, ClusterId: c.cluster.ClusterID, NodeName: n.name, Kind: &wire.NodeRequest_Dump{Dump: &wire.DumpRequest{}},
	}
	var response *wire.NodeResponse
	n.instance.engine.HandleRequest(request, func(reply *wire.NodeResponse) { response = reply })
	return response.GetStatus().GetGroups()
}
