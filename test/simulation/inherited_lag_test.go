package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

func TestLagFollowsTheWritesToTheMirror(t *testing.T) {
	t.Parallel()
	handOver := func(c *scenario) { c.terminateNode(c.owner, untilEnd) }
	crash := func(c *scenario) { c.owner.killProcess(); c.beginOutage(c.owner, untilEnd) }
	for name, test := range map[string]struct {
		endOwner      func(*scenario)
		expectedCount uint64
	}{
		"handover":                 {handOver, 1},
		"handover, unacknowledged": {handOver, 0},
		"crash":                    {crash, 1},
		"crash, unacknowledged":    {func(c *scenario) { c.task.SleepFor(300 * time.Millisecond); crash(c) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioInMode(t, "sync", 2, time.Minute, func(c *scenario) {
				mirror, isAcknowledged := c.waitUntilMirrorComplete(), test.expectedCount > 0
				c.blockRemoteLog()
				c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: store.BlockSizeBytes, IsFUA: !isAcknowledged})
				c.task.SleepFor(100 * time.Millisecond)
				test.endOwner(c)
				c.waitUntilTrue("the mirror is the owner", func() bool { return c.group.record.Owner.Node == mirror.name })
				c.task.SleepFor(lossWindow + time.Second)
				metrics := mirror.instance.engine.GetMetrics()
				if metrics.LagBreachCount != test.expectedCount || metrics.MaxLag > lossWindow != isAcknowledged {
					c.reportFailure("lagBreachCount=%d lag=%s, expected %d", metrics.LagBreachCount, metrics.MaxLag, test.expectedCount)
				}
			})
		})
	}
}
