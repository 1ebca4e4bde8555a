package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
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
