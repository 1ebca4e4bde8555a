package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

func (c *scenario) blockNodeSessions(n *node) {
	c.blockSessions(func(from *endpoint) bool { return from.node == n || from.remote.node == n })
}

func TestLossWindowHoldsWhenWritesBecomeIncompressible(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(minPairBytesPerSecond)
		c.network.compressedPercent = 98
		c.startMixedLoad(20_000_000, 4*time.Second)
		c.task.SleepFor(2 * time.Second)
		c.network.compressedPercent = 0
		c.requireLossWindowFor(3 * lossWindow)
	})
}

// The standby lacks much that the witness has confirmed, when it becomes the only follower.
func TestLossWindowHoldsWhenTheLinksAreCutInTurn(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(10 * minPairBytesPerSecond)
		c.startWriter(c.connectToVolumes(1)[0], 8*time.Millisecond, 6*time.Second)
		c.blockNodeSessions(c.standby)
		c.task.SleepFor(2 * time.Second)
		c.network.wanBytesPerSecond = minPairBytesPerSecond
		c.blockNodeSessions(c.witness)
		c.requireLossWindowFor(2 * lossWindow)
	})
}

func TestMirrorTakesOverInTimeBehindQueuedWrites(t *testing.T) {
	const writeCount, maxTakeoverTime = 600, 6 * time.Second // The writes need 10 s of the link.
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.capacityBytes = 256 << 20
		for _, n := range c.nodes {
			c.restartNode(n)
		}
		writing := c.connectToVolumes(1)[0]
		mirror := c.waitUntilMirrorComplete()
		c.network.wanBytesPerSecond, c.maxDiskLatency = remainingBytesPerSecond, time.Millisecond
		for range writeCount {
			c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: 8 * store.BlockSizeBytes})
		}
		c.task.SleepFor(2 * time.Second)
		writing.instance.node.killProcess()
		c.beginOutage(writing.instance.node, untilEnd)
		c.requireWritableOn(mirror, maxTakeoverTime)
	})
}
