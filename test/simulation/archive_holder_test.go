package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (c *scenario) blockArchiveCopies() {
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetCopyArchives() != nil }
}

// itemizeWithoutBackup loses two writes, which only the old owner keeps.
func (c *scenario) itemizeWithoutBackup() {
	c.loseTwoWrites()
	c.endAllFaults()
	c.blockArchiveCopies()
	c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)
	c.requireListedSequences(3, 4)
}

func TestReportIsOpenUntilItsListIsCopied(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.itemizeWithoutBackup()
		if report := c.getFailover("first"); report.State != "open" || report.GetMinLostWriteCount() != 2 {
			c.reportFailure("the report is {%v}, expected an open one with at least 2 lost writes", report)
		}
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.repairCluster()
		c.requireOpenReportWithNote()
		c.requireListedSequences()
	})
}

func TestCompleteReportSurvivesLossOfEachDiskInTurn(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.endAllFaults()
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		for _, n := range []*node{c.owner, c.standby, c.witness, c.owner} {
			c.restoreBackup(n, vfs.NewMemory())
			c.waitUntilRepaired()
			c.task.SleepFor(5 * time.Second) // The lost copy is replaced.
			c.requireListedSequences(3, 4)
		}
	})
}

// moveArchiveByDrain loses two writes, drains the old owner, and returns the archive's new holder.
func (c *scenario) moveArchiveByDrain() *node {
	c.loseTwoWrites()
	c.repairCluster()
	c.drainNode(c.owner)
	c.waitUntilTrue("the archive has moved", func() bool {
		return c.group.record.FindReport(2).ArchiveHolder != nil
	})
	c.waitUntilRepaired()
	return c.findNode(c.group.record.FindReport(2).ArchiveHolder.Node)
}

func TestLossOfMovedArchiveIsRepairedWithoutForcedPromotion(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.restoreBackup(c.moveArchiveByDrain(), vfs.NewMemory())
		c.waitUntilRepaired()
		c.requireListedSequences(3, 4)
	})
}

// A drain moves one copy of the lost writes, and both holders then lose their disks at once.
func TestLossOfArchiveHolderKeepsTheCountAndNamesTheNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		holder := c.moveArchiveByDrain()
		c.blockArchiveCopies()
		c.restoreBackup(holder, vfs.NewMemory())
		c.restoreBackup(c.findNode(c.group.record.FindReport(2).ArchiveBackup.Node), vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)

		request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites, request)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), holder.name) {
			c.reportFailure("ListLostWrites returned %v, expected an error that names %s", err, holder.name)
		}
		if count := c.group.record.FindReport(2).LostWriteCount; count != 2 {
			c.reportFailure("LostWriteCount=%d, expected 2", count)
		}
	})
}

// listLostWritesThroughMirror loses two writes in failRegion, and then the old owner's disk.
func (c *scenario) listLostWritesThroughMirror(failRegion func()) {
	mirror := c.findFollower(wire.Role_ROLE_MIRROR)
	c.blockRemoteLog()
	c.writeBlocks(2, 3)
	c.task.SleepFor(100 * time.Millisecond) // A mirror with a copy commits its tail.
	failRegion()
	c.requireLostWriteCount(1, 2)
	c.restoreBackup(c.owner, vfs.NewMemory())
	c.repairCluster()
	c.waitUntilTrue("the mirror's list has a second copy", func() bool { return c.group.record.FindReport(2).ArchiveBackup != nil })
	c.requireOpenReportWithNote()
	c.requireListedSequences(3, 4)
	c.restoreBackup(mirror, vfs.NewMemory())
	c.waitUntilRepaired()
	c.requireListedSequences(3, 4)
}

func TestLostWritesAreListedWithoutOldOwnersDisk(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.waitForMirrorCopy()
		c.listLostWritesThroughMirror(c.failHomeRegion)
	})
}

func TestLostWritesAreListedFromMemoryOfCutOffMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.waitUntilMirrorCompleteIs(false)
		c.listLostWritesThroughMirror(func() {
			c.isolateRegion(east, untilEnd)
			c.waitUntilEpoch(2)
		})
	})
}

func TestLostWritesAreListedIfOldOwnersDiskIsLostBeforeTheCopy(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.waitForMirrorCopy()
		c.listLostWritesThroughMirror(func() {
			c.failHomeRegion()
			c.endAllFaults()
			c.blockArchiveCopies()
			c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)
		})
	})
}

