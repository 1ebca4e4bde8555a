package simulation

import (
	"math"
	"testing"
	"time"
)

func TestWaitsAreChargedToTheirStage(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const waitTime, writeCount, toleranceSeconds = 500 * time.Millisecond, 2, 0.25
		c.writeBlocks(2)
		c.addDelayFor(&c.owner.instance.diskDelay, 2*waitTime, 2*waitTime)
		previousSeconds := c.owner.instance.engine.GetMetrics().WaitSeconds
		for block := range uint64(writeCount) {
			c.submitWrite(c.connection, block)
		}
		c.task.SleepFor(waitTime)
		var diskSeconds float64
		for stage, seconds := range c.owner.instance.engine.GetMetrics().WaitSeconds {
			if seconds -= previousSeconds[stage]; stage == "commit_queue" || stage == "disk_commit" {
				diskSeconds += seconds
			} else if seconds > toleranceSeconds {
				c.reportFailure("stage %s has %.2f s of waits, expected none", stage, seconds)
			}
		}
		if expectedSeconds := writeCount * waitTime.Seconds(); math.Abs(diskSeconds-expectedSeconds) > toleranceSeconds {
			c.reportFailure("the disk's stages have %.2f s of waits, expected %.2f", diskSeconds, expectedSeconds)
		}
	})
}
