package simulation

import (
	"testing"
	"time"
)

// A clone's client compares that bound with the start of its command.
func TestReportBoundsTheTimeOfItsCommit(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		const commitDelay = time.Second
		c.callFaultPercent, c.quorum.commitDelay = 0, commitDelay
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.quorum.commitDelay = 0
		c.task.SleepFor(commitDelay / 2)
		report := c.fetchReport(2)
		delay := report.CommittedBeforeTime.AsTime().Sub(report.FetchedTime.AsTime())
		if delay < commitDelay*9/10 || delay > 2*commitDelay {
			c.reportFailure("committed_before_time follows fetched_time by %s, with commitDelay=%s", delay, commitDelay)
		}
		c.electLeader(0)
		c.task.SleepFor(10 * time.Second)
		if bound := c.fetchReport(2).CommittedBeforeTime; bound == nil {
			c.reportFailure("the report has no committed_before_time after an election")
		}
	})
}
