package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// The witness's link alone could carry the tail in time, as it does if the standby's is cut.
func TestLossWindowHoldsThroughACrashBesideAnAlmostDeadStandbyLink(t *testing.T) {
	var worstLag time.Duration
	runScenario(t, 2, time.Minute, func(c *scenario) {
		const bytesPerSecond, witnessRateDivisor = 12_000_000, 11
		connections := c.prepareMirroredLinks(bytesPerSecond, 1)
		c.startClosedLoop(connections[0], 64, 3*time.Second)
		c.task.SleepFor(2 * time.Second)
		c.markRegionImpaired(east, 3*lossWindow) // This test reports the lag itself.
		c.incrementFor(&c.network.slowCounts[east][c.standby.region], 2*lossWindow)
		c.network.wanBytesPerSecond /= witnessRateDivisor
		c.rescheduleQueuedPackets()
		c.task.SleepFor(100 * time.Millisecond)
		c.crashOwner(untilEnd)
		worstLag = max(worstLag, c.measureWorstLag(connections, 2*lossWindow))
		c.network.wanBytesPerSecond = 0
	})
	var err error
	if worstLag > lossWindow {
		err = fmt.Errorf("a write was in one region for %s, expected at most %s", worstLag, lossWindow)
	}
	knownissue.ExpectFailure(t, "A write can exceed the loss window if its owner crashes beside an almost dead link", err,
		`a write was in one region for [5-9]\.`)
}
