package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Scenarios in which the other regions lack a part of a synchronous volume with one remote copy.

// flushAtOwner returns an error unless a new connection's flush succeeds within lossWindow.
func (c *scenario) flushAtOwner() error {
	client := c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, c.group.record.Volumes[0])
	if err := c.awaitConnection(c.task, client); err != nil {
		return err
	}
	return c.awaitOperation(c.task, c.submitRequest(client, nbd.Request{Command: nbd.CommandFlush}))
}

// requireFlushSurvivesRegionLoss unblocks the sessions, and requires a flush while the standby is still absent.
// The home region is then lost as the standby returns, and the failover must need no operator.
func (c *scenario) requireFlushSurvivesRegionLoss() {
	c.blockSessions(nil)
	c.task.SleepFor(10 * time.Second)
	c.requireSuccess(c.flushAtOwner())
	c.endAllFaults()
	c.cutRegionPower(east, untilEnd)
	c.waitUntilTrue("another region owns the volume", func() bool {
		return c.promoteGroup(c.task, c.group, false) == nil || c.group.record.Owner.Region != regionNames[east]
	})
}

func TestFlushWaitsForInheritedWriteWhileStandbyIsSuspended(t *testing.T) {
	runScenarioInMode(t, "sync", 2, untilEnd, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.emptyWitnessAtUnconfirmedFork()
		c.restartCurrentOwner()
		c.requireSuccess(c.checkFlushHasRemoteCopy())
		c.requireFlushSurvivesRegionLoss()
	})
}

func TestFlushWaitsForWriteThatOnlyEmptiedWitnessConfirmed(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.timeOutStandby()
		c.writeBlocks(2)
		c.waitUntilTrue("the write is confirmed", func() bool {
			return c.getListedVolume().GetConfirmedSequence() == uint64(len(c.group.getCurrentEpoch().log))
		})
		c.task.SleepFor(2 * lossWindow) // The owner frees its retained log.
		c.blockBackfills()
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)
		c.requireSuccess(c.checkFlushHasRemoteCopy())
		c.requireFlushSurvivesRegionLoss()
	})
}

// No store is lost, so the absent standby counts although no owner since its failure has heard it.
func TestFlushDoesNotWaitForUnheardStandby(t *testing.T) {
	runScenarioInMode(t, "sync", 2, 10*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.waitUntilMirrorCompleteIs(false)
		c.cutRegionPower(north, untilEnd)
		c.restartCurrentOwner()
		c.drainNode(c.owner)
		c.waitUntilEpoch(3)
		c.task.SleepFor(5 * time.Second)
		c.requireSuccess(c.flushAtOwner())
	})
}

// The restarted owner knows nothing of the standby's ranges, so the witness copies the whole volume.
func TestFlushWaitsForHoleAfterOwnerRestart(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.timeOutStandby()
		c.writeBlocks(2)
		c.task.SleepFor(2 * lossWindow)
		c.blockBackfills()
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)
		c.restartCurrentOwner()
		c.requireSuccess(c.checkFlushHasRemoteCopy())
		c.requireFlushSurvivesRegionLoss()
	})
}

// The standby has not timed out, so the emptied node is the witness again, and copies only the hole.
func TestEmptiedWitnessBackfillsOnlyTheHole(t *testing.T) {
	runScenarioInMode(t, "sync", 2, untilEnd, func(c *scenario) {
		c.callFaultPercent = 0
		c.blockSessions(c.isStandbyDataSession)
		c.writeBlocks(2)
		c.task.SleepFor(2 * lossWindow)
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)
		c.requireSuccess(c.flushAtOwner())
		ranges := c.findFollower(wire.Role_ROLE_WITNESS).instance.getReplica(c.group).Ranges
		if expected := (store.Range{Start: 2, End: 3}); ranges[len(ranges)-1] != expected {
			c.reportFailure("the witness has the ranges %v, expected %v", ranges, expected)
		}
	})
}

// emptyStandby replaces the standby's disk, and blocks its first copy.
func (c *scenario) emptyStandby() {
	c.task.SleepFor(2 * lossWindow)
	c.blockBackfills()
	c.restoreBackup(c.standby, vfs.NewMemory())
	c.task.SleepFor(10 * time.Second)
}

func (c *scenario) requireWaitingFlush() {
	if c.flushAtOwner() == nil {
		c.reportFailure("a synchronous flush succeeded without a remote copy")
	}
}

