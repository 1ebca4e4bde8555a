package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) requireRecoveryState(expected string) {
	if actual := c.getListedVolume().GetRecoveryState(); actual != expected {
		c.reportFailure("recovery_state is %q, expected %q", actual, expected)
	}
}

// `volume promote --blocked` accepts a loss for each volume whose state is "blocked".
func TestBlockedDrainDoesNotCountAsBlockedRecovery(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		for _, n := range c.nodes {
			if n.region == c.witness.region && n != c.witness {
				c.stopNode(n)
			}
		}
		c.task.SleepFor(5 * time.Second)
		c.drainNode(c.witness)
		c.waitUntilBlockedReason("a new witness waits")
		c.requireRecoveryState("none")

		c.stopNode(c.findFollower(wire.Role_ROLE_MIRROR))
		c.stopNode(c.owner)
		c.task.SleepFor(6 * time.Second)
		c.requireRecoveryState("pending")
		if reason := c.getListedVolume().GetBlockedReason(); reason != "" {
			c.reportFailure("the blocked reason is %q although the owner's status has expired, expected none", reason)
		}

		c.waitUntilBlockedReason("recovery waits")
		c.requireRecoveryState("blocked")
	})
}

func TestReturnedOwnerEndsTheBlockedState(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.stopNode(c.waitUntilMirrorComplete())
		c.owner.killProcess()
		c.beginOutage(c.owner, c.timeouts.NodeTimeout+10*time.Second)
		c.waitUntilBlockedReason("recovery waits")
		c.requireRecoveryState("blocked")
		c.waitUntilTrue("the owner has restarted", func() bool { return c.owner.instance != nil })
		c.task.SleepFor(c.timeouts.NodeTimeout / 2)
		c.requireRecoveryState("pending")
		c.waitUntilBlockedReason("has restarted")
		c.requireSuccess(c.checkWritableWithin(c.timeouts.NodeTimeout))
	})
}
