package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios one remote follower has confirmed a synchronous flush, and the floor is below
// it. If the record stopped naming that follower, the region's loss would discard the flush.

// flushAndRestartOwner cuts the owner's power before it has stored or reported the confirmation.
func (c *scenario) flushAndRestartOwner() {
	c.network.isCallLost = c.isOwnerCall
	c.writeBlocks(2)
	c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
	c.owner.cutPower()
	c.beginOutage(c.owner, time.Second)
	c.network.isCallLost = nil
	c.blockRemoteLog()
}

func (c *scenario) requireBlockedRegionFailover() {
	c.requireEpochAfter(5*time.Second, 2)
	if e := c.group.getCurrentEpoch(); e.floor >= e.promised {
		c.reportFailure("the floor is %d, and the scenario needs it below sequence %d", e.floor, e.promised)
	}
	c.isolateRegion(east, untilEnd)
	c.requireEpochAfter(15*time.Second, 2)
}

func TestRestartKeepsLostRemoteFollower(t *testing.T) {
	runScenarioInMode(t, "sync", 2, 5*time.Second, func(c *scenario) {
		c.flushAndRestartOwner()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.waitUntilEpoch(2)
		c.requireBlockedRegionFailover()
	})
}

func TestRemoteFollowerStaysUntilForkIsConfirmed(t *testing.T) {
	runScenarioInMode(t, "sync", 2, 5*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool {
			return from.lane != replication.LaneLease && from.remote.node == c.standby
		})
		c.flushAndRestartOwner()
		c.blockSessions(func(from *endpoint) bool { return from.lane != replication.LaneLease })
		c.waitUntilEpoch(2)
		c.drainNode(c.witness)
		c.waitUntilTrue("the witness is being removed", func() bool {
			return c.group.record.FindFollower(c.witness.name).GetState() != wire.FollowerState_FOLLOWER_STATE_COUNTED
		})
		c.witness.killProcess()
		c.beginOutage(c.witness, untilEnd)
		c.requireBlockedRegionFailover()
	})
}

func (c *scenario) isOwnerCall(to *node, _ *wire.NodeRequest) bool { return to == c.owner }
