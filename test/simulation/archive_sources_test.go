package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// loseVictimThatOnlyMirrorHasIntact leaves the home region failed, and returns its mirror.
func (c *scenario) loseVictimThatOnlyMirrorHasIntact() *node {
	mirror := c.waitForMirrorCopy()
	c.blockRemoteLog()
	data := c.writeVictim()
	c.task.SleepFor(100 * time.Millisecond) // A mirror with a copy commits its tail.
	c.failHomeRegion()
	c.restartWithCorruptData(c.owner, data)
	return mirror
}

func TestMirrorRepairsItsCopyFromItsOwnLostWrites(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.loseVictimThatOnlyMirrorHasIntact()
		c.endAllFaults()
		c.blockArchiveCopies()
		c.drainNode(c.owner)
		c.waitUntilTrue("the old mirror is the standby", func() bool {
			return c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode() == mirror.name
		})
		c.task.SleepFor(5 * time.Second)
		c.network.isCallLost = nil
		c.waitUntilTrue("the old owner's copy is replaced", func() bool { return !slices.Contains(c.listArchiveHolders(), c.owner) })
		if !slices.Contains(c.listArchiveHolders(), mirror) {
			c.reportFailure("the old mirror %s is no holder", mirror.name)
		}
		c.requireIntactLostWrites()
	})
}

func TestMirrorRepairsLostWriteAfterRebuildDelay(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		mirror := c.loseVictimThatOnlyMirrorHasIntact()
		c.endAllFaults()
		mirror.cutPower()
		c.beginOutage(mirror, untilEnd)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
		c.waitUntilTrue("the list has a second copy", func() bool {
			report := c.group.record.FindReport(2)
			return report.IsComplete && report.ArchiveBackup != nil && !report.IsBackupPending
		})
		c.task.SleepFor(5 * time.Second)
		// The old owner has restarted, and only the mirror can tell whether its disk was restored.
		if state := c.getFailover("first").State; state != "open" {
			c.reportFailure("the report is %s while the mirror is absent, expected open", state)
		}
		c.repairCluster()
		c.waitUntilTrue("the mirror has freed its lost writes", func() bool { return len(mirror.instance.getReplica(c.group).Archives) == 0 })
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.waitUntilRepaired()
		c.requireIntactLostWrites()
	})
}

func TestListingCombinesIntactWritesOfBothHolders(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		first := c.submitWrite(c.connection, 0)
		c.requireSuccess(c.awaitOperation(c.task, first))
		second := c.completeReportOfVictim()
		c.scrubRate = 1 // The scrub must not repair the blocks first.
		for index, data := range [][]byte{first.request.Data, second} {
			c.restartWithCorruptData(c.listArchiveHolders()[index], data)
			c.task.SleepFor(time.Second)
			c.waitUntilRepaired()
		}
		response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites,
			&epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2, IncludeData: true})
		c.requireSuccess(err)
		c.requireListedSequences(3, 4, 5)
		for _, write := range response.LostWrites {
			if write.Kind != "write" {
				c.reportFailure("the write with sequence %d has the kind %s, expected write", write.Sequence, write.Kind)
			}
		}
	})
}

func TestMirrorsShorterListKeepsTheOldOwnersCount(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.task.SleepFor(100 * time.Millisecond) // The mirror commits only the first write.
		mirror.cutPower()
		c.submitWrite(c.connection, 3)
		c.task.SleepFor(100 * time.Millisecond)
		c.failHomeRegion()
		c.endAllFaults()
		c.blockArchiveCopies()
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)
		c.requireListedSequences(3, 4)
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.repairCluster()
		c.waitUntilTrue("the mirror's list has a second copy", func() bool { return c.group.record.FindReport(2).ArchiveBackup != nil })
		c.requireListedSequences(3)
		if count := c.getFailover("first").GetMinLostWriteCount(); count != 2 {
			c.reportFailure("min_lost_write_count=%d, expected 2", count)
		}
	})
}

func TestReplacedHolderFreesItsCopy(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.completeReportOfVictim()
		c.waitUntilRepaired()
		backup := c.listArchiveHolders()[1]
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		c.cluster.Timeouts.RegionTimeout = time.Hour
		backup.killProcess()
		c.beginOutage(backup, untilEnd)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
		c.waitUntilTrue("the copy is replaced", func() bool { return !slices.Contains(c.listArchiveHolders(), backup) })
		c.repairCluster()
		c.waitUntilTrue("the replaced copy is freed", func() bool { return len(backup.instance.getReplica(c.group).ArchiveCopies) == 0 })
	})
}

func TestReplacedHolderRestoresListThatBothHoldersLost(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		c.completeReportOfVictim()
		c.waitUntilRepaired()
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay + 30*time.Second)
		c.blockArchiveCopies()
		for _, holder := range c.listArchiveHolders() {
			c.restoreBackup(holder, vfs.NewMemory())
			c.task.SleepFor(time.Minute)
		}
		c.repairCluster()
		c.task.SleepFor(5 * time.Second)
		c.requireListedSequences(3, 4)
	})
}
