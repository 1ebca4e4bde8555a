package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// eraseStandbyData leaves the standby's ranges as they are, without any block.
func (c *scenario) eraseStandbyData() {
	standbyStore, id := c.standby.instance.store, store.GroupID(c.group.record.Id)
	end := standbyStore.GetReplica(id).Ranges[0].End
	c.divergentNode = c.standby
	standbyStore.CutReplica(id, 0, 0)
	standbyStore.AddRange(id, store.Range{Start: end, End: end})
	standbyStore.AddRange(id, store.Range{End: end})
}

// failStandbyRegion writes one block while the region is failed, and waits until it is active again.
func (c *scenario) failStandbyRegion() {
	c.isolateRegion(north, 8*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	c.writeBlocks(2)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
}

func (c *scenario) requireMismatchCount(expected uint64) {
	if count := c.owner.instance.engine.GetMetrics().DigestMismatchCount; count != expected {
		c.reportFailure("digestMismatchCount=%d, expected %d", count, expected)
	}
}

func (c *scenario) requireIdenticalCopies() {
	if response := c.verifyFirstVolume(); !response.GetIsIdentical() {
		c.reportFailure("the verification gave %v, expected identical copies", response)
	}
}

func TestBackgroundDigestResetsStandbyWithDivergentOldBlocks(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.eraseStandbyData()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetVerify().GetIsBackground() }
		c.failStandbyRegion()
		c.requireMismatchCount(0) // The region has waited for no comparison of the old blocks.
		c.electLeader(0)
		c.network.isCallLost = nil
		c.waitUntilTrue("the full comparison has matched", func() bool {
			return c.group.record.VerifiedStandby != nil && !c.group.record.VerifiedStandby.IsPartial
		})
		c.requireMismatchCount(1)
		c.requireIdenticalCopies()
	})
}

func TestRegionWaitsForStandbyWithDivergentChanges(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if request.GetVerify() != nil && c.divergentNode == nil {
				c.eraseStandbyData()
			}
			return request.GetVerify().GetIsBackground()
		}
		c.failStandbyRegion()
		c.requireMismatchCount(1)
		c.requireIdenticalCopies()
		c.network.isCallLost = nil
	})
}
