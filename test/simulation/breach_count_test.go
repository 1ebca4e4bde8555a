package simulation

import (
	"testing"
	"time"
)

// The write is confirmed within a second of the partition's end.
func TestBreachBehindAPartitionIsCountedAndSurvivesARestart(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(c.isOwnerSession)
		c.writeBlocks(2)
		c.task.SleepFor(lossWindow + time.Second)
		c.blockSessions(nil)
		c.waitUntilBreachIsListed()
		c.task.SleepFor(2 * time.Second)
		c.restartNode(c.owner)
		c.task.SleepFor(lossWindow)
		c.waitUntilBreachIsListed()
	})
}

// The standby keeps confirming earlier writes, so it is responsive and complete.
func TestVolumeIsNotProtectedDuringABreach(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(minPairBytesPerSecond / 3)
		writing := c.connectToVolumes(1)[0]
		for range 32 {
			c.startWriter(writing, time.Millisecond, time.Millisecond)
		}
		getLag := func() time.Duration { return c.owner.instance.engine.GetMetrics().MaxLag }
		c.waitUntilTrue("the lag exceeds the loss window", func() bool { return getLag() > lossWindow })
		c.requireProtection("degraded")
	})
}

func TestReportStatesThatTheLossWindowMayBeExceeded(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.selectNewGroup("", "busy")
		c.blockRemoteLog()
		c.writeBlocks(0)
		c.task.SleepFor(lossWindow + time.Second)
		c.failHomeRegion()
		for name, isExpected := range map[string]bool{"first": false, "busy": true} {
			if report := c.getFailover(name); report.MayExceedLossWindow == nil || *report.MayExceedLossWindow != isExpected {
				c.reportFailure("the report is %v, expected may_exceed_loss_window=%t", report, isExpected)
			}
		}
	})
}
