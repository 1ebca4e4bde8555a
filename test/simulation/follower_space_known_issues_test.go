package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// writeWithoutFollower leaves a hole in the replica of follower. The owner's restart discards the
// retained log, which would otherwise fill that hole.
func (c *scenario) writeWithoutFollower(follower *node, volumes []*wire.VolumeRecord) {
	c.blockSessions(func(from *endpoint) bool {
		return from.lane == replication.LaneBulk || from.node == follower || from.remote.node == follower
	})
	c.restartNode(follower)
	c.task.SleepFor(2 * lossWindow)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.task.SleepFor(lossWindow)
	epoch := c.group.record.Epoch
	c.restartNode(c.owner)
	c.waitUntilEpoch(epoch + 1)
}

// The standby cannot fetch what it missed, so the witness has to keep its first range.
func TestTrimFreesAWitnessWithSeveralRanges(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(20)
		c.writeWithoutFollower(c.standby, volumes)
		c.writeWithoutFollower(c.witness, volumes[:1])
		c.writeWithoutFollower(c.standby, volumes[:1])
		if ranges := c.getRanges(c.witness); len(ranges) < 2 {
			c.reportFailure("the witness has ranges=%v, and the scenario needs two", ranges)
		}
		initialBytes := c.witness.instance.store.GetUsage().LiveBytes
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes)
		c.task.SleepFor(4 * lossWindow)
		var err error
		if liveBytes := c.witness.instance.store.GetUsage().LiveBytes; liveBytes > initialBytes/2 {
			err = fmt.Errorf("the witness keeps %d of %d bytes after a trim of every volume", liveBytes, initialBytes)
		}
		knownissue.ExpectFailure(t, "A trim does not free the older ranges of a witness", err)
	})
}

// The overwrites add no data on the owner. They do on a witness, which lacks the old versions, and on
// a standby whose drill pins them.
func TestOverwritesThatFillAFollowerAreRefusedFirst(t *testing.T) {
	t.Parallel()
	for name, prepareFollowers := range map[string]func(*scenario){
		"witness": func(c *scenario) {
			c.fillNodeExactly(c.standby, 97)
			c.fillNodeExactly(c.witness, 70)
		},
		"drill": func(c *scenario) {
			requireCommand(c, (*coordinator.Coordinator).UpdateDrill,
				&epochvolv1.UpdateDrillRequest{Target: "large", DrillId: scenarioDrillID, LifetimeSeconds: 120})
			c.fillNodeExactly(c.standby, 70)
			c.fillNodeExactly(c.witness, 97)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				filler := c.createFillerGroup()
				c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
				prepareFollowers(c)
				c.writeUntilRefused(filler)
				var err error
				for block := uint64(0); block < 8 && err == nil; block++ {
					err = c.awaitOperation(c.task, c.submitWrite(c.connection, block))
					c.task.SleepFor(time.Second)
				}
				if !errors.Is(err, nbd.ErrNoSpace) {
					c.requireSuccess(err)
				}
				knownissue.ExpectFailure(t, "One tenant's overwrites can fill a follower for all tenants", err)
			})
		})
	}
}

// The filler represents the writes that other owners have admitted for the same free space.
func TestAdmittedWriteEndsWhenBothFollowersFillUp(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 10*time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.blockRemoteLog()
		write := c.submitRequest(c.connection, nbd.Request{
			Command: nbd.CommandWrite, Offset: 2 * store.BlockSizeBytes, Length: store.BlockSizeBytes, IsFUA: true,
		})
		c.fillNodeExactly(c.standby, 100)
		c.fillNodeExactly(c.witness, 100)
		c.blockSessions(nil)
		c.task.SleepFor(recoveryTimeout)
		var err error
		if !write.isCompleted {
			err = fmt.Errorf("%s has no reply after %s, expected success or ENOSPC", write, recoveryTimeout)
		}
		knownissue.ExpectFailure(t, "A write waits if both followers fill up after its admission", err)
	})
}
