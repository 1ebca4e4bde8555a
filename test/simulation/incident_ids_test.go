package simulation

import (
	"testing"
	"time"
)

// The new owner's region is already unreachable when the rebuilt quorum starts to plan.
func TestFailoverAfterRebuildGetsItsOwnIncident(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.failHomeRegion()
		c.repairCluster()
		c.task.SleepFor(20 * time.Second)
		c.loseQuorum()
		c.blockSessions(func(from *endpoint) bool { return from.node.region == north || from.remote.node.region == north })
		c.task.SleepFor(10 * time.Second)
		c.rebuildQuorum(c.task)
		c.waitUntilTrue("the volume has left north", func() bool { return c.group.record.Owner.Region != regionNames[north] })
		if incidents := c.listIncidents(); len(incidents) != 2 || incidents[0].Region != regionNames[east] {
			c.reportFailure("the incidents are %v, expected those of east and north", incidents)
		}
	})
}
