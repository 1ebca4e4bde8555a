package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
)

func TestWaitsAreChargedToTheirStage(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const waitTime, writeCount, toleranceSeconds = 500 * time.Millisecond, 2, 0.25
		c.blockSessions(c.isOwnerSession)
		c.writeBlocks(2)
		c.task.SleepFor(flow.StallTimeout)
		previousSeconds := c.owner.instance.engine.GetMetrics().WaitSeconds
		for block := range uint64(writeCount) {
			c.submitWrite(c.connection, block)
		}
		c.task.SleepFor(waitTime)
		for stage, seconds := range c.owner.instance.engine.GetMetrics().WaitSeconds {
			expectedSeconds := map[string]float64{"loss_window": writeCount * waitTime.Seconds()}[stage]
			if seconds -= previousSeconds[stage]; math.Abs(seconds-expectedSeconds) > toleranceSeconds {
				c.reportFailure("stage %s has %.2f s of waits, expected %.2f", stage, seconds, expectedSeconds)
			}
		}
		c.blockSessions(nil)
	})
}
