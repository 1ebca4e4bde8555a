package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios other nodes hear a node that no controller reaches.

func TestOwnerThatNeverReceivesItsEpochIsReplaced(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.markRegionImpaired(east, untilEnd)
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == mirror && c.group.record.Epoch > 1 }
		c.tasks.SpawnTask(func(task *eventloop.Task) { _ = c.handOverVolume(task, "first", false) })
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.group.record.Epoch > 1 })
		c.task.SleepFor(time.Second)
		c.requireWritableOn(c.owner, 15*time.Second)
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
