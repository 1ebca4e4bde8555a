package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

const promisedRecoveryTime = 2 * time.Minute

// fillVolumesWithoutStandby keeps the standby's node off while its volumes are written, lightly until
// node_timeout has passed. Those writes would need over 5 minutes on the relay link.
func (c *backlogScenario) fillVolumesWithoutStandby() (powerOn func()) {
	c.cluster.Timeouts.NodeTimeout = 30 * time.Second
	c.network.relayBytesPerSecond = slowRelayBytesPerSecond / 5
	c.connections = slices.DeleteFunc(c.connections, func(writing *connection) bool {
		return writing.epoch.record.FindFollower(c.standby.name) == nil
	})
	powerOn = (&reuseScenario{scenario: c.scenario}).powerOffNode(c.standby)
	for range 40 {
		for _, writing := range c.connections {
			c.submitWrite(writing, 1)
		}
		c.task.SleepFor(time.Second)
	}
	c.requireUnthrottledWriters()
	return powerOn
}

func hasInterimStandby(g *groupModel) bool {
	return slices.ContainsFunc(g.record.Followers, func(follower *wire.Follower) bool { return follower.AwaitedNode != "" })
}

func (c *backlogScenario) findInterimNode() *node {
	if !slices.ContainsFunc(c.groups, hasInterimStandby) {
		c.reportFailure("no group has an interim standby")
	}
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.region == north && n != c.standby })]
}

func TestFailoverDoesNotNeedADeadInterimStandby(t *testing.T) {
	t.Parallel()
	for name, catchUpTime := range map[string]time.Duration{"as the standby starts": 0, "during its catch-up": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
				powerOn := c.fillVolumesWithoutStandby()
				groups := slices.DeleteFunc(slices.Clone(c.groups), func(g *groupModel) bool { return !hasInterimStandby(g) })
				backfillRate := c.backfillRate
				c.backfillRate, c.network.relayBytesPerSecond = store.BlockSizeBytes, 0
				defer (&reuseScenario{scenario: c.scenario}).powerOffNode(c.findInterimNode())()
				powerOn()
				c.task.SleepFor(catchUpTime)
				c.requireRecoveryWithin(3*backlogRegionTimeout, groups...)
				c.backfillRate = backfillRate
				c.restartNode(c.standby)
			})
		})
	}
}

func TestSuspendedStandbyIsAwaitedBesideAnInterimStandbyAndAThirdNode(t *testing.T) {
	runBacklogScenarioOnNodes(t, 3, func(c *backlogScenario) {
		powerOn := c.fillVolumesWithoutStandby()
		c.findInterimNode()
		groups := slices.DeleteFunc(slices.Clone(c.groups), func(g *groupModel) bool { return !hasInterimStandby(g) })
		powerOn()
		c.waitUntilRepaired()
		for _, c.group = range groups {
			if standby := c.findFollower(wire.Role_ROLE_STANDBY); standby != c.standby {
				c.reportFailure("the standby is %s, expected %s", standby.name, c.standby.name)
			}
		}
	})
}

// The restart leaves a hole in the interim standby, and the later writes overwrite the blocks before it.
func TestFailoverCombinesTheWitnessWithSeveralRangesOfTheInterimStandby(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		powerOn := c.fillVolumesWithoutStandby()
		powerOnInterim := (&reuseScenario{scenario: c.scenario}).powerOffNode(c.findInterimNode())
		for range 10 {
			for _, writing := range c.connections {
				c.submitWrite(writing, 2)
			}
			c.task.SleepFor(time.Second)
		}
		powerOnInterim()
		c.task.SleepFor(5 * time.Second)
		for _, c.connection = range c.connections {
			c.writeBlocks(1, 3)
		}
		c.task.SleepFor(time.Second)
		powerOn()
		c.requireRecoveryWithin(promisedRecoveryTime, c.groups...)
	})
}

func TestRecoveryIsBoundedAfterAnOutageOfTheStandbysNode(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		c.fillVolumesWithoutStandby()()
		c.requireRecoveryWithin(promisedRecoveryTime, c.groups...)
	})
}

func TestInterimStandbyCopiesNothingAndYieldsToTheReturningNode(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		other := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.region == north && n != c.standby })]
		initialBytes := other.instance.engine.GetMetrics().BackfilledBytes
		powerOn := c.fillVolumesWithoutStandby()
		if !slices.ContainsFunc(c.groups, hasInterimStandby) {
			c.reportFailure("no group has an interim standby")
		}
		powerOn()
		c.waitUntilTrue("the standby has its role again", func() bool { return !slices.ContainsFunc(c.groups, hasInterimStandby) })
		c.waitUntilRepaired()
		if copiedBytes := other.instance.engine.GetMetrics().BackfilledBytes - initialBytes; copiedBytes > 0 {
			c.reportFailure("node %s has backfilled %d bytes, expected 0", other.name, copiedBytes)
		}
	})
}

