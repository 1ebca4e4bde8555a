package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// eraseData leaves the ranges of the node's replica as they are, without any block.
func (c *scenario) eraseData(n *node) {
	erasedStore, id := n.instance.store, store.GroupID(c.group.record.Id)
	end := erasedStore.GetReplica(id).Ranges[0].End
	c.divergentNode = n
	erasedStore.CutReplica(id, 0, 0)
	erasedStore.AddRange(id, store.Range{Start: end, End: end})
	erasedStore.AddRange(id, store.Range{End: end})
}

// failStandbyRegion writes one block while the region is failed, and waits until it is active again.
func (c *scenario) failStandbyRegion() {
	c.isolateRegion(north, 8*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	c.writeBlocks(2)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
}

func (c *scenario) requireOneMismatch() {
	if count := c.owner.instance.engine.GetMetrics().DigestMismatchCount; count != 1 {
		c.reportFailure("digestMismatchCount=%d, expected 1", count)
	}
}

func (c *scenario) requireIdenticalCopies() {
	if response := c.verifyFirstVolume(); !response.GetIsIdentical() {
		c.reportFailure("the verification gave %v, expected identical copies", response)
	}
}

func TestRegionWaitsForStandbyWithDivergentOldBlocks(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.eraseData(c.standby)
		c.failStandbyRegion()
		c.requireOneMismatch()
		c.requireIdenticalCopies()
	})
}

func TestRegionWaitsForStandbyWithDivergentSnapshot(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.connectToNewSnapshot()
		c.eraseData(c.standby)
		c.writeBlocks(0, 1) // Only the snapshot differs now.
		c.failStandbyRegion()
		c.requireOneMismatch()
		c.requireIdenticalCopies()
	})
}

func TestRegionWaitsForStandbyWithDivergentChanges(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if request.GetVerify() != nil && c.divergentNode == nil {
				c.eraseData(c.standby)
			}
			return false
		}
		c.failStandbyRegion()
		c.requireOneMismatch()
		c.requireIdenticalCopies()
		c.network.isCallLost = nil
	})
}

// The mirror's copy follows no log while the volume is away, so it is compared after the failback.
func TestHandoverWaitsForComparisonOfReturnedMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failBackWithDivergentMirror()
		c.drainNode(c.owner)
		c.requireEpochAfter(10*time.Second, 3)
		c.electLeader(0)
		c.network.isCallLost = nil
		c.waitUntilEpoch(4)
		c.requireOneMismatch()
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkWritable(c.task, c.group) })
		c.connectToOwner()
		c.requireAnswer(c.connection)
	})
}