func TestFlushWaitsForFirstCopyOfEmptiedStandby(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.emptyStandby()
		c.requireProtection("exposed")
		c.requireWaitingFlush()
		c.requireBlockedReason("`epochvol volume update first --mode async` ends the wait")
		c.writeBlocks(2) // Only flushes and FUA writes wait.
		c.requireFlushSurvivesRegionLoss()
	})
}

// The owner cannot distinguish that node from an unreachable one whose disk is intact.
func TestFlushWaitsForStandbyThatIsDownWithoutItsDisk(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.faults.maxDiskLossCount++
		c.loseDisk(c.standby, vfs.NewMemory(), untilEnd)
		c.task.SleepFor(10 * time.Second)
		c.writeBlocks(2)
		var err error
		if c.flushAtOwner() == nil {
			err = errors.New("a synchronous flush succeeded, and no other region holds blocks 0 and 1")
		}
		knownissue.ExpectFailure(t, "A synchronous flush relies on a lost disk until its node returns", err,
			"a synchronous flush succeeded, and no other region holds")
	})
}

func TestUpdateToAsynchronousModeEndsWaitForRemoteCopy(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.emptyStandby()
		waiting := []*operation{
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush}),
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: sectorBytes, IsFUA: true}),
		}
		if c.task.SleepFor(lossWindow); c.connection.pendingCount != len(waiting) {
			c.reportFailure("pendingCount=%d, expected %d", c.connection.pendingCount, len(waiting))
		}
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "async"})
		for _, request := range waiting {
			c.requireSuccess(c.awaitOperation(c.task, request))
		}
		c.waitUntilTrue("no reason is shown", func() bool { return c.getListedVolume().GetBlockedReason() == "" })
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.requireWaitingFlush()
	})
}

func TestDeletionDoesNotAnswerRequestsThatWaitForRemoteCopy(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.emptyStandby()
		waiting := []*operation{
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush}),
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: sectorBytes, IsFUA: true}),
		}
		deletion := &epochvolv1.DeleteVolumesRequest{RequestId: 1, Names: []string{"first"}}
		requireCommand(c, (*coordinator.Coordinator).DeleteVolumes, deletion)
		for _, request := range waiting {
			if c.awaitOperation(c.task, request) == nil {
				c.reportFailure("%s succeeded without a remote copy", request)
			}
		}
	})
}

// The record has dropped the lost store before the upgrade, so nothing in it shows the loss.
func TestFlushWaitsForHoleThatPrecedesTheUpgrade(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.task.SleepFor(5 * time.Second)
		c.emptyStandby()
		c.startUpgradeFrom(3)
		c.rewriteRecord(c.group, func(record *wire.GroupRecord) { record.IsRemotePrefixWhole = false })
		c.waitUntilTrue("the records are converted", func() bool {
			return c.readClusterRecord().FormatVersion == wire.MinLiveFormatVersion
		})
		c.quorum.outdatedControllers = nil
		c.task.SleepFor(15 * time.Second)
		c.requireWaitingFlush()
		c.blockSessions(nil)
		c.waitUntilTrue("the record has the flag", func() bool { return c.group.record.IsRemotePrefixWhole })
		c.requireSuccess(c.flushAtOwner())
	})
}

// The restarted owner never hears the standby, so only the record tells it of the reset.
func TestRecordPrecedesResetOfDivergentStandby(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 3*time.Second, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.eraseData(c.standby)
		c.isolateRegion(north, 8*time.Second)
		c.waitUntilTrue("the standby is reset", func() bool {
			return c.standby.instance.getReplica(c.group).Ranges[0].End == 0
		})
		c.blockBackfills()
		if c.group.record.IsRemotePrefixWhole {
			c.reportFailure("the standby was reset under a record with is_remote_prefix_whole")
		}
		c.task.SleepFor(time.Second)
		c.stopNode(c.standby)
		c.restartCurrentOwner()
		c.requireWaitingFlush()
	})
}

func TestSynchronousGroupIsCopiedFirst(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		const asynchronousGroupCount = 8
		c.mode, c.callFaultPercent = "async", 0
		for _, name := range c.listVolumeNames("async", 50)[:asynchronousGroupCount] {
			c.requireSuccess(c.createVolume(name))
		}
		c.waitUntilRepaired()
		synchronousGroup := c.group
		for _, c.group = range c.groups {
			c.connectToOwner()
			c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
		}
		c.task.SleepFor(2 * lossWindow)
		// Each group then takes 4 s, and all together 36 s.
		c.group, c.backfillRate = synchronousGroup, 2*store.BlockSizeBytes
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.task.SleepFor(15 * time.Second)
		c.requireSuccess(c.flushAtOwner())
	})
}
