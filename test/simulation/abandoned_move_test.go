package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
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

// failMoveDestination calls injectFault during the copy of a move to west, and then stops west.
func (c *scenario) failMoveDestination(injectFault func()) {
	c.waitUntilMirrorComplete()
	c.startBlockedMove()
	injectFault()
	for _, n := range c.listNodesOfRegion(west) {
		c.stopNode(n)
	}
	c.task.SleepFor(40 * time.Second)
}

func TestAbandonedMoveRestoresStandbyAfterRestart(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"owner", "former standby"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				restarted := c.standby
				if role == "owner" {
					restarted = c.owner
				}
				c.failMoveDestination(func() {
					restarted.killProcess()
					c.beginOutage(restarted, 8*time.Second)
				})
				c.requireProtection("protected")
			})
		})
	}
}

func TestAbandonedMoveRestoresProtectionDuringDrainOfFormerStandby(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failMoveDestination(func() { c.drainNode(c.standby) })
		c.requireProtection("protected")
	})
}

func TestAbandonedMoveWithoutChosenRegionRestoresProtectionDuringDrain(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.selectVolumeWithoutChosenRegion()
		c.failMoveDestination(func() { c.drainNode(c.standby) })
		c.requireProtection("protected")
	})
}

// The former standby lags at the handover, so the new owner's log starts after that copy's end.
func TestAbandonedMoveRestoresProtectionAfterHandoverUnderLoad(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.selectVolumeWithoutChosenRegion()
		c.failMoveDestination(func() {
			isCopyBlocked := c.network.isSessionBlocked
			c.blockSessions(func(from *endpoint) bool {
				isStandbyLog := from.lane == replication.LaneLog && from.node == c.owner && from.remote.node == c.standby
				return isStandbyLog || isCopyBlocked(from)
			})
			c.startWriter(c.connection, 10*time.Millisecond, 5*time.Second)
			c.task.SleepFor(time.Second)
			c.drainNode(c.owner)
			c.waitUntilEpoch(2)
		})
		c.requireProtection("protected")
	})
}
