package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

// blockPeerPort holds back the sessions between the selected nodes and the others. Controllers still reach every node.
func (c *scenario) blockPeerPort(isSelected func(*node) bool) {
	c.blockSessions(func(from *endpoint) bool { return isSelected(from.node) != isSelected(from.remote.node) })
}

func TestRegionFailsOverWithoutReplicasThatOnlyControllersReach(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.blockPeerPort(func(n *node) bool { return n.region == east })
		c.writeBlocks(2, 3)
		c.requireEpochAfter(time.Minute, 2)
		c.requireLostWriteCount(1, 2)
		c.connectToOwner()
		c.writeBlocks(4)
		c.blockSessions(nil)
	})
}

func TestCutOffNodeLosesWritesOnlyOnPromotion(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.blockPeerPort(func(n *node) bool { return n == c.owner || n == mirror })
		c.writeBlocks(2, 3)
		c.requireEpochAfter(2*time.Minute, 1)
		c.waitUntilPromoted()
		c.requireLostWriteCount(1, 2)
		c.blockSessions(nil)
	})
}

// The owner works, so its last write is given up only after a preview that shows the loss.
func TestPromotionBehindCutLinkNeedsForceAndTruePreview(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool {
			return c.isStandbyOwnerSession(from) || c.isOwnerSession(from) && isLogSession(from)
		})
		c.writeBlocks(2)
		request := &epochvolv1.PromoteVolumeRequest{Name: "first", Epoch: 1}
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).PromoteVolume, request), connect.CodeFailedPrecondition)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)

		request.Epoch, request.Force, request.IsPreview = 2, true, true
		preview, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).PromoteVolume, request)
		if c.requireSuccess(err); !preview.Outcome.IsLossPossible {
			c.reportFailure("the preview shows no loss: %v", preview)
		}
		c.faults.forcedEpochs = append(c.faults.forcedEpochs, c.group.getCurrentEpoch())
		request.IsPreview, request.AcceptedOutcome = false, preview.Outcome
		requireCommand(c, (*coordinator.Coordinator).PromoteVolume, request)
		c.requireOwnerRegionAfter(0, north)
		c.blockSessions(nil)
	})
}
