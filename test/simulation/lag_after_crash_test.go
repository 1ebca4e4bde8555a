package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/replication"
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

func (c *scenario) requireBreachCount(n *node, expected uint64) {
	if count := n.instance.engine.GetMetrics().LagBreachCount; count != expected {
		c.reportFailure("node %s has lagBreachCount=%d, expected %d", n.name, count, expected)
	}
}

// requireLagSince accepts the error of the clocks' rates and of the calls that compare the clocks.
func (c *scenario) requireLagSince(acknowledgeTime time.Duration) {
	lag := c.waitForLag(c.owner)
	if age := c.now - acknowledgeTime; lag < age*3/4 || lag > age*5/4 {
		c.reportFailure("lag=%s, expected the write's age of %s", lag, age)
	}
}

// Each process of the simulation has another offset of its wall clock.
func TestLagIncludesTheDowntimeOfARestartedOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requireLagSince(c.crashOwnerWithUnconfirmedWrite(4 * lossWindow))
	})
}

func TestLagIncludesTheDowntimeWithoutAReplyMark(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2)
		acknowledgeTime := c.now
		c.owner.killProcess()
		c.beginOutage(c.owner, 4*lossWindow)
		c.requireLagSince(acknowledgeTime)
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		c.requireBreachCount(c.owner, 1)
	})
}

// The standby has the write in time, and only its confirmation is lost.
func TestRestartedOwnerCountsNoBreachForADeliveredWrite(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneLog && from.instance != c.owner.instance
		})
		c.writeBlocks(2)
		c.task.SleepFor(500 * time.Millisecond)
		if !c.hasWholeLog(c.standby) || c.owner.instance.engine.GetMetrics().MaxLag == 0 {
			c.reportFailure("the scenario needs a write that is delivered and not confirmed")
		}
		c.owner.killProcess()
		c.blockSessions(nil)
		c.beginOutage(c.owner, 4*lossWindow)
		c.waitUntilEpoch(2)
		c.task.SleepFor(lossWindow)
		c.requireBreachCount(c.owner, 0)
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
		c.requireBreachCount(mirror, 1)
	})
}

func TestStandbyCountsABreachThatItsFetchHasEnded(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.cluster.Timeouts.NodeTimeout = 2 * lossWindow
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateVolume,
			&epochvolv1.UpdateVolumeRequest{Name: "first", LocalCopies: 1})
		c.requireSuccess(err)
		c.task.SleepFor(lossWindow)
		c.crashOwnerWithUnconfirmedWrite(untilEnd)
		c.waitUntilPromoted()
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		c.requireBreachCount(c.standby, 1)
	})
}

// The owner's disk has a write that its mirror never received.
func TestRestartedOwnerCountsNoBreachForAWriteThatItsMirrorLacks(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateVolume,
			&epochvolv1.UpdateVolumeRequest{Name: "first", LocalCopies: 1})
		c.requireSuccess(err)
		c.task.SleepFor(lossWindow)
		c.blockSessions(c.isOwnerSession)
		write := c.submitWrite(c.connection, 2)
		c.task.SleepFor(200 * time.Millisecond)
		if write.sequence == 0 || write.isAcknowledged {
			c.reportFailure("sequence=%d isAcknowledged=%t, and the scenario needs a stored write without a reply", write.sequence, write.isAcknowledged)
		}
		c.crashOwner(2 * lossWindow)
		c.waitUntilEpoch(2)
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		if c.group.record.Owner.Node != c.owner.name {
			c.reportFailure("the owner is %s, and the scenario needs the restart of %s", c.group.record.Owner.Node, c.owner.name)
		}
		c.requireBreachCount(c.owner, 0)
	})
}

func TestShutdownCountsNoBreachForAnUnansweredWrite(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(c.isOwnerSession)
		c.task.SleepFor(2 * time.Second) // The lease still holds, and no follower is reachable.
		write := c.submitWrite(c.connection, 2)
		c.waitUntilTrue("the write has a sequence", func() bool { return write.sequence != 0 })
		hasShutDown := false
		c.owner.instance.PostCallback(func() { c.owner.instance.engine.ShutDownEngine(func() { hasShutDown = true }) })
		c.waitUntilTrue("the owner has shut down", func() bool { return hasShutDown })
		if write.isAcknowledged {
			c.reportFailure("the scenario needs an unanswered write")
		}
		c.owner.killProcess()
		c.blockSessions(nil)
		c.beginOutage(c.owner, 2*lossWindow)
		c.task.SleepFor(4 * lossWindow)
		c.requireBreachCount(c.owner, 0)
	})
}
