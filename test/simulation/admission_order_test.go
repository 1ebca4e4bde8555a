package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

// A volume that has the link to west to itself is served far more often than the others.
func TestNoVolumeStarvesOnAnOverloadedLink(t *testing.T) {
	t.Parallel()
	t.Run("one standby region", func(t *testing.T) { checkOverloadedLinkLatency(t, north) })
	t.Run("two standby regions", func(t *testing.T) { checkOverloadedLinkLatency(t, west) })
}

func checkOverloadedLinkLatency(t *testing.T, lastStandbyRegion int) {
	const volumeCount, queueDepth, bytesPerSecond, loadTime = 24, 2, 1_100_000, 30 * time.Second
	// Three times what an equal share of the link needs for the largest volume's pending writes: they wait for
	// their sequences, for the log that already has some, and for their turns. A starved write waits for loadTime.
	const maxLatency = 3 * time.Second * volumeCount * queueDepth * maxVolumeBytes / bytesPerSecond
	runScenario(t, 1, 2*time.Minute, func(c *scenario) {
		c.restartWithCapacity(64 << 20)
		c.waitUntilRepaired()
		var connections []*connection
		for index := range volumeCount {
			standbyRegion := north
			if index == volumeCount-1 {
				standbyRegion = lastStandbyRegion
			}
			g := c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("heavy", index)}, Region: regionNames[east], StandbyRegion: regionNames[standbyRegion],
			})
			connections = append(connections, c.openVolume(c.owner, g, g.record.Volumes[0]))
			c.requireSuccess(c.awaitConnection(c.task, connections[index]))
		}
		c.network.wanBytesPerSecond, c.maxDiskLatency = bytesPerSecond, time.Millisecond
		endTime, runningCount := c.now+loadTime, volumeCount*queueDepth
		var longestLatency time.Duration
		for index := range volumeCount * queueDepth {
			request := nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes / 2}
			if index%volumeCount < 2 {
				request.Length = maxVolumeBytes
			}
			c.tasks.SpawnTask(func(task *eventloop.Task) {
				for startTime := c.now; startTime < endTime; startTime = c.now {
					for o := c.submitRequest(connections[index%volumeCount], request); !o.isCompleted; {
						task.SleepFor(5 * time.Millisecond)
					}
					longestLatency = max(longestLatency, c.now-startTime)
				}
				runningCount--
			})
		}
		c.waitUntilTrue("the writers end", func() bool { return runningCount == 0 })
		if t.Logf("longestLatency=%s", longestLatency); longestLatency > maxLatency {
			c.reportFailure("a write took %s, expected at most %s", longestLatency, maxLatency)
		}
	})
}
