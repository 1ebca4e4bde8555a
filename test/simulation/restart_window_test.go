package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

const restartTime = 300 * time.Millisecond

// unreportedRestart is an interruption after which no mirror knows which replies the owner has held.
type unreportedRestart struct {
	nodesPerRegion  int
	isMirrorStopped bool
	interruptOwner  func(*scenario)
}

func (c *scenario) restartMirror() {
	mirror := c.findFollower(wire.Role_ROLE_MIRROR)
	c.discardSendBuffersOf(mirror, isAnySession)
	mirror.killProcess()
	c.beginOutage(mirror, restartTime)
}

var unreportedRestarts = map[string]unreportedRestart{
	"restart of the only node":     {1, false, ownerInterruptions["restart"]},
	"termination of the only node": {1, false, func(c *scenario) { c.terminateNode(c.owner, restartTime) }},
	"two restarts of the only node": {1, false, func(c *scenario) {
		c.crashOwner(0)
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			for epoch := c.group.record.Epoch; c.owner.instance == nil || c.owner.instance.getReplica(c.group).Record.GetEpoch() == epoch; {
				task.SleepFor(10 * time.Millisecond)
			}
			task.SleepFor(20 * time.Millisecond)
			c.crashOwner(0)
		})
	}},
	"restart beside a stopped mirror": {2, true, ownerInterruptions["restart"]},
	"restart of both nodes": {2, false, func(c *scenario) {
		c.crashOwner(restartTime)
		c.restartMirror()
	}},
	"kill, and a later restart of the mirror": {2, false, func(c *scenario) {
		c.crashOwner(untilEnd)
		c.scheduleEvent(time.Second, c.restartMirror)
	}},
}

func TestLossWindowHoldsThroughEachInterruptionWithoutAMirrorsReport(t *testing.T) {
	t.Parallel()
	for loadName, load := range slowLinkLoads {
		for name, restart := range unreportedRestarts {
			for _, delay := range interruptionDelays {
				isWorstCase := delay == load.worstDelay && (loadName == "bursts beside a busy volume" || loadName == "four volumes on two links")
				if !isWorstCase && !*runsAllInterruptions {
					continue
				}
				t.Run(fmt.Sprint(loadName, ", ", name, " after ", delay), func(t *testing.T) {
					runScenario(t, restart.nodesPerRegion, time.Minute, func(c *scenario) {
						connections := load.prepareVolumes(c)
						if restart.isMirrorStopped {
							c.stopNode(c.findFollower(wire.Role_ROLE_MIRROR))
							c.task.SleepFor(2 * lossWindow)
						}
						load.start(c, connections)
						c.scheduleEvent(delay, func() { restart.interruptOwner(c) })
						c.requireLagWithinLossWindow(t, connections)
					})
				})
			}
		}
	}
}

// Each burst alone fits in the budget, and none has been answered, since the mirror has not received it.
func TestLossWindowHoldsThroughARestartWhileBurstsAwaitTheMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connections := c.prepareMirroredLinks(fastLinkBytesPerSecond, 25)
		c.startClosedLoop(connections[0], 64, warmUpTime)
		c.task.SleepFor(warmUpTime)
		c.markRegionImpaired(east, 3*lossWindow) // requireLagWithinLossWindow replaces the check of each write.
		c.reduceBandwidthToASixteenth()
		c.loseMessagesToMirrors(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		for _, writing := range connections[1:] {
			c.startClosedLoop(writing, 6, time.Millisecond)
		}
		c.task.SleepFor(20 * time.Millisecond)
		unreportedRestarts["restart of both nodes"].interruptOwner(c)
		c.network.isSessionBlocked = nil
		c.requireLagWithinLossWindow(t, connections)
	})
}

// Without a limit for contended bursts, about one seed in 14 exceeds the window.
func TestLossWindowHoldsThroughARestartOfBothNodesDuringBursts(t *testing.T) {
	t.Parallel()
	seedCount := 2 * getScenarioSeedCount()
	if *runsAllInterruptions {
		seedCount = 72
	}
	load := slowLinkLoads["bursts beside a busy volume"]
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if err := runScenarioSeed(seed, "async", 2, time.Minute, func(c *scenario) {
				connections := load.prepareVolumes(c)
				load.start(c, connections)
				c.scheduleEvent(0, func() { unreportedRestarts["restart of both nodes"].interruptOwner(c) })
				c.requireLagWithinLossWindow(t, connections)
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}