func TestMirrorFreesItsLostWritesOnceTheReportIsComplete(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.task.SleepFor(100 * time.Millisecond)
		c.failHomeRegion()
		c.endAllFaults()
		for _, expectedCount := range []int{1, 0} {
			c.waitUntilTrue("the mirror has the expected archives", func() bool {
				return mirror.instance != nil && len(mirror.instance.getReplica(c.group).Archives) == expectedCount
			})
		}
		c.requireListedSequences(3, 4)
	})
}

func TestDeadNodesCopyOfLostWritesIsReplaced(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		c.loseTwoWrites()
		c.endAllFaults()
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		c.waitUntilRepaired()
		backup := c.findNode(c.group.record.FindReport(2).ArchiveBackup.Node)
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay + 30*time.Second)
		c.restoreBackup(backup, vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)
		c.requireListedSequences(3, 4)
	})
}

// The mirror has the writes only in its memory when the region loses power.
func TestLostWritesAreListedWithoutAnyCopy(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.task.SleepFor(5 * time.Second)
		c.loseTwoWrites()
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.repairCluster()
		request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2}
		response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites, request)
		c.requireSuccess(err)
		if count := len(response.LostWrites); count != 2 {
			err = fmt.Errorf("the report lists %d writes, expected 2", count)
		}
		knownissue.ExpectFailure(t, "Lost writes are not listed if every copy of them is destroyed", err,
			"the report lists 0 writes, expected 2")
	})
}

func TestDrainOfOldMirrorWaitsWhileOldOwnerIsDown(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.task.SleepFor(100 * time.Millisecond) // A mirror with a copy commits its tail.
		c.failHomeRegion()
		c.endAllFaults()
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.drainNode(mirror)
		c.drainNode(c.owner)
		c.task.SleepFor(3 * c.timeouts.NodeTimeout)
		if status := c.fetchNodeStatus(mirror); status.LostWriteListCount != 1 || !strings.Contains(status.BlockedReason, c.owner.name) {
			c.reportFailure("the mirror's status is {%v}, expected a list that waits for %s", status, c.owner.name)
		}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RemoveNode, &epochvolv1.RemoveNodeRequest{Name: mirror.name})
		c.requireCode(err, connect.CodeUnavailable)
		c.requireSuccess(c.removeOldOwner(true))
		c.drainAndRemoveNode(mirror)
		c.requireListedSequences(3, 4)
		for _, n := range []*node{c.owner, mirror} {
			c.restoreBackup(n, vfs.NewMemory())
			c.addRemovedNode(c.task, n)
		}
	})
}

func TestMirrorsListReplacesShorterListOfRestoredOwner(t *testing.T) {
	t.Parallel()
	blocks := []uint64{2, 3}
	for _, mirrorDelay := range []time.Duration{0, 20 * time.Second, 100 * time.Second} {
		for backupWriteCount := range blocks {
			t.Run(fmt.Sprintf("mirror after %s, %d writes in the backup", mirrorDelay, backupWriteCount), func(t *testing.T) {
				runScenario(t, 2, 3*time.Second, func(c *scenario) {
					mirror := c.waitForMirrorCopy()
					c.isolateRegion(east, untilEnd)
					c.writeBlocks(blocks[:backupWriteCount]...)
					backup := c.owner.disk.Clone()
					c.writeBlocks(blocks[backupWriteCount:]...)
					c.task.SleepFor(time.Second)
					c.failHomeRegion()
					c.requireLostWriteCount(1, 2)
					c.restoreBackup(c.owner, backup)
					for _, n := range c.nodes[c.nodesPerRegion:] {
						c.restartNode(n) // Otherwise the partition's end would deliver the old owner's last messages.
					}
					c.endAllFaults()
					if mirrorDelay > c.timeouts.NodeTimeout {
						c.faults.hiddenLostWriteCount = len(blocks) - backupWriteCount
					}
					mirror.cutPower()
					c.beginOutage(mirror, mirrorDelay)
					for endTime := c.now + mirrorDelay; c.now < endTime; c.task.SleepFor(5 * time.Second) {
						if report := c.fetchReport(2); report.State != "open" {
							c.reportFailure("the report is {%v} while the mirror is absent, expected an open one", report)
						}
					}
					c.waitUntilTrue("two nodes have the mirror's list", func() bool {
						report := c.group.record.FindReport(2)
						return report.LostWriteCount == 2 && report.ArchiveBackup != nil
					})
					c.waitUntilRepaired()
					c.requireOpenReportWithNote()
					c.restoreBackup(mirror, vfs.NewMemory())
					c.waitUntilRepaired()
					c.requireListedSequences(3, 4)
				})
			})
		}
	}
}
