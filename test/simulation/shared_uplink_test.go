package simulation

import (
	"fmt"
	"testing"
	"time"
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
