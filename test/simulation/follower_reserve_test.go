package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
)

// Scenarios in which the witness fails while it takes the log for a standby that is at its limit.

// fillStandbyAndStopItsStream leaves the witness as the only follower that receives the log.
func (c *scenario) fillStandbyAndStopItsStream(percent uint64) {
	c.fillNodeUntil(c.standby, percent)
	c.connectToOwner()
	c.writeBlocks(2) // The standby would store an overwrite.
	c.task.SleepFor(500 * time.Millisecond)
	if c.hasWholeLog(c.standby) {
		c.reportFailure("the scenario needs a standby that has refused a write")
	}
}

// writeAfterWitnessFailure submits a write before the owner can detect the failure.
func (c *scenario) writeAfterWitnessFailure() *operation {
	c.cutRegionPower(west, untilEnd)
	write := c.submitWrite(c.connection, 1)
	c.requireLossWindowFor(2 * lossWindow)
	return write
}

func TestWriteWaitsForConfirmationWhileAFollowerHasNoReserve(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.fillStandbyAndStopItsStream(100)
		write := c.writeAfterWitnessFailure()
		c.endAllFaults()
		c.requireSuccess(c.awaitOperation(c.task, write))
	})
}

// The margin of a full store also keeps the loss window for one block, so this checks the reply itself.
func TestReplyFollowsConfirmationWhileAFollowerHasNoReserve(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.fillStandbyAndStopItsStream(100)
		c.cutRegionPower(west, 2*lossWindow)
		c.writeBlocks(1)
		if e := c.group.getCurrentEpoch(); e.confirmed < e.acknowledged {
			c.reportFailure("acknowledged=%d exceeds confirmed=%d", e.acknowledged, e.confirmed)
		}
	})
}

// The owner still retains more confirmed log than the standby's store can hold.
func TestConfirmedLogDoesNotUseTheReserveOfAStandby(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(10)
		c.fillNodeExactly(c.standby, 97) // That is its limit. A gradual filler can overshoot, and take the whole reserve.
		c.fillStandbyAndStopItsStream(95)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		if write := c.writeAfterWitnessFailure(); !write.isAcknowledged {
			c.reportFailure("%s was not acknowledged, although it fits in the reserve", write)
		}
	})
}

// Both followers fill up after the owner has acknowledged the write.
func TestStandbyStoresTheWriteThatAFullWitnessRefuses(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		c.writeBlocks(2)
		c.fillNodeExactly(c.standby, 97)
		c.fillNodeUntil(c.witness, 100)
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		if !c.hasWholeLog(c.standby) {
			c.reportFailure("the standby lacks the write after %s", lossWindow)
		}
		c.endAllFaults()
		c.task.SleepFor(lossWindow) // The followers free the fillers, and report that.
	})
}

// Other data takes the follower's whole reserve after the owner has acknowledged the write.
func TestFullFollowerStoresAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, failedRegion := range map[string]int{"standby": west, "witness": north} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				follower := map[int]*node{west: c.standby, north: c.witness}[failedRegion]
				c.blockRemoteLog()
				c.writeBlocks(2)
				c.fillNodeUntil(follower, 100)
				c.cutRegionPower(failedRegion, untilEnd)
				c.blockSessions(nil)
				c.task.SleepFor(lossWindow)
				if e := c.group.getCurrentEpoch(); e.confirmed < e.acknowledged {
					c.reportFailure("node %s lacks the write after %s", follower.name, lossWindow)
				}
				c.endAllFaults()
				c.task.SleepFor(lossWindow) // The follower frees the filler, and reports that.
			})
		})
	}
}
