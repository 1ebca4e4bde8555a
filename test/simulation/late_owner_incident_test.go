package simulation

import (
	"testing"
	"time"
)

func TestIncidentCountsVolumeThatWaitsForLateNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.stopNode(c.witness)
		c.cutRegionPower(east, untilEnd)
		c.task.SleepFor(20 * time.Second)
		c.endAllFaults()
		c.stopNode(c.witness)
		c.stopNode(c.owner)
		c.task.SleepFor(c.timeouts.NodeTimeout + 20*time.Second)
		if c.group.record.Owner.Node != c.owner.name {
			c.reportFailure("the scenario needs a blocked failover: %s", describeRecord(c.group.record))
		}
		var waitingCount uint32
		for _, incident := range c.listIncidents() {
			waitingCount += incident.WaitingVolumeCount
		}
		if waitingCount != 1 {
			c.reportFailure("the incidents are %v, expected 1 waiting volume", c.listIncidents())
		}
	})
}
