package simulation

import (
	"testing"
	"time"
)

// The lease sessions work, and must not confirm a fork whose writes no other region holds.
func TestRestartedOwnerServesOnlyAfterShippingItsInheritedLog(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		if c.awaitConnection(c.task, c.openVolume(c.owner, c.group, c.group.record.Volumes[0])) == nil {
			c.reportFailure("node %s serves epoch 2, whose fork no other region holds", c.owner.name)
		}
	})
}
