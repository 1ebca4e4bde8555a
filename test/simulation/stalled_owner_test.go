package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Takeovers from an owner whose disk is stalled.

// requireNoLagAfterTakeover requires that mirror becomes the owner, and never reports a lag above lossWindow.
func (c *scenario) requireNoLagAfterTakeover(mirror *node) {
	c.waitUntilTrue("the mirror is the owner", func() bool { return c.isOwnedBy(mirror) })
	for deadline := c.now + lossWindow; c.now < deadline; c.task.SleepFor(10 * time.Millisecond) {
		if lag := mirror.instance.engine.GetMetrics().MaxLag; lag > lossWindow {
			c.reportFailure("lag=%s, expected at most %s", lag, lossWindow)
		}
	}
	c.requireBreachCount(mirror, 0)
}

// delayCommitsFromFirstSeal makes each quorum commit take delay, once the controller has sent a seal.
func (c *scenario) delayCommitsFromFirstSeal(delay time.Duration) {
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
		if isSealCall(request) {
			c.quorum.commitDelay = delay
		}
		return false
	}
}

// The write leaves the region after the last seal, so the record of the new epoch does not show that.
func TestSlowTakeoverCountsNoBreachForAnOfferedTail(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		write := c.writeUnconfirmed(nil)
		c.incrementFor(&c.owner.instance.diskStallCount, untilEnd)
		c.delayCommitsFromFirstSeal(lossWindow)
		c.requireSuccess(c.handOver(true))
		c.quorum.commitDelay, c.network.isCallLost = 0, nil
		if !c.hasLeftRegion(write) || c.now-write.acknowledgeTime <= lossWindow {
			c.reportFailure("the scenario needs a delivered write that is older than %s", lossWindow)
		}
		c.requireNoLagAfterTakeover(mirror)
	})
}

func TestSlowTakeoverCountsABreachForALateTail(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.writeUnconfirmed(nil)
		c.network.areTailOffersLost = true
		c.task.SleepFor(2 * time.Second)
		c.scheduleEvent(lossWindow-2*time.Second, func() { c.network.areTailOffersLost = false })
		c.delayCommitsFromFirstSeal(lossWindow)
		c.requireSuccess(c.handOver(true))
		c.quorum.commitDelay, c.network.isCallLost = 0, nil
		if c.group.epochs[0].storedTailEnd == 0 {
			c.reportFailure("the scenario needs a tail that an offer has delivered")
		}
		c.task.SleepFor(lossWindow)
		c.requireBreachCount(mirror, 1)
	})
}

// The write reaches the mirror and never the owner's disk, so it has no reply.
func TestTakeoverCountsNoBreachForAWriteOnAStalledDisk(t *testing.T) {
	t.Parallel()
	for _, sealDelay := range []time.Duration{0, 7 * time.Second, 10 * time.Second} {
		t.Run(fmt.Sprintf("seals arrive after %s", sealDelay), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				mirror := c.waitUntilMirrorComplete()
				c.blockRemoteLog()
				sealTime := c.now + sealDelay
				c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
					isRecordForOldOwner := to == c.owner && !c.isOwnedBy(to) && request.GetSynchronize().GetAssignment() != nil
					return isSealCall(request) && c.now < sealTime || isRecordForOldOwner
				}
				c.hangOwnerDisk()
				c.requireNoLagAfterTakeover(mirror)
			})
		})
	}
}

// The mirror has the first write with a reply, and the second without one. The second is fetched seconds later.
func TestSlowTakeoverCountsNoBreachForTheAnsweredPartOfATail(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		write := c.writeUnconfirmed(nil)
		c.task.SleepFor(2 * time.Second) // At this lag the owner holds its replies back.
		c.submitWrite(c.connection, 3)
		c.task.SleepFor(500 * time.Millisecond)
		c.delayCommitsFromFirstSeal(lossWindow)
		c.requireSuccess(c.handOver(true))
		c.quorum.commitDelay, c.network.isCallLost = 0, nil
		if !c.hasLeftRegion(write) {
			c.reportFailure("the scenario needs a delivered write")
		}
		c.requireNoLagAfterTakeover(mirror)
	})
}
