package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The node's last status counts the group as an owner's data, which no eviction could free.
func TestFullOwnerKeepsItsCopyAfterTakeover(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(20))
		mirror, owner := c.waitUntilMirrorComplete(), c.findNode(c.group.record.Owner.Node)
		c.task.SleepFor(lossWindow)
		c.fillNodeExactly(owner, capacity.EvictionLimit)
		c.task.SleepFor(1500 * time.Millisecond)
		c.stopNode(owner)
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.group.record.Owner.Node == mirror.name })
		c.task.SleepFor(lossWindow)
		if !c.group.record.FindFollower(owner.name).GetHoldsCopy() {
			c.reportFailure("the former owner %s has lost its copy: followers=%v", owner.name, c.group.record.Followers)
		}
	})
}
