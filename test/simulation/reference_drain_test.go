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

// failOverFromDrainingOwner promotes the divergent standby, and returns once the former owner,
// which drains and is down, has lost its role.
func (c *scenario) failOverFromDrainingOwner() {
	c.callFaultPercent = 0
	c.prepareRebuildFromDivergentOwner()
	c.failOverToDivergentStandby(func() {
		c.stopNode(c.owner)
		c.drainNode(c.owner)
		c.promoteUncomparedStandby()
	})
	c.task.SleepFor(recoveryTimeout)
	if state := c.group.record.FindFollower(c.owner.name).GetState(); state != wire.FollowerState_FOLLOWER_STATE_RETIRED {
		c.reportFailure("the former owner is %s, and the scenario needs a retired one", state)
	}
}

func TestReplacedReferenceOfDrainingNodeRepairsTheVolume(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failOverFromDrainingOwner()
		c.requireEpochAfter(0, 2) // The return to east waits for the reference.
		c.endAllFaults()
		c.waitUntilEpoch(3)
		c.requireMismatchReport(2)
		c.requireCorrectCopies()
	})
}

func TestReplacedReferenceOfDrainingNodeIsComparedAsMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failOverFromDrainingOwner()
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue("east owns the volume", func() bool { return isOwnedByEast(c.group) })
		c.requireComparisonAsMirror()
	})
}
