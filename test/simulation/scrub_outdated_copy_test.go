package simulation

import (
	"testing"
	"time"
)

// The former mirror keeps its copy after a switchover. No replica has a good copy of its corrupt version in either case.
func TestScrubCountsOnlyVersionsThatTheOwnerRetains(t *testing.T) {
	t.Parallel()
	for name, isOverwritten := range map[string]bool{"overwritten": true, "current": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.callFaultPercent = 0
				mirror := c.waitUntilMirrorComplete()
				data := c.writeVictim()
				c.switchOverToRegion(north)
				c.waitUntilRepaired()
				c.connectToOwner()
				if isOverwritten {
					c.writeVictim()
				}
				c.task.SleepFor(30 * time.Second)
				c.scrubRate = 1 << 20
				for _, name := range c.group.record.ListNodes() {
					if n := c.findNode(name); n == mirror || !isOverwritten {
						c.restartWithCorruptData(n, data)
					}
				}
				c.task.SleepFor(150 * time.Second) // More than two scrub periods.
				m := mirror.instance.engine.GetMetrics().Metrics
				if m.CorruptBlockCount == 0 || m.RepairedBlockCount > 0 || (m.UnrepairedBlockCount == 0) != isOverwritten {
					c.reportFailure("the counters are %+v, expected a corrupt block that is unrepaired only if it is current", m)
				}
				c.connectToOwner()
				c.writeVictim()
			})
		})
	}
}
