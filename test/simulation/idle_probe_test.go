package simulation

import (
	"testing"
	"time"
)

func TestIdleNodeRepeatsALateProbe(t *testing.T) {
	const duration, usualProbeCount = 3 * time.Second, 6
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.task.SleepFor(30 * time.Second)
		disk := c.owner.instance
		formerCount := disk.diskOperationCount
		c.addDelayFor(&disk.probeDelay, 40*time.Millisecond, duration)
		c.task.SleepFor(duration)
		if count := disk.diskOperationCount - formerCount; count < 3*usualProbeCount {
			c.reportFailure("the disk had %d operations in %s, expected at least %d", count, duration, 3*usualProbeCount)
		}
	})
}
