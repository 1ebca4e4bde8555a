package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios other nodes hear a node that no controller reaches.

func (c *scenario) handOverToBlockedMirror() {
	c.callFaultPercent = 0
	mirror := c.waitUntilMirrorComplete()
	c.markRegionImpaired(east, untilEnd)
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == mirror && c.group.record.Epoch > 1 }
	c.tasks.SpawnTask(func(task *eventloop.Task) { _ = c.handOverVolume(task, "first", false) })
	c.waitUntilTrue("the mirror is the owner", func() bool { return c.group.record.Epoch > 1 })
}

func TestOwnerThatNeverReceivesItsEpochIsReplaced(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.handOverToBlockedMirror()
		c.task.SleepFor(time.Second)
		c.requireWritableOn(c.owner, 15*time.Second)
		c.network.isCallLost = nil
	})
}

func TestNewControllerReplacesOwnerThatNeverReceivedItsEpoch(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.handOverToBlockedMirror()
		c.electLeader(0)
		c.task.SleepFor(time.Second)
		c.requireWritableOn(c.owner, 15*time.Second)
		c.network.isCallLost = nil
	})
}

func TestNewControllerKeepsServingOwnerWhileItsFollowersRestart(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.waitUntilMirrorComplete()
		c.loseOwnerCalls()
		c.electLeader(0)
		c.requireEpochAfter(10*time.Second, 1)
		c.restartNode(c.standby)
		c.restartNode(c.witness)
		c.requireEpochAfter(2*c.timeouts.NodeTimeout, 1)
		c.writeBlocks(2)
		c.network.isCallLost = nil
	})
}

func TestWitnessThatNoControllerReachesIsReplaced(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.witness }
		c.task.SleepFor(c.timeouts.NodeTimeout + 15*time.Second)
		c.cutRegionPower(east, untilEnd)
		c.requireOwnerRegionAfter(30*time.Second, north)
		c.network.isCallLost = nil
	})
}
