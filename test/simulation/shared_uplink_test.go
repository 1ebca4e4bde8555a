package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// uplinkModels give the links from east one bottleneck.
var uplinkModels = map[string]func(*scenario){
	"one queue":    func(c *scenario) { c.network.hasSharedUplink = true },
	"equal shares": func(c *scenario) { c.network.fairUplink = newFairUplink(1) },
	// The witness's sessions have more stripes, or a shorter round trip.
	"a larger share for the witness": func(c *scenario) { c.network.fairUplink = newFairUplink(3) },
}

// The owner's hedge would send the log to the witness too, beside the writes that the standby has yet to get.
func TestLossWindowHoldsThroughBurstsOnASharedUplink(t *testing.T) {
	t.Parallel()
	for modelName, applyModel := range uplinkModels {
		for loadName, load := range slowLinkLoads {
			isDefaultCase := loadName == "bursts beside a busy volume" ||
				modelName == "equal shares" && (loadName == "one volume" || loadName == "minimum budget")
			if !isDefaultCase && !*runsAllInterruptions {
				continue
			}
			t.Run(fmt.Sprint(loadName, ", ", modelName), func(t *testing.T) {
				runScenario(t, 2, time.Minute, func(c *scenario) {
					connections := load.prepareVolumes(c)
					applyModel(c)
					load.start(c, connections)
					c.requireLagWithinLossWindow(t, connections)
				})
			})
		}
	}
}

// During the standby's retransmission timeout, the witness has the whole uplink and looks sufficient.
func TestLossWindowHoldsOnASharedUplinkThroughAStallOfTheStandby(t *testing.T) {
	const stallTime = 300 * time.Millisecond
	runScenario(t, 2, time.Minute, func(c *scenario) {
		load, uplink := slowLinkLoads["bursts beside a busy volume"], newFairUplink(1)
		connections := load.prepareVolumes(c)
		c.network.fairUplink = uplink
		load.start(c, connections)
		uplink.weights[north] = 0
		c.scheduleEvent(stallTime, func() { uplink.weights[north] = 1 })
		c.requireLagWithinLossWindow(t, connections)
	})
}

// interruptOnFairUplink returns the connections of a load whose owner is interrupted after delay.
func (c *scenario) interruptOnFairUplink(loadName, name string, delay time.Duration) []*connection {
	load := slowLinkLoads[loadName]
	connections := load.prepareVolumes(c)
	c.network.fairUplink = newFairUplink(1)
	load.start(c, connections)
	c.scheduleEvent(delay, func() { ownerInterruptions[name](c) })
	return connections
}

// The new owner's streams would take half of the uplink from the standby's fetch.
func TestLossWindowHoldsThroughARestartOnAFairUplink(t *testing.T) {
	t.Parallel()
	for _, loadName := range []string{"burst beside a steady volume", "bursts beside a busy volume", "forty volumes"} {
		t.Run(loadName, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.requireLagWithinLossWindow(t, c.interruptOnFairUplink(loadName, "restart", 500*time.Millisecond))
			})
		})
	}
}

// A link is silent for over 1 s behind the other links' batches, which must not end its groups' drain.
func TestLossWindowHoldsThroughATerminationOnASharedUplink(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		load := slowLinkLoads["four volumes on two links"]
		c.requireLagWithinLossWindow(t, c.interruptOnSharedUplink(load, "termination", 500*time.Millisecond))
	})
}

// After a pause, the mirror takes the standby for late, and the witness fetches what the owner's kernel
// is still sending.
func TestLossWindowHoldsIfTheOwnerStopsOnASharedUplink(t *testing.T) {
	t.Parallel()
	var worstLag time.Duration
	t.Cleanup(func() {
		var err error
		if worstLag > lossWindow {
			err = fmt.Errorf("a write was in one region for %s, expected at most %s", worstLag, lossWindow)
		}
		knownissue.ExpectFailure(t, "A write can exceed the loss window if its owner stops behind a slow shared uplink",
			err, `a write was in one region for ([5-9]|10)\.`)
	})
	t.Run("pause", func(t *testing.T) {
		runScenario(t, 2, time.Minute, func(c *scenario) {
			connections := c.interruptOnFairUplink("forty volumes", "pause", 500*time.Millisecond)
			c.markRegionImpaired(east, 3*lossWindow) // This test reports the lag itself.
			lag := c.measureWorstLag(connections, 2*lossWindow)
			t.Logf("worstLag=%s", lag)
			worstLag = max(worstLag, lag)
			c.network.wanBytesPerSecond = 0
		})
	})
}
