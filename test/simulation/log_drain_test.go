package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The data of each write is exactly the size of a drained log, so its record exceeds that size.
func TestDrainEndsBesideQueuedWritesOf32KiB(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.prepareMirroredLinks(0, 1)
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.startClosedLoop(c.connection, 8, 2*lossWindow)
		c.task.SleepFor(time.Second)
		startTime := c.now
		c.startOwnerChange("handover")
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.isOwnedBy(mirror) })
		if elapsed, limit := c.now-startTime, 2*time.Second; elapsed > limit {
			c.reportFailure("the handover took %s, expected at most %s", elapsed, limit)
		}
	})
}
