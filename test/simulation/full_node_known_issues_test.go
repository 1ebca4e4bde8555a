package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestOverwriteSucceedsWhileBothFollowersAreAtTheirLimit(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeExactly(c.standby, 97)
		c.fillNodeExactly(c.witness, 97)
		c.task.SleepFor(lossWindow)
		knownissue.ExpectFailure(t, "Full followers refuse the overwrites of an owner with space",
			c.awaitOperation(c.task, c.submitWrite(c.connection, 0)))
	})
}

func TestFullStandbyKeepsAStateDuringItsCatchUp(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.unpinStandby()
		standby := c.standby.instance
		first := standby.getReplica(c.group).Ranges[0]
		knownissue.ExpectFailure(t, "A nearly full standby has no state of its own during a catch-up",
			standby.compareRange(c.group.getCurrentEpoch(), first, first.End))
	})
}
