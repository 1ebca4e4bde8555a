package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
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

// The witness never hears the standby's progress, but the start of its stream says what is confirmed.
func TestStandbyBelowTheOwnersConfirmedSequenceIsNotPromoted(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 20*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return !c.isOwnerSession(from) })
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.witness }
		c.task.SleepFor(5 * time.Second)
		backup := c.standby.disk.Clone()
		c.writeBlocks(2, 3)
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
		c.restartNode(c.witness)
		c.task.SleepFor(10 * time.Second)
		crashed := c.standby.instance
		c.blockSessions(func(from *endpoint) bool { return from.instance == crashed })
		c.cutRegionPower(east, untilEnd)
		c.restoreBackup(c.standby, backup)
		c.network.isCallLost = nil
		c.requireNoFailover()
	})
}

// A standby that crashes with the owner cannot be told from one that was restored to an earlier moment.
func TestReportClaimsFlushesOnlyIfTheOwnerHasSeenTheRestartedStandby(t *testing.T) {
	t.Parallel()
	for ownerLifetime, isProven := range map[time.Duration]bool{0: false, 10 * time.Second: true} {
		t.Run(fmt.Sprint(ownerLifetime), func(t *testing.T) {
			runScenarioInMode(t, "sync", 1, 3*time.Second, func(c *scenario) {
				c.restartNode(c.standby)
				c.task.SleepFor(ownerLifetime)
				c.cutRegionPower(east, untilEnd)
				c.waitUntilEpoch(2)
				report := c.group.record.FindReport(2)
				if len(report.FlushPreservingVolumeIds) > 0 != isProven || report.SurvivedBeforeUnixNanoseconds > 0 != isProven {
					c.reportFailure("the report is {%v}, expected claims only if isProven=%t", report, isProven)
				}
			})
		})
	}
}
