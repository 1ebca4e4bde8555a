package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
)

// The verification waits for the standby's digest, while the overwrites exceed the free space.
func TestVerificationGivesItsSpaceToOverwrites(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent, c.faults.allowsFullDisk = 0, true
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		owner := c.findNode(c.group.record.Owner.Node)
		c.fillNodeExactly(owner, 92)
		c.fillNodeExactly(c.standby, 92)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
		var err error
		isDone := false
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			err, isDone = c.verifyVolume(task, volumes[0].Name), true
		})
		c.task.SleepFor(time.Second)
		startTime := c.now
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		if elapsed := c.now - startTime; elapsed > 2*lossWindow {
			c.reportFailure("the overwrites took %s, expected at most %s", elapsed, 2*lossWindow)
		}
		c.blockSessions(nil)
		c.waitUntilTrue("the verification has ended", func() bool { return isDone })
		if err != nil && !strings.Contains(err.Error(), "no space for the blocks") {
			c.reportFailure("the verification returned %v, expected a successful retry or an error that names the space", err)
		}
	})
}
