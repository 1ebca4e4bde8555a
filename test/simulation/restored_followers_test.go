package simulation

import (
	"fmt"
	"testing"
	"time"
)

// requireNoFailover requires that the group waits for its lost region, and loses nothing once that returns.
func (c *scenario) requireNoFailover() {
	c.requireEpochAfter(2*time.Minute, 1)
	c.endAllFaults()
	c.waitUntilRepaired()
	c.requireLostWriteCount(1, 0)
}

// Only the witness's disk shows the restore. With a delay, the standby has registered before the witness answers.
func TestRestoredStandbyIsRecognizedByRestartedWitness(t *testing.T) {
	t.Parallel()
	for _, witnessDelay := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint(witnessDelay), func(t *testing.T) {
			runScenarioInMode(t, "sync", 1, 3*time.Second, func(c *scenario) {
				backup := c.writeAfterBackup(c.standby)
				c.task.SleepFor(leaseRoundTime)
				c.cutRegionPower(east, untilEnd)
				c.restoreBackup(c.standby, backup)
				c.witness.cutPower()
				c.beginOutage(c.witness, witnessDelay)
				c.resumeQuorum()
				c.requireNoFailover()
			})
		})
	}
}
