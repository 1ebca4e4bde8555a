package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// submitOverwrites submits at once the writes that cover volumes, roundCount times.
func (c *scenario) submitOverwrites(volumes []*wire.VolumeRecord, roundCount int) (writes []*operation) {
	const writeBytes = 4 * store.BlockSizeBytes
	var connections []*connection
	for _, volume := range volumes {
		connections = append(connections, c.requireAnswer(c.openVolume(c.owner, c.group, volume)))
	}
	for range roundCount {
		for _, connection := range connections {
			for offset := uint64(0); offset < maxVolumeBytes; offset += writeBytes {
				request := nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: writeBytes}
				writes = append(writes, c.submitRequest(connection, request))
			}
		}
	}
	return writes
}

// countRefusals waits for each of writes, and permits no other error than ENOSPC.
func (c *scenario) countRefusals(writes ...*operation) (refusedCount int) {
	for _, write := range writes {
		if err := c.awaitOperation(c.task, write); errors.Is(write.request.Err, nbd.ErrNoSpace) {
			refusedCount++
		} else {
			c.requireSuccess(err)
		}
	}
	return refusedCount
}

func (c *scenario) requireFillBelow(n *node, percent capacity.Percent) {
	c.waitUntilTrue("node "+n.name+" has freed the overwritten blocks", func() bool {
		usage := n.instance.store.GetUsage()
		return usage.LiveBytes < percent.GetBytes(usage.UsableBytes)
	})
}

// The overwrites amount to 60% of a node, and the witness has no room for them.
func TestOverwritesSucceedOnFullNodes(t *testing.T) {
	t.Parallel()
	for name, percents := range map[string]struct{ owner, followers capacity.Percent }{
		"owner": {97, 0}, "followers": {0, 97}, "all": {97, 97}, "all beyond their usable space": {100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.faults.allowsFullDisk = true
				volumes := c.useLargeGroup(20)
				c.applyToVolumes(c.group, nbd.CommandWrite, volumes[1:])
				c.task.SleepFor(lossWindow)
				c.fillNodeExactly(c.owner, percents.owner)
				c.fillNodeExactly(c.standby, percents.followers)
				c.fillNodeExactly(c.witness, percents.followers)
				c.task.SleepFor(lossWindow)
				c.requireNoRefusal(c.countRefusals(c.submitOverwrites(volumes[1:], 3)...))
				c.waitUntilTrue("the standby has every write", func() bool { return c.hasWholeLog(c.standby) })
				c.requireFillBelow(c.witness, percents.followers+3)
				if writes := c.submitOverwrites(volumes[:1], 1); c.countRefusals(writes...) < len(writes) {
					c.reportFailure("a write of new blocks succeeded, expected ENOSPC")
				}
			})
		})
	}
}

func TestOverwritesUnderASnapshotObeyTheLimits(t *testing.T) {
	t.Parallel()
	for name, selectNode := range map[string]func(*scenario) *node{
		"owner":   func(c *scenario) *node { return c.owner },
		"standby": func(c *scenario) *node { return c.standby },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.faults.allowsFullDisk = true
				volumes := c.useLargeGroup(20)
				c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
				c.snapshotLargeGroup()
				c.task.SleepFor(lossWindow)
				c.fillNodeExactly(selectNode(c), 97)
				c.task.SleepFor(lossWindow)
				c.countRefusals(c.submitOverwrites(volumes, 1)...)
				c.requireFillBelow(selectNode(c), 100)
			})
		})
	}
}

// The filler represents versions that the overwrites of other owners retain for a moment.
func TestOverwriteWaitsThroughABriefShortage(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeExactly(c.witness, 97)
		c.fillNodeExactly(c.standby, 104)
		c.task.SleepFor(lossWindow)
		write := c.submitWrite(c.connection, 0)
		c.task.SleepFor(time.Second)
		c.standby.instance.store.DeleteReplica(fillerGroup)
		c.requireSuccess(c.awaitOperation(c.task, write))
	})
}

// Each case leaves the witness room for new blocks, but not for the overwrites.
func TestGrowthDoesNotLeaveTheStandbyBehind(t *testing.T) {
	t.Parallel()
	for name, witnessPercent := range map[string]capacity.Percent{"witness with room": 75, "witness in its reserve": 92} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.faults.allowsFullDisk = true
				volumes := c.useLargeGroup(25)
				c.applyToVolumes(c.group, nbd.CommandWrite, volumes[1:])
				c.task.SleepFor(lossWindow)
				c.fillNodeExactly(c.standby, 97)
				c.fillNodeExactly(c.witness, witnessPercent)
				c.task.SleepFor(lossWindow)
				c.countRefusals(c.submitOverwrites(volumes[:1], 1)...)
				c.task.SleepFor(2 * lossWindow)
				c.requireNoRefusal(c.countRefusals(c.submitOverwrites(volumes[1:], 1)...))
			})
		})
	}
}

// Both followers reach their limits after the admission of a new block, which the witness confirms.
func TestStandbyAtItsLimitStoresTheRecordThatItHasMissed(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.blockRemoteLog()
		write := c.submitWrite(c.connection, 2)
		c.fillNodeExactly(c.standby, 97)
		c.fillNodeExactly(c.witness, 97)
		c.blockSessions(nil)
		c.requireSuccess(c.awaitOperation(c.task, write))
		c.task.SleepFor(2 * lossWindow)
		c.writeBlocks(0, 1)
	})
}

// Both followers refuse an admitted write of new blocks. The standby then loses its reserve, so it
// stores that write only after the overwrite's refusal would be due.
func TestOverwriteWaitsForARecordThatTheStandbyHasRefused(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.useLargeGroup(5)
		c.connectToOwner()
		c.writeBlocks(0)
		c.fillNodeExactly(c.standby, 88)
		c.fillNodeExactly(c.witness, 107)
		c.task.SleepFor(lossWindow)
		c.blockRemoteLog()
		// The write exceeds the owner's share of the reserve, and fits in the space for overwrites.
		growth := c.submitRequest(c.connection, nbd.Request{
			Command: nbd.CommandWrite, Offset: store.BlockSizeBytes, Length: uint32(min(c.capacityBytes/128, maxVolumeBytes-store.BlockSizeBytes)),
		})
		c.fillNodeExactly(c.standby, 99)
		c.blockSessions(nil)
		c.task.SleepFor(500 * time.Millisecond)
		overwrite := c.submitWrite(c.connection, 0)
		c.task.SleepFor(500 * time.Millisecond)
		c.fillNodeExactly(c.standby, 100)
		if c.hasWholeLog(c.standby) {
			c.reportFailure("the scenario needs a standby that has refused a record")
		}
		c.requireNoRefusal(c.countRefusals(growth, overwrite))
	})
}

func TestOverwriteOnAFullStandbyIsAcknowledgedBeforeItsConfirmation(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeExactly(c.standby, 97)
		c.fillNodeExactly(c.witness, 97)
		c.task.SleepFor(lossWindow)
		c.blockRemoteLog()
		write := c.submitWrite(c.connection, 0)
		if c.task.SleepFor(500 * time.Millisecond); !write.isAcknowledged {
			c.reportFailure("%s has no acknowledgement, although it fits in both reserves", write)
		}
		c.blockSessions(nil)
		c.requireLossWindowFor(2 * lossWindow)
	})
}
