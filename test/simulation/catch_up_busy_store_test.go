package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The standby has no free space below its limit, and a second group's overwrites keep its store and
// the owner's from becoming idle. Both therefore count overwritten blocks as data.
func TestCatchUpAtItsLimitNeedsNoIdleStore(t *testing.T) {
	const timeout = time.Minute // The lowest backfill rate needs 20 s on an empty node too.
	for _, percent := range []capacity.Percent{94, 97} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			runScenario(t, 1, 10*time.Minute, func(c *scenario) {
				c.faults.allowsFullDisk = true
				busyGroup, volumes := c.group, c.useLargeGroup(20)
				c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
				c.task.SleepFor(lossWindow)
				c.fillNodeExactly(c.standby, percent)
				c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
				isWriting, isDone := true, false
				c.tasks.SpawnTask(func(task *eventloop.Task) {
					writer := &scenario{simulation: c.simulation, task: task, group: busyGroup, connection: c.connection}
					for ; isWriting; task.SleepFor(20 * time.Millisecond) {
						writer.writeBlocks(0)
					}
					isDone = true
				})
				for range 3 {
					c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
				}
				c.blockSessions(nil)
				startTime := c.now
				c.waitUntilTrue("the standby has caught up", func() bool { return c.hasWholeLog(c.standby) || c.now > startTime+timeout })
				if !c.hasWholeLog(c.standby) {
					c.reportFailure("the standby has ranges=%v after timeout=%s, expected one", c.getRanges(c.standby), timeout)
				}
				isWriting = false
				c.waitUntilTrue("the writer has stopped", func() bool { return isDone })
			})
		})
	}
}
