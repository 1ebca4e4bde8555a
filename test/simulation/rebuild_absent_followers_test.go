package simulation

import (
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
)

// loseQuorumAndFollowers loses east, so that both remote followers of the owner in north are in west.
// Then the quorum is lost, east returns, and west stops.
func (c *scenario) loseQuorumAndFollowers() {
	c.failRegionAndSettle(east)
	c.loseQuorum()
	c.endAllFaults()
	for _, n := range c.listNodesOfRegion(west) {
		c.markNodeStopped(n, untilEnd)
		c.pauseProcess(n.instance.process, untilEnd)
	}
}

func TestRebuildFromTwoRegionsServesVolumeWhoseFollowersAreInTheThird(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.loseQuorumAndFollowers()
		if warnings := c.rebuildAndListWarnings(); strings.Contains(warnings, "waits") {
			c.reportFailure("the warnings are %q, expected no waiting volume", warnings)
		}
		c.requireSuccess(c.checkWritableWithin(promisedRecoveryTime))
	})
}

func (c *scenario) rebuildAndListWarnings() string {
	var response *epochvolv1.RebuildQuorumResponse
	c.waitUntil(c.task, recoveryTimeout, func() (err error) {
		response, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{RequestId: 1})
		return err
	})
	return strings.Join(response.Warnings, "\n")
}

// A node in east answers as 77829a80 does, and so could follow an epoch that only the absent region stores.
func TestRunningOwnerWaitsForAFollowerAfterUnfencedRebuild(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.loseQuorumAndFollowers()
		c.network.editResponse = func(from *node, response *wire.NodeResponse) {
			if from == c.owner && response.Dump != nil {
				response.Dump.IsFenced = false
			}
		}
		c.requireEpochUnchanged(func() {
			if warnings := c.rebuildAndListWarnings(); !strings.Contains(warnings, "volume first waits until node west-") {
				c.reportFailure("the warnings are %q, expected the node that the volume waits for", warnings)
			}
		})
	})
}

// A second rebuild without north would not learn of the first one, and would choose the same epoch.
func TestRunningOwnerWaitsUntilTwoRegionsStoreTheRebuiltQuorum(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.loseQuorumAndFollowers()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool { return to.region == east && request.GetDump() == nil }
		c.requireEpochUnchanged(func() { c.rebuildQuorum(c.task) })
	})
}

// Only the absent followers could show that the restarted owner's disk was not restored.
func TestRestartedOwnerWaitsForAFollowerAfterRebuild(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.loseQuorumAndFollowers()
		c.restartNode(c.findNode(c.group.record.Owner.Node))
		c.requireEpochUnchanged(func() { c.rebuildQuorum(c.task) })
	})
}

// A rebuild without nodes of two regions cannot rule out a later epoch.
func TestRunningOwnerWaitsForAFollowerAfterForcedRebuild(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.loseQuorumAndFollowers()
		c.stopNode(c.owner)
		c.requireEpochUnchanged(func() {
			c.waitUntil(c.task, recoveryTimeout, func() error {
				request := &epochvolv1.RebuildQuorumRequest{RequestId: 1, Force: true}
				_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RebuildQuorum, request)
				return err
			})
		})
	})
}

// requireEpochUnchanged requires that no epoch begins in the 30 s after rebuild.
func (c *scenario) requireEpochUnchanged(rebuild func()) {
	epoch := c.group.record.Epoch
	rebuild()
	c.task.SleepFor(30 * time.Second)
	if c.group.record.Epoch != epoch {
		c.reportFailure("epoch %d has begun without the seal of a follower", c.group.record.Epoch)
	}
}
