package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

func TestSilentStandbyStallsWritesOnlyBriefly(t *testing.T) {
	t.Parallel()
	const writeBytes = 8 * store.BlockSizeBytes
	// At the higher rate, the window of the witness's idle link must grow first.
	for bytesPerSecond, maxStall := range map[time.Duration]time.Duration{
		2e6: 200 * time.Millisecond, 8e6: flow.SilenceTimeout,
	} {
		t.Run(fmt.Sprintf("%d bytes per second", bytesPerSecond), func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.prepareLinks(fastBytesPerSecond)
				connections := c.connectToVolumes(2)
				endTime := c.now + 3*time.Second
				var submitTimes [2]map[*operation]time.Duration
				for index, interval := range []time.Duration{writeBytes * time.Second / bytesPerSecond, 50 * time.Millisecond} {
					submitTimes[index] = map[*operation]time.Duration{}
					c.tasks.SpawnTask(func(task *eventloop.Task) {
						for ; c.now < endTime; task.SleepFor(interval) {
							request := nbd.Request{Command: nbd.CommandWrite, Length: writeBytes}
							submitTimes[index][c.submitRequest(connections[index], request)] = c.now
						}
					})
				}
				c.task.SleepFor(1500 * time.Millisecond)
				c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
				faultTime := c.now
				c.task.SleepFor(3 * time.Second)
				for index, times := range submitTimes {
					var stall time.Duration
					for write, submitTime := range times {
						if !write.isAcknowledged {
							c.reportFailure("%s is not acknowledged", write)
						} else if write.acknowledgeTime > faultTime {
							stall = max(stall, write.acknowledgeTime-submitTime)
						}
					}
					t.Logf("volume=%d stall=%s", index, stall)
					if stall > maxStall {
						t.Errorf("volume %d has stall=%s, expected at most %s", index, stall, maxStall)
					}
				}
			})
		})
	}
}
