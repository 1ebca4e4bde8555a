package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestRebuildCompletesAFewGroupsAtATime(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const addedGroupCount, minCompleteCount = 8, 3
		c.mode, c.callFaultPercent = "async", 0
		for _, name := range c.listVolumeNames("async", 50)[:addedGroupCount] {
			c.requireSuccess(c.createVolume(name))
		}
		c.waitUntilRepaired()
		for _, c.group = range c.groups {
			c.connectToOwner()
			c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
		}
		c.task.SleepFor(2 * lossWindow)
		// Each group then takes 4 s, and all together 36 s.
		c.backfillRate = 2 * store.BlockSizeBytes
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.task.SleepFor(24 * time.Second)
		completeCount := 0
		for _, c.group = range c.groups {
			if c.hasWholeLog(c.standby) {
				completeCount++
			}
		}
		if completeCount < minCompleteCount || completeCount == len(c.groups) {
			c.reportFailure("completeCount=%d, expected at least %d, but not all", completeCount, minCompleteCount)
		}
	})
}

// moveStandby drains the standby's node, and returns the bytes that the owner has sent on its bulk
// sessions until the new standby is complete.
func (c *scenario) moveStandby(blocksOldStandby bool) (ownerBytes int) {
	c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
	c.task.SleepFor(2 * lossWindow)
	c.blockSessions(func(from *endpoint) bool {
		if from.isClosed || from.lane != replication.LaneBulk {
			return false
		}
		if from.node == c.owner {
			ownerBytes += len(from.inFlight[0].data)
		}
		return blocksOldStandby && from.node == c.standby
	})
	c.drainNode(c.standby)
	c.waitUntilTrue("another standby is complete", func() bool {
		return slices.ContainsFunc(c.group.record.Followers, func(follower *wire.Follower) bool {
			n := c.findNode(follower.Member.Node)
			return follower.Role == wire.Role_ROLE_STANDBY && n != c.standby && c.hasWholeLog(n)
		})
	})
	c.blockSessions(nil)
	return ownerBytes
}

func TestMovedStandbyReadsFromItsOwnRegion(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		if ownerBytes := c.moveStandby(false); ownerBytes >= store.BlockSizeBytes {
			c.reportFailure("ownerBytes=%d, expected less than one block", ownerBytes)
		}
	})
}

func TestMovedStandbyReadsFromTheOwnerIfTheNearCopyIsSilent(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		if ownerBytes := c.moveStandby(true); ownerBytes < 8*store.BlockSizeBytes {
			c.reportFailure("ownerBytes=%d, expected at least 8 blocks", ownerBytes)
		}
	})
}

// The synchronous group is the largest, so only its waiting flushes give it precedence.
func TestLargeSynchronousGroupIsCopiedFirst(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		const asynchronousGroupCount = 8
		synchronousGroup := c.group
		c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
		c.mode, c.callFaultPercent = "async", 0
		for _, name := range c.listVolumeNames("async", 50)[:asynchronousGroupCount] {
			c.requireSuccess(c.createVolume(name))
		}
		c.waitUntilRepaired()
		for _, c.group = range c.groups {
			if c.group != synchronousGroup {
				c.connectToOwner()
				c.writeBlocks(0, 1, 2, 3, 4, 5)
			}
		}
		c.task.SleepFor(2 * lossWindow)
		// The synchronous group then takes 4 s, and all together 28 s.
		c.group, c.backfillRate = synchronousGroup, 2*store.BlockSizeBytes
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.task.SleepFor(15 * time.Second)
		c.requireSuccess(c.flushAtOwner())
	})
}

// The group with one remote copy is the largest, so only its copy count gives it precedence.
func TestGroupWithTheFewestCopiesIsCopiedFirst(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		const twoCopyGroupCount = 8
		oneCopyGroup := c.group
		c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
		c.callFaultPercent = 0
		for _, name := range c.listVolumeNames("async", 50)[:twoCopyGroupCount] {
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{name}, Region: regionNames[east], StandbyRegion: regionNames[north], RemoteCopies: 2,
			})
			c.connectToOwner()
			c.writeBlocks(0, 1, 2, 3, 4, 5)
		}
		c.waitUntilRepaired()
		c.task.SleepFor(2 * lossWindow)
		// The group with one copy then takes 4 s, and all together 28 s.
		c.group, c.backfillRate = oneCopyGroup, 2*store.BlockSizeBytes
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.task.SleepFor(15 * time.Second)
		if !c.hasWholeLog(c.standby) {
			c.reportFailure("the standby has the ranges %v, expected all", c.standby.instance.getReplica(c.group).Ranges)
		}
	})
}
