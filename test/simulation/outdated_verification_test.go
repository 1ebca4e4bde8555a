package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The standby has just matched the divergent owner when the reference takes over.
func TestVerificationDoesNotOutlastItsEpoch(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.failOverFromDrainingOwner()
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue("east owns the volume", func() bool { return isOwnedByEast(c.group) })
		c.endAllFaults()
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		c.waitUntilTrue("the standby has matched in the active region", func() bool {
			return c.group.record.VerifiedStandby.GetRegionRevision() >= c.quorum.regions[north].activeRevision
		})
		// Without the owner's next status, no plan consumes the controller's result.
		owner := c.findNode(c.group.record.Owner.Node)
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to == owner && request.GetSynchronize() != nil
		}
		c.requireSuccess(c.promoteGroup(c.task, c.group, true))
		c.network.isCallLost = nil
		c.requireCorrectCopies()
	})
}
