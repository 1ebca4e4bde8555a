package simulation

import (
	"testing"
	"time"
)

func TestOnlyVolumeReturnsToItsNode(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.owner.killProcess()
		c.beginOutage(c.owner, 15*time.Second)
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.isOwnedBy(mirror) })
		c.waitUntilTrue("the volume has returned", func() bool { return c.isOwnedBy(c.owner) })
	})
}
