package simulation

import (
	"testing"
	"time"
)

func TestRegionDoesNotFailWhileItsOnlyNodeReceivesItsRecords(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 30*time.Second
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		if owner := c.group.record.Owner.Node; owner != c.owner.name {
			c.reportFailure("the owner is %s, expected %s", owner, c.owner.name)
		}
		c.network.assignmentTime = 0
	})
}

func TestRegionFailsInTimeIfItsNodeNeverHasAllItsRecords(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, promisedRecoveryTime
		c.owner.killProcess()
		c.beginOutage(c.owner, 0)
		c.requireOwnerRegionAfter(promisedRecoveryTime*3/4, north)
		c.network.assignmentTime = 0
	})
}
