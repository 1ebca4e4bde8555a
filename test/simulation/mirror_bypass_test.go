package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// The standby needs 20 s for the tail, and the mirror's disk resumes after 6 s.
func TestResumedMirrorEndsASlowBypass(t *testing.T) {
	const stallTime, tailBytes = 6 * time.Second, 128 << 10
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.selectLargeVolume(0)
		mirror := c.waitUntilMirrorComplete()
		c.writeOnlyWithinRegion()
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: tailBytes})))
		c.network.wanBytesPerSecond = tailBytes / 20
		c.stopNode(c.owner)
		c.incrementFor(&mirror.instance.diskStallCount, stallTime)
		c.task.SleepFor(stallTime)
		startTime := c.now
		c.waitUntilTrue("the group has a new owner", func() bool { return !c.isOwnedBy(c.owner) })
		if duration := c.now - startTime; duration > promisedTakeoverTime || !c.isOwnedBy(mirror) {
			c.reportFailure("node %s took over %s after the stall, expected the mirror within %s", c.group.record.Owner.Node, duration, promisedTakeoverTime)
		}
		c.network.wanBytesPerSecond = 0
		c.requireSuccess(c.checkWritableWithin(promisedRecoveryTime))
		c.requireSameGeneration()
	})
}
