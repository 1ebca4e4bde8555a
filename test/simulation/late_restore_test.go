package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// checkLossReported requires that epoch 2 has a report of a loss, and that the export name has changed.
func (c *scenario) checkLossReported() error {
	if record := c.group.record; !record.FindReport(2).GetIsLossPossible() || record.Volumes[0].Generation != 2 {
		return fmt.Errorf("an acknowledged write is lost, and the record is %s", describeRecord(record))
	}
	return nil
}

// Only the mirror has heard the owner's last position, and it returns after the restart has stopped waiting.
func TestRestoreIsReportedWhenItsEvidenceReturnsLate(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.selectNewVolume(8, 2)
		c.faults.hasHiddenOwnerRestore = true
		c.crashRegionAndRestoreOwner(c.timeouts.NodeTimeout+30*time.Second, 0)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
		c.restartNode(c.owner)
		c.electLeader(0)
		c.waitUntil(c.task, recoveryTimeout, c.checkLossReported)
	})
}

// Only the owner's last messages have its last position, and no later one causes that to be saved.
func TestLastHeardPositionSurvivesTheObserversRestart(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.writeBlocks(2, 2, 2)
		heardPosition := uint64(c.owner.instance.store.GetPosition()) + 1
		c.writeBlocks(2)
		c.waitUntilTrue("the standby has the last write", func() bool { return c.hasWholeLog(c.standby) })
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.task.SleepFor(time.Second)
		c.standby.cutPower()
		c.beginOutage(c.standby, 0)
		c.task.SleepFor(5 * time.Second)
		positions := c.standby.instance.getIdentity().OwnerPositions
		if !slices.ContainsFunc(positions, func(saved *wire.OwnerPosition) bool {
			return saved.Node == c.owner.name && saved.Incarnation == 1 && saved.Position >= heardPosition
		}) {
			c.reportFailure("the standby has saved %v, expected position %d of %s", positions, heardPosition, c.owner.name)
		}
	})
}

// The owner has no mirror and is cut off, so its disk is the only one that has changed since the backup.
func TestRestoreThatNoOtherNodeHasSeenIsReported(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.hasHiddenOwnerRestore = true
		c.isolateRegion(east, 2*time.Second)
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		c.restartNode(c.standby) // The end of the partition would deliver the owner's last messages.
		c.restartNode(c.witness)
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
		c.waitUntilRepaired()
		knownissue.ExpectFailure(t, "A restored disk snapshot goes unnoticed if no other node has seen a later state", c.checkLossReported(),
			"an acknowledged write is lost")
	})
}
