package simulation

import (
	"testing"
	"time"
)

// loseVolatileSeal replaces the isolated owner, and restarts the standby without its seal.
// The returned function connects the old owner to the standby.
func (c *scenario) loseVolatileSeal() (connectStandby func()) {
	connectStandby = c.isolateOwnerBesideStalledStandby()
	c.waitUntilEpoch(c.group.record.Epoch + 1)
	c.requirePath("seal answered from memory")
	c.standby.cutPower()
	c.beginOutage(c.standby, 0)
	return connectStandby
}

// The standby's new record has no volatile_seal_incarnation.
func TestOldOwnerTakesNoLeaseFromAFollowerThatWasAddedAgain(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.loseVolatileSeal()
		c.drainAndRemoveNode(c.standby)
		c.addRemovedNode(c.task, c.standby)
		c.restartNode(c.standby)
		connectStandby()
		c.requireNoReadReply()
	})
}
