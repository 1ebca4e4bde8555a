package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The disk stalls with the first seal, so the controller still counts its node as reachable.
func TestStalledFollowerDelaysOnlyTheFailoverOfItsGroups(t *testing.T) {
	const stallTime, maxFailoverTime = 1900 * time.Millisecond, 1200 * time.Millisecond
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.connectToVolumes(6)
		stalled := c.standby
		var sealTime time.Duration
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if isSealCall(request) && sealTime == 0 {
				sealTime = c.now
				c.incrementFor(&stalled.instance.diskStallCount, stallTime)
			}
			return false
		}
		independent := slices.DeleteFunc(slices.Clone(c.groups), func(g *groupModel) bool {
			return g.record.FindFollower(stalled.name) != nil
		})
		if len(independent) == 0 {
			c.reportFailure("the scenario needs a group without a replica on node %s", stalled.name)
		}
		c.cutRegionPower(east, untilEnd)
		c.waitUntilTrue("the independent groups have failed over", func() bool { return !slices.ContainsFunc(independent, isOwnedByEast) })
		if elapsed := c.now - sealTime; elapsed > maxFailoverTime {
			c.reportFailure("the independent groups failed over %s after the first seal, expected at most %s", elapsed, maxFailoverTime)
		}
		c.waitUntilTrue("all groups have failed over", func() bool { return !slices.ContainsFunc(c.groups, isOwnedByEast) })
	})
}