// The standby needs the writes of the witness, then those of the interim standby, and then the witness's again.
func TestRelaySuppliesAStandbyThatReturnsBehindACutLink(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		powerOn := c.fillVolumesWithoutStandby()
		groups := slices.DeleteFunc(slices.Clone(c.groups), func(g *groupModel) bool { return !hasInterimStandby(g) })
		if len(groups) == 0 {
			c.reportFailure("no group has an interim standby")
		}
		c.network.relayBytesPerSecond = 0
		c.cutLink(east, north, untilEnd)
		powerOn()
		c.requireUnthrottledWriters()
		for _, c.group = range groups {
			if ranges := c.getRanges(c.standby); len(ranges) != 1 || ranges[0].End < maxVolumeBlocks {
				c.reportFailure("the standby has the ranges %v, expected the whole log", ranges)
			}
		}
		c.network.relayBytesPerSecond = slowRelayBytesPerSecond / 5
		c.requireRecoveryWithin(2*backlogRegionTimeout, groups...)
	})
}

func TestInterimStandbyGetsItsCopyAfterRebuildDelay(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		defer c.fillVolumesWithoutStandby()()
		c.task.SleepFor(time.Minute)
		c.requireRecoveryWithin(2*backlogRegionTimeout, c.groups...)
	})
}

func TestRegionThatReturnsWithoutTheOldOwnerCanTakeOver(t *testing.T) {
	runReuseScenario(t, 3, func(c *reuseScenario) {
		c.cutRegionPower(east, time.Minute)
		powerOn := c.powerOffNode(c.owner)
		c.changeBlocks()
		c.task.SleepFor(2 * time.Minute)
		c.cutRegionPower(north, untilEnd)
		c.requireOwnerRegionAfter(promisedRecoveryTime, east)
		powerOn()
	})
}

// No node of the standby's region can take the log. The witness lacks one block of each volume, and the standby all.
func TestRecoveryIsBoundedAfterAnOutageOfTheStandbysRegion(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.network.relayBytesPerSecond = slowRelayBytesPerSecond / 2
		c.writeWhileStandbyIsDown()
		c.requireRecoveryWithin(promisedRecoveryTime, c.groups...)
		for _, g := range c.groups {
			if g.record.ReferenceCopy != nil {
				c.reportFailure("%s counts as promoted from an uncompared copy", g.name)
			}
		}
		c.network.relayBytesPerSecond = 0
		c.task.SleepFor(promisedRecoveryTime) // The simulated link drops nothing that it has queued.
	})
}

// The volumes were full before the outage, so neither follower has less to fetch.
func TestRecoveryIsBoundedAfterOverwritesWithoutTheStandby(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.requireUnthrottledWriters()
		c.network.relayBytesPerSecond = slowRelayBytesPerSecond / 2
		c.writeWhileStandbyIsDown()
		c.cutRegionPower(east, untilEnd)
		var err error
		if c.task.SleepFor(promisedRecoveryTime); slices.ContainsFunc(c.groups, isOwnedByEast) {
			err = errors.New("a volume is not promoted two minutes after the loss of its region")
		}
		knownissue.ExpectFailure(t, "Slow failover before a standby has caught up", err,
			"is not promoted two minutes after")
	})
}

// The interim standby answers the controller's seal, but no read of the standby.
func TestFailoverBypassesASilentInterimStandby(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		powerOn := c.fillVolumesWithoutStandby()
		groups := slices.DeleteFunc(slices.Clone(c.groups), func(g *groupModel) bool { return !hasInterimStandby(g) })
		interim := c.findInterimNode()
		var fetchTime time.Duration
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to == c.standby && request.GetFetch() != nil && fetchTime == 0 {
				fetchTime, c.network.relayBytesPerSecond = c.now, 0
			}
			return false
		}
		c.network.isSessionBlocked = func(from *endpoint) bool {
			return fetchTime != 0 && from.node == interim && from.remote.node == c.standby
		}
		powerOn()
		c.requireRecoveryWithin(promisedRecoveryTime, groups...)
		if duration := c.now - fetchTime; duration > 2500*time.Millisecond {
			c.reportFailure("the fetch took %s, expected at most 2.5s", duration)
		}
		c.network.isCallLost, c.network.isSessionBlocked = nil, nil
	})
}

func TestInterimStandbyBecomesTheMirrorAfterAFailover(t *testing.T) {
	runBacklogScenarioOnNodes(t, 2, func(c *backlogScenario) {
		c.fillVolumesWithoutStandby()()
		c.findInterimNode()
		c.cluster.Replication.Mirror = true
		c.requireRecoveryWithin(promisedRecoveryTime, c.groups...)
		c.task.SleepFor(20 * time.Second)
		for _, g := range c.groups {
			if g.record.FindCountedFollower(wire.Role_ROLE_MIRROR) == nil {
				c.reportFailure("group %d has no mirror: followers=%v", g.record.Id, g.record.Followers)
			}
		}
	})
}
