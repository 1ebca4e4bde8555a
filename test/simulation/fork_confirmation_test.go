package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The lease sessions work, and must not confirm a fork whose writes no other region holds.
func TestRestartedOwnerServesOnlyAfterShippingItsInheritedLog(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		if c.awaitConnection(c.task, c.openVolume(c.owner, c.group, c.group.record.Volumes[0])) == nil {
			c.reportFailure("node %s serves epoch 2, whose fork no other region holds", c.owner.name)
		}
	})
}

// timeOutStandby leaves the witness as the only running node outside the owner's region.
func (c *scenario) timeOutStandby() {
	c.callFaultPercent = 0
	for _, n := range c.nodes {
		if n.region != east && n != c.witness {
			c.stopNode(n)
		}
	}
	c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second)
}

func (c *scenario) restartCurrentOwner() {
	epoch := c.group.record.Epoch
	c.restartNode(c.findNode(c.group.record.Owner.Node))
	c.waitUntilEpoch(epoch + 1)
}

// emptyWitnessAtUnconfirmedFork replaces the witness's disk in an epoch whose last inherited write no other region has.
func (c *scenario) emptyWitnessAtUnconfirmedFork() {
	c.timeOutStandby()
	c.blockRemoteLog()
	c.writeBlocks(2)
	c.restartCurrentOwner()
	c.restoreBackup(c.witness, vfs.NewMemory())
	c.task.SleepFor(10 * time.Second)
}

// checkFlushHasRemoteCopy returns an error if a flush succeeds although the witness lacks the last write.
func (c *scenario) checkFlushHasRemoteCopy() error {
	client := c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, c.group.record.Volumes[0])
	isFlushed := c.awaitConnection(c.task, client) == nil &&
		c.awaitOperation(c.task, c.submitRequest(client, nbd.Request{Command: nbd.CommandFlush})) == nil
	if !isFlushed {
		return nil
	}
	sequence := store.Sequence(len(c.group.getCurrentEpoch().log))
	for _, stored := range c.witness.instance.getReplica(c.group).Ranges {
		if stored.Start < sequence && sequence <= stored.End {
			return nil
		}
	}
	return errors.New("a synchronous flush succeeded, and no remote node has the last write")
}

func TestEmptiedWitnessDoesNotConfirmInheritedWrite(t *testing.T) {
	runScenarioInMode(t, "sync", 1, untilEnd, func(c *scenario) {
		c.emptyWitnessAtUnconfirmedFork()
		c.restartNode(c.owner)
		c.task.SleepFor(10 * time.Second)
		c.requireSuccess(c.checkFlushHasRemoteCopy())
	})
}

func TestOwnerWithUnconfirmedForkServesWithEmptiedWitness(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.emptyWitnessAtUnconfirmedFork()
		c.blockSessions(nil)
		var err error
		if c.task.SleepFor(time.Minute); !c.getListedVolume().GetIsServing() {
			err = errors.New("the volume is not served within 1 minute")
			c.requireBlockedReason("has lost its store. Start " + c.standby.name)
		}
		knownissue.ExpectFailure(t, "A restarted owner waits for an absent follower if the other has lost its disk", err)
	})
}

func TestOwnerWithUnconfirmedForkServesOnceBothFollowersAreEmptied(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.emptyWitnessAtUnconfirmedFork()
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.endAllFaults()
		c.waitUntilTrue("the volume is served", func() bool { return c.getListedVolume().GetIsServing() })
	})
}

const unreplicatedFlushIssue = "A synchronous flush of an exposed volume does not wait for the backfill"

func TestFlushWaitsForInheritedWriteWhileStandbyIsSuspended(t *testing.T) {
	runScenarioInMode(t, "sync", 2, untilEnd, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.emptyWitnessAtUnconfirmedFork()
		c.restartCurrentOwner()
		knownissue.ExpectFailure(t, unreplicatedFlushIssue, c.checkFlushHasRemoteCopy())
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
		knownissue.ExpectFailure(t, unreplicatedFlushIssue, c.checkFlushHasRemoteCopy())
	})
}
