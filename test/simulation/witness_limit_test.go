package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestWitnessLeavesSpaceForTheStandbysOfItsNode(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeUntil(c.witness, 74)
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		if c.tryGrowGroup(30, time.Second) == nil {
			c.reportFailure("every write was acknowledged, expected a lack of space")
		}
		const maxFill = capacity.GrowthLimit + 1 // The index and the metadata grow after the admission.
		usage := c.witness.instance.store.GetUsage()
		if usage.LiveBytes > maxFill.GetBytes(usage.UsableBytes) {
			c.reportFailure("the witness's node has %d of %d bytes, expected at most %d%%",
				usage.LiveBytes, usage.UsableBytes, maxFill)
		}
	})
}
