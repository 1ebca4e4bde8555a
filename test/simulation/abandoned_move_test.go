package simulation

import (
	"testing"
	"time"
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
