package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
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
		knownissue.ExpectFailure(t, "A trim does not free the older ranges of a witness", err,
			"the witness keeps .* after a trim of every volume")
	})
}

func TestResentWriteEndsWhileNoFollowerCanStoreIt(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 10*time.Minute, func(c *scenario) {
		session := c.connectSession()
		c.connection = session.connection
		c.fillFollowersAfterAdmission(107, 107)
		for range 3 {
			c.task.SleepFor(40 * time.Second)
			c.reconnectSession(session)
			c.requireSuccess(c.awaitConnection(c.task, session.connection))
		}
		var err error
		if len(session.unanswered) > 0 {
			err = errors.New("the write has no reply after three attempts")
		}
		knownissue.ExpectFailure(t, "A resent write waits while no follower can store it", err,
			"has no reply after three attempts|has isCompleted=false")
		c.endAllFaults()
		c.task.SleepFor(lossWindow)
		c.resendWrites(session)
	})
}
