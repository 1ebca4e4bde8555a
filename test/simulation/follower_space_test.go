package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

// The overwrites add no data on the owner. They do on a witness, which lacks the old versions.
func TestOverwritesThatFillAFollowerAreRefusedFirst(t *testing.T) {
	t.Parallel()
	for name, prepareFollowers := range map[string]func(*scenario, *groupModel){
		"witness": func(c *scenario, filler *groupModel) {
			c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
			c.exceedHardLimit(c.standby) // At its limit, it would store the overwrites.
			c.fillNodeExactly(c.witness, 70)
		},
		"new data on a witness": func(c *scenario, _ *groupModel) {
			c.fillNodeExactly(c.standby, 97)
			c.fillNodeExactly(c.witness, 70)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				filler := c.createFillerGroup()
				prepareFollowers(c, filler)
				c.writeUntilRefused(filler)
				for block := range uint64(8) {
					c.writeBlocks(block)
					c.task.SleepFor(time.Second)
				}
			})
		})
	}
}

// fillFollowersAfterAdmission represents the writes that other owners have admitted for the same free space.
func (c *scenario) fillFollowersAfterAdmission(standbyPercent, witnessPercent capacity.Percent) *operation {
	c.faults.allowsFullDisk = true
	c.blockRemoteLog()
	write := c.submitRequest(c.connection, nbd.Request{
		Command: nbd.CommandWrite, Offset: 2 * store.BlockSizeBytes, Length: store.BlockSizeBytes, IsFUA: true,
	})
	c.fillNodeExactly(c.standby, standbyPercent)
	c.fillNodeExactly(c.witness, witnessPercent)
	c.blockSessions(nil)
	return write
}

func TestAdmittedWriteEndsWhenBothFollowersFillUp(t *testing.T) {
	t.Parallel()
	for name, percents := range map[string][2]capacity.Percent{"in a margin": {100, 100}, "in the standby's reserve": {97, 107}} {
		t.Run(name, func(t *testing.T) {
			runScenarioInMode(t, "sync", 1, 10*time.Minute, func(c *scenario) {
				write := c.fillFollowersAfterAdmission(percents[0], percents[1])
				c.task.SleepFor(2 * lossWindow)
				if !write.isAcknowledged {
					c.reportFailure("%s has no acknowledgement after %s", write, 2*lossWindow)
				}
			})
		})
	}
}

// exceedHardLimit represents a recovery's fetch, or a filesystem that other files have filled.
func (c *scenario) exceedHardLimit(n *node) {
	c.fillNodeExactly(n, 107)
	if n.instance.store.IsWithinHardLimit() {
		c.reportFailure("the scenario needs node %s above its hard limit", n.name)
	}
}

// The trim frees the standby's copy. It would only add to the index of the witness, which has none.
func TestFollowerAboveItsHardLimitTakesOnlyTrimsThatFreeSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(lossWindow)
		c.exceedHardLimit(c.standby)
		c.exceedHardLimit(c.witness)
		c.task.SleepFor(lossWindow)
		c.blockSessions(func(from *endpoint) bool { return from.remote.node == c.standby })
		connection := c.openVolume(c.owner, c.group, volumes[0])
		c.requireSuccess(c.awaitConnection(c.task, connection))
		trim := c.submitRequest(connection, nbd.Request{Command: nbd.CommandTrim, Length: maxVolumeBytes})
		c.task.SleepFor(lossWindow)
		if trim.isCompleted {
			c.reportFailure("%s ended while only the witness was reachable", trim)
		}
		c.blockSessions(nil)
		c.requireSuccess(c.awaitOperation(c.task, trim))
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes)
		c.waitUntilTrue("the standby has freed the trimmed data", c.standby.instance.store.HasFreeSpace)
	})
}

func TestWriteThatNoFollowerCanStoreEndsItsConnection(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 10*time.Minute, func(c *scenario) {
		write := c.fillFollowersAfterAdmission(107, 107)
		c.task.SleepFor(time.Minute)
		if write.isCompleted || c.connection.isUsable() {
			c.reportFailure("%s has isCompleted=%t, expected a closed connection and no reply", write, write.isCompleted)
		}
		c.endAllFaults()
		c.task.SleepFor(lossWindow)
	})
}
