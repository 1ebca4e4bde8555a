package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// crashOwnerWithUnconfirmedWrite returns the time of the write's acknowledgement. The write is
// still within the loss window at the crash.
func (c *scenario) crashOwnerWithUnconfirmedWrite(downtime time.Duration) time.Duration {
	c.blockRemoteLog()
	write := c.submitWrite(c.connection, 2)
	c.requireSuccess(c.awaitOperation(c.task, write))
	c.task.SleepFor(3 * time.Second)
	c.owner.killProcess()
	c.beginOutage(c.owner, downtime)
	return write.acknowledgeTime
}

// waitForLag returns the first lag above 0 that n reports.
func (c *scenario) waitForLag(n *node) time.Duration {
	c.waitUntilTrue("node "+n.name+" reports a lag", func() bool {
		return n.instance != nil && n.instance.engine.GetMetrics().MaxLag > 0
	})
	return n.instance.engine.GetMetrics().MaxLag
}

func TestLagIncludesTheDowntimeOfARestartedOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		acknowledgeTime := c.crashOwnerWithUnconfirmedWrite(4 * lossWindow)
		lag := c.waitForLag(c.owner)
		var err error
		// The margin covers a slow clock, and the interval at which the owner saves its reply mark.
		if age := c.now - acknowledgeTime; lag < age*3/4 {
			err = fmt.Errorf("lag=%s, expected the write's age of %s", lag, age)
		}
		knownissue.ExpectFailure(t, "The lag omits the downtime of a restarted owner", err)
	})
}

func TestNewOwnerCountsABreachThatEndsInItsFirstSecond(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.crashOwnerWithUnconfirmedWrite(untilEnd)
		lag := c.waitForLag(mirror)
		if lag <= lossWindow || c.hasWholeLog(c.standby) || c.hasWholeLog(c.witness) {
			c.reportFailure("lag=%s, and the scenario needs a write that is in one region for over %s", lag, lossWindow)
		}
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		var err error
		if mirror.instance.engine.GetMetrics().LagBreachCount == 0 {
			err = fmt.Errorf("lagBreachCount=0 after a lag of %s, expected 1", lag)
		}
		knownissue.ExpectFailure(t, "A new owner counts no breach in its first second", err)
	})
}
