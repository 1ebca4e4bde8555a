package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// With local_copies=1, the mirror holds a full copy only because it is the reference.
func TestDrainReplacesReferenceMirrorOfGroupWithOneLocalCopy(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.prepareRebuildFromDivergentOwner()
		c.failOverWithoutFormerOwner(func() bool { return true })
		c.standby.killProcess()
		c.beginOutage(c.standby, untilEnd)
		c.waitUntilEpoch(3)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue("the return to north is canceled", func() bool { return c.group.record.ReturnRegion == "" })
		c.endAllFaults()
		c.waitUntilTrue("the reference is the mirror", func() bool { return c.findFollower(wire.Role_ROLE_MIRROR) == c.owner })
		c.requireReferenceCopyKept()
		c.connectToOwner()
		c.writeBlocks(0, 1) // The owner's copy now agrees with the model.
		c.blockComparisons()
		c.forceDrain(c.owner)
		c.waitUntilTrue("the drained node has no role", func() bool { return c.group.record.FindFollower(c.owner.name) == nil })
		c.network.isCallLost = nil
		c.requireCorrectCopies()
	})
}
