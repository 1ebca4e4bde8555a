package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The owner's backup has the fork, and the standby's unpinned ranges have lost that state.
func TestForcedPromotionSkipsAStandbyThatHasOverwrittenTheFork(t *testing.T) {
	t.Parallel()
	t.Run("fork in its first range", func(t *testing.T) { runPromotionOfBackup(t, 4) })
	t.Run("fork in its hole", func(t *testing.T) { runPromotionOfBackup(t, 14) })
}

func runPromotionOfBackup(t *testing.T, backupVolumeCount int) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		volumes := c.useLargeGroup(50)
		c.fillNodeUntil(c.standby, 60)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:backupVolumeCount])
		backup := c.owner.disk.Clone()
		expectedFork := uint64(len(c.group.getCurrentEpoch().log))
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[backupVolumeCount:])
		c.task.SleepFor(2 * lossWindow)
		isUnpinned := func() bool { return c.standby.instance.store.HasUnpinnedRanges(c.group.id) }
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && isUnpinned() })
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes[3:len(volumes)-1])
		c.waitUntilTrue("the standby has unpinned its ranges", isUnpinned)
		c.task.SleepFor(2 * lossWindow)

		c.faults.maxDiskLossCount++
		c.loseDisk(c.witness, vfs.NewMemory(), untilEnd)
		c.restoreBackup(c.owner, backup)
		c.blockSessions(nil)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.promoteGroup(c.task, c.group, true) })
		c.task.SleepFor(4 * lossWindow)
		if record := c.group.record; record.Epoch != 2 || record.GetFork() != expectedFork {
			c.reportFailure("the record is %s, expected epoch 2 with the fork %d", describeRecord(record), expectedFork)
		}
		if owner := c.findNode(c.group.record.Owner.Node); !c.hasWholeLog(owner) {
			c.reportFailure("the new owner %s has ranges=%v, expected the fork %d", owner.name, c.getRanges(owner), expectedFork)
		}
	})
}
