package simulation

import (
	"testing"
	"time"
)

// The probe waits behind a deep queue of reads, which keep completing.
func TestDiskThatCompletesReadsIsNotHung(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		owner := c.owner.instance
		c.startReads()
		owner.probeDelay = 30 * time.Second
		c.task.SleepFor(5 * time.Second)
		owner.probeDelay = 0
		c.requireEpochAfter(40*time.Second, 1)
	})
}
