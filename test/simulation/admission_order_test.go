package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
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

// The volumes whose witness is down too fill the link to the standby.
func TestFullLinkToDeadStandbyStopsNoVolumeWithAWitness(t *testing.T) {
	const volumeCount, pendingWriteCount = 24, 8
	runScenario(t, 2, 2*time.Minute, func(c *scenario) {
		for _, n := range c.listNodesOfRegion(north) {
			if n != c.standby {
				_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: n.name})
				c.requireSuccess(err) // All volumes get the same standby.
			}
		}
		var blocked, healthy []*connection
		for index := range volumeCount {
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("volume", index)}, Region: regionNames[east], StandbyRegion: regionNames[north],
			})
			if c.isOwnedBy(c.owner) {
				if c.connectToOwner(); c.findFollower(wire.Role_ROLE_WITNESS) == c.witness {
					blocked = append(blocked, c.connection)
				} else {
					healthy = append(healthy, c.connection)
				}
			}
		}
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneLog && (from.remote.node == c.witness || from.remote.node.region == north)
		})
		request := nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes}
		for _, connection := range slices.Repeat(blocked, pendingWriteCount) {
			c.submitRequest(connection, request)
		}
		c.task.SleepFor(3 * time.Second)
		write := c.submitRequest(healthy[0], request)
		if c.task.SleepFor(3 * time.Second); !write.isAcknowledged {
			c.reportFailure("the volume with a healthy witness has not acknowledged its write")
		}
	})
}

// Each commit of a follower takes 0.7 s, so a link's window carries about one write in that time.
func TestEveryVolumeProgressesBehindSlowFollowerDisks(t *testing.T) {
	const volumeCount, queueDepth, loadTime, maxStallTime = 24, 2, 20 * time.Second, 5 * time.Second
	runScenario(t, 1, 2*time.Minute, func(c *scenario) {
		c.prepareLinks(fastBytesPerSecond)
		var connections []*connection
		for index := range volumeCount {
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("heavy", index)}, Region: regionNames[east], StandbyRegion: regionNames[north],
			})
			c.connectToOwner()
			connections = append(connections, c.connection)
		}
		for _, n := range []*node{c.standby, c.witness} {
			c.addDelayFor(&n.instance.diskDelay, 700*time.Millisecond, loadTime)
		}
		progressTimes := slices.Repeat([]time.Duration{c.now}, volumeCount)
		for endTime := c.now + loadTime; c.now < endTime; c.task.SleepFor(20 * time.Millisecond) {
			for index, writing := range connections {
				for writing.pendingCount < queueDepth {
					c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
					progressTimes[index] = c.now
				}
				if stallTime := c.now - progressTimes[index]; stallTime > maxStallTime {
					c.reportFailure("volume %d has had no reply for %s, expected at most %s", index, stallTime, maxStallTime)
				}
			}
		}
	})
}
