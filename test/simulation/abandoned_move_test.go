package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestAbandonedMoveRestoresStandbyOfGroupWithCompleteMirror(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.startBlockedMove()
		for _, n := range c.nodes {
			if n.region == west {
				c.stopNode(n)
			}
		}
		c.task.SleepFor(20 * time.Second)
		c.requireProtection("protected")
	})
}

func TestAbandonedMoveRestoresStandbyAfterSuspensionOfItsDestination(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.startBlockedMove()
		c.stopNode(c.witness)
		c.waitUntilTrue("the destination is suspended", func() bool {
			return c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY) == nil
		})
		c.stopNode(c.findOtherNodeInRegion(c.witness))
		c.task.SleepFor(20 * time.Second)
		c.requireProtection("protected")
	})
}
