package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) getRanges(n *node) []store.Range { return n.instance.getReplica(c.group).Ranges }

func (c *scenario) isStandbyOwnerSession(from *endpoint) bool {
	return c.isOwnerSession(from) && (from.node == c.standby || from.remote.node == c.standby)
}

// writeToWitnessOnly cuts the link to the standby, and returns the witness's end after some writes.
func (c *scenario) writeToWitnessOnly() store.Sequence {
	c.blockSessions(c.isStandbyOwnerSession)
	c.writeBlocks(2, 3, 2)
	c.task.SleepFor(2 * time.Second)
	c.writeBlocks(4)
	c.task.SleepFor(time.Second)
	ranges := c.getRanges(c.witness)
	return ranges[len(ranges)-1].End
}

// holdPrefetch silences the owner, and returns once the standby waits for the witness's reply.
func (c *scenario) holdPrefetch(isHeld func(from *endpoint) bool) {
	c.blockSessions(func(from *endpoint) bool { return c.isOwnerSession(from) || isHeld(from) })
	c.waitUntilTrue("the standby prefetches", func() bool { return c.pathCounts["prefetch"] > 0 })
}

func TestStandbyPrefetchesBeforeRegionTimeout(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		expectedEnd := c.writeToWitnessOnly()
		if c.task.SleepFor(5 * time.Second); c.pathCounts["prefetch"] > 0 {
			c.reportFailure("the standby prefetched while the witness heard the owner")
		}
		c.isolateRegion(east, untilEnd)
		c.waitUntilEpoch(2)
		if fork, fetchCount := c.group.record.GetFork(), c.pathCounts["fetch"]; fork != uint64(expectedEnd) || fetchCount != 0 {
			c.reportFailure("fork=%d fetchCount=%d, expected fork %d without a fetch", fork, fetchCount, expectedEnd)
		}
	})
}

// The witness answers a scan of (start, end] after the owner has overwritten a block of it, and has raised the horizon.
func TestPrefetchRefusesWitnessWhoseHorizonHasRisen(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.writeToWitnessOnly()
		isRequest := func(from *endpoint) bool { return from.lane == replication.LaneBulk && from.node == c.standby }
		c.holdPrefetch(isRequest)
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || isRequest(from) })
		c.writeBlocks(2, 3, 4)
		c.task.SleepFor(2 * time.Second)
		c.blockSessions(c.isStandbyOwnerSession)
		c.task.SleepFor(2 * time.Second)
		c.standby.instance.checkReplica(c.group)
	})
}

// The witness's reply arrives after the owner's stream has delivered the same record. No confirmation raises the horizon.
func TestOwnerThatReturnsEndsPrefetch(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		isConfirmation := func(from *endpoint) bool { return from.lane == replication.LaneLog && !from.isOpener }
		isReply := func(from *endpoint) bool { return from.lane != replication.LaneLease && !from.isOpener }
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || isConfirmation(from) })
		expectedEnd := c.getRanges(c.standby)[0].End + 1
		c.submitWrite(c.connection, 2)
		c.task.SleepFor(2 * time.Second)
		c.holdPrefetch(isReply)
		c.blockSessions(isReply)
		c.waitUntilTrue("the stream delivers the record", func() bool { return c.getRanges(c.standby)[0].End == expectedEnd })
		c.blockSessions(isConfirmation)
		c.task.SleepFor(time.Second)
		c.standby.instance.checkReplica(c.group)
	})
}

func TestNewOwnerServesWhileItsLogSessionIsBlocked(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		c.isolateRegion(east, untilEnd)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		c.waitUntilEpoch(2)
		c.task.SleepFor(time.Second)
		c.connectToOwner()
	})
}

func TestStandbyOpensSessionsToWitnessBeforePromotion(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.connectToVolumes(4)
		c.isolateRegion(east, untilEnd)
		c.task.SleepFor(6 * time.Second)
		for _, c.group = range c.groups {
			standby, witness := c.findFollower(wire.Role_ROLE_STANDBY), c.findFollower(wire.Role_ROLE_WITNESS)
			for _, lane := range []replication.Lane{replication.LaneLease, replication.LaneLog} {
				if !slices.ContainsFunc(standby.instance.endpoints, func(e *endpoint) bool {
					return e.lane == lane && e.isOpener && !e.isClosed && e.remote.node == witness
				}) {
					c.reportFailure("standby %s has no session of lane %d to witness %s", standby.name, lane, witness.name)
				}
			}
		}
	})
}

func TestMoveEndsWhenItsTargetIsLostDuringTheFetch(t *testing.T) {
	t.Run("region", func(t *testing.T) {
		checkInterruptedMove(t, func(c *scenario) { c.cutRegionPower(c.standby.region, untilEnd) })
	})
	t.Run("node", func(t *testing.T) {
		checkInterruptedMove(t, func(c *scenario) {
			c.standby.cutPower()
			c.beginOutage(c.standby, untilEnd)
		})
	})
}

func checkInterruptedMove(t *testing.T, loseTarget func(*scenario)) {
	const regionTimeout = 10 * time.Second
	runScenario(t, 1, regionTimeout, func(c *scenario) {
		var isSealed, isFetching bool
		c.blockSessions(func(from *endpoint) bool { return isSealed && c.isStandbyOwnerSession(from) })
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			isSealed, isFetching = isSealed || request.GetSeal() != nil, isFetching || request.GetFetch() != nil
			return request.GetFetch() != nil
		}
		c.startWriter(c.connection, 10*time.Millisecond, 2*time.Second)
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{
			Names: []string{c.group.record.Volumes[0].Name}, TargetRegion: regionNames[c.standby.region],
		}))
		c.waitUntilTrue("the fetch has begun", func() bool { return isFetching })
		loseTarget(c)
		c.requireEpochAfter(regionTimeout+5*time.Second, 2)
	})
}

func TestChangesOfLeaderDoNotRestartNodeTimeout(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		const termTime = 10 * time.Second
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		for elapsed := termTime; elapsed < c.timeouts.NodeTimeout; elapsed += termTime {
			c.requireEpochAfter(termTime, 1)
			c.electLeader(0)
		}
		c.requireEpochAfter(2*termTime, 2)
	})
}

func TestNewLeaderKeepsANodeThatOtherRegionsHeardRecently(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool {
			return from.node.region == c.standby.region && from.remote.node.region == c.standby.region
		})
		c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second)
		c.standby.killProcess()
		c.beginOutage(c.standby, 8*time.Second)
		c.electLeader(0)
		if c.task.SleepFor(7 * time.Second); c.findFollower(wire.Role_ROLE_STANDBY) != c.standby {
			c.reportFailure("the record is %s, expected the standby %s", describeRecord(c.group.record), c.standby.name)
		}
	})
}
