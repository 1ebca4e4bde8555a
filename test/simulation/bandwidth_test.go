package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// minPairBytesPerSecond is the least bandwidth at which docs/reference/guarantees.md promises the loss window.
const minPairBytesPerSecond = 500_000

// startWriter overwrites the whole volume once in each interval, or after each reply if that takes longer, for duration.
func (c *scenario) startWriter(writing *connection, interval, duration time.Duration) {
	endTime := c.now + duration
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for c.now < endTime {
			o := c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: 8 * store.BlockSizeBytes})
			for task.SleepFor(interval); !o.isCompleted; {
				task.SleepFor(time.Millisecond)
			}
		}
	})
}

// The first writers take the link's whole budget, and each later one its equal share on top of that.
func TestBurstOnSlowestLinkStaysWithinLossWindow(t *testing.T) {
	t.Parallel()
	for name, warmUp := range map[string]struct {
		bytesPerSecond               int
		interval, loadTime, idleTime time.Duration
	}{
		"new link":                {bytesPerSecond: minPairBytesPerSecond},
		"busy link":               {minPairBytesPerSecond, 80 * time.Millisecond, 3 * time.Second, 0},
		"idle link that was fast": {fastBytesPerSecond, time.Millisecond, 300 * time.Millisecond, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.network.wanBytesPerSecond, c.maxDiskLatency = warmUp.bytesPerSecond, time.Millisecond
				connections := c.connectToVolumes(12)
				c.startWriter(connections[0], warmUp.interval, warmUp.loadTime)
				c.task.SleepFor(warmUp.loadTime + warmUp.idleTime)
				c.network.wanBytesPerSecond = minPairBytesPerSecond
				for index, writing := range connections {
					if c.startWriter(writing, time.Millisecond, 2*time.Second); index == 1 {
						c.task.SleepFor(200 * time.Millisecond)
					}
				}
				c.task.SleepFor(2 * lossWindow) // checkShipped follows each acknowledgement.
			})
		})
	}
}

// A returning region needs this verification, so it would otherwise stay resyncing until the overload ends.
func TestStandbyIsVerifiedBehindALongQueueOfUnacknowledgedWrites(t *testing.T) {
	const writerCount = 3 * int(lossWindow/time.Second) * minPairBytesPerSecond / (8 * store.BlockSizeBytes)
	runScenario(t, 1, 2*time.Minute, func(c *scenario) {
		c.restartWithCapacity(64 << 20)
		c.network.wanBytesPerSecond, c.maxDiskLatency = minPairBytesPerSecond, time.Millisecond
		writing := c.connectToVolumes(1)[0]
		for range writerCount {
			c.startWriter(writing, time.Millisecond, 2*lossWindow)
		}
		c.task.SleepFor(lossWindow)
		c.requireSuccess(c.verifyVolume(c.task, c.group.record.Volumes[0].Name))
	})
}

// connectToVolumes creates volumes until volumeCount exist, and opens each.
func (c *scenario) connectToVolumes(volumeCount int) (connections []*connection) {
	for len(c.groups) < volumeCount {
		c.requireSuccess(c.createVolume(fmt.Sprint("volume-", len(c.groups))))
	}
	c.waitUntilRepaired()
	for _, c.group = range c.groups {
		c.connectToOwner()
		connections = append(connections, c.connection)
	}
	return connections
}

// With the standby out of reach, the witness's session is the only way out of the region.
func TestStalledSessionIsReopenedWithinLossWindow(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		isStalled, earlierSessions := false, map[*endpoint]bool{}
		c.blockSessions(func(from *endpoint) bool {
			if !isStalled && from.lane == replication.LaneLog {
				earlierSessions[from] = true
			}
			return from.node == c.standby || from.remote.node == c.standby || isStalled && earlierSessions[from]
		})
		c.writeBlocks(2)
		c.task.SleepFor(2 * time.Second)
		isStalled = true
		c.writeBlocks(3)
		getLag := func() time.Duration { return c.owner.instance.engine.GetMetrics().MaxLag }
		if c.task.SleepFor(time.Second); getLag() < time.Second/2 {
			c.reportFailure("the lag is %s, and the scenario needs a stalled session", getLag())
		}
		if c.task.SleepFor(lossWindow / 2); getLag() != 0 {
			c.reportFailure("the lag is %s, expected 0 after a new session", getLag())
		}
	})
}

func TestStalledSessionFirstGetsAnotherStripe(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		isStalled, sessions := false, map[*endpoint]bool{}
		c.blockSessions(func(from *endpoint) bool {
			isWitnessLog := from.node == c.owner && from.remote.node == c.witness && from.lane == replication.LaneLog
			if isStalled && isWitnessLog {
				sessions[from] = true
			}
			return from.node == c.standby || from.remote.node == c.standby || isStalled && isWitnessLog && !from.hasAddedStripe
		})
		c.writeBlocks(2)
		c.task.SleepFor(2 * time.Second)
		isStalled = true
		c.writeBlocks(3)
		c.task.SleepFor(lossWindow / 2)
		if lag := c.owner.instance.engine.GetMetrics().MaxLag; lag != 0 || len(sessions) != 1 {
			c.reportFailure("lag=%s sessionCount=%d, expected no lag on the first session", lag, len(sessions))
		}
	})
}

// A new session would send the backlog again in slow start, and the window, which the stall shrinks, would hold it back.
func TestLargeBacklogIsSentOnItsSessionThroughAStall(t *testing.T) {
	const minBacklogBytes = flow.MinBudgetBytes + 1 // The session of a smaller backlog is reopened.
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.restartWithCapacity(256 << 20)
		c.network.wanBytesPerSecond, c.maxDiskLatency = fastBytesPerSecond, time.Millisecond
		writing := c.connectToVolumes(1)[0]
		isStalled, sessions := false, map[*endpoint]bool{}
		c.blockSessions(func(from *endpoint) bool {
			isWitnessLog := from.node == c.owner && from.remote.node == c.witness && from.lane == replication.LaneLog
			if isStalled && isWitnessLog {
				sessions[from] = true
			}
			return from.node == c.standby || from.remote.node == c.standby || isStalled && isWitnessLog
		})
		const warmUpTime = 7 * time.Second // The budget follows the average load of several seconds.
		c.startWriter(writing, 2*time.Millisecond, warmUpTime+time.Second)
		c.task.SleepFor(warmUpTime)
		isStalled = true
		c.task.SleepFor(lossWindow / 2)
		peers := c.owner.instance.engine.GetMetrics().Peers
		link := peers[slices.IndexFunc(peers, func(peer replication.PeerMetrics) bool { return peer.Name == c.witness.name })]
		// The witness may have received the first fragments of the oldest record, which stays exposed.
		const writeBytes = 8 * store.BlockSizeBytes
		isSent := link.UnsentBytes == 0 && link.InFlightBytes+writeBytes > link.ExposedBytes
		if link.ExposedBytes < minBacklogBytes || !isSent || len(sessions) != 1 {
			c.reportFailure("link=%+v sessionCount=%d, expected a backlog of at least %d bytes, all in flight on one session", link, len(sessions), minBacklogBytes)
		}
		isStalled = false
		if c.task.SleepFor(lossWindow / 3); c.owner.instance.engine.GetMetrics().MaxLag > time.Second {
			c.reportFailure("the lag is %s after the stall, expected at most 1s", c.owner.instance.engine.GetMetrics().MaxLag)
		}
	})
}
