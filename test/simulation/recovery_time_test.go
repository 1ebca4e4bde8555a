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
	t.Parallel()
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

// removeMirrorCopy returns once the mirror holds only the tail.
func (c *scenario) removeMirrorCopy() {
	c.commitLocalCopies(1)
	c.waitUntilMirrorCompleteIs(false)
}

func TestChangesOfLeaderDoNotRestartNodeTimeout(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		const termTime = 10 * time.Second
		c.removeMirrorCopy() // A complete mirror is promoted before node_timeout.
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		for elapsed := termTime; elapsed < c.timeouts.NodeTimeout; elapsed += termTime {
			c.requireEpochAfter(termTime, 1)
			c.electLeader(0)
		}
		c.requireEpochAfter(2*termTime, 2)
	})
}

// An owner's followers also report its silence. A standby has only its downtime.
func TestChangesOfLeaderDoNotRestartNodeTimeoutOfStandby(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		const termTime = 10 * time.Second
		c.standby.cutPower()
		c.beginOutage(c.standby, untilEnd)
		for elapsed := termTime; elapsed < c.timeouts.NodeTimeout; elapsed += termTime {
			c.task.SleepFor(termTime)
			c.electLeader(0)
		}
		c.task.SleepFor(2 * termTime)
		if incidents := c.listIncidents(); len(incidents) != 1 || incidents[0].Node != c.standby.name {
			c.reportFailure("the incidents are %v, expected the loss of node %s", incidents, c.standby.name)
		}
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
		c.task.SleepFor(7 * time.Second)
		if incidents := c.listIncidents(); len(incidents) > 0 {
			c.reportFailure("the incidents are %v, expected no loss of node %s", incidents, c.standby.name)
		}
		if c.task.SleepFor(5 * time.Second); c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode() != c.standby.name {
			c.reportFailure("the record is %s, expected the standby %s", describeRecord(c.group.record), c.standby.name)
		}
	})
}
