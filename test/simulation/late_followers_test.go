package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/nbd"
)

const delayedLoadBytesPerSecond = 8_000_000

// GetRoundTrip omits the queue of a link, which leases bypass.
func (e *endpoint) GetRoundTrip() time.Duration {
	network, from, to := &e.node.simulation.network, e.node.region, e.remote.node.region
	oneWayTime := network.latencies[from][to] * 9 / 8
	if network.slowCounts[from][to] > 0 || network.slowCounts[to][from] > 0 {
		oneWayTime += 400 * time.Millisecond
	}
	if peer := e.remote.instance; peer != nil && network.isSendDelayInKernel {
		return 2*oneWayTime + peer.sendDelay
	}
	return 2 * oneWayTime
}

// requireCarriedLoad offers bytesPerSecond in writes of 32 KiB, with at most 32 pending on a connection.
// After warmUpTime, it requires that 99% of all writes are submitted. After replyWarmUpTime, it requires
// replies to minReplyPercent of each connection's load.
func (c *scenario) requireCarriedLoad(t *testing.T, connections []*connection, bytesPerSecond, minReplyPercent int) (meanPendingCount int) {
	const writeBytes, warmUpTime, measuredTime = 32 << 10, 7 * time.Second, 3 * time.Second
	const replyWarmUpTime = 3 * time.Second
	interval := writeBytes * time.Second / time.Duration(bytesPerSecond)
	var offeredCount, submittedCount, pendingSum int
	var writes []*operation
	startTime := c.now
	for index := 0; c.now < startTime+warmUpTime+measuredTime; index++ {
		writing, isMeasured := connections[index%len(connections)], c.now >= startTime+warmUpTime
		if isMeasured {
			offeredCount++
			pendingSum += writing.pendingCount
		}
		if writing.pendingCount < 32 {
			writes = append(writes, c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes}))
			if isMeasured {
				submittedCount++
			}
		}
		c.task.SleepFor(interval)
	}
	t.Logf("submittedCount=%d offeredCount=%d meanPendingCount=%d", submittedCount, offeredCount, pendingSum/offeredCount)
	if 100*submittedCount < 99*offeredCount {
		c.reportFailure("the volumes carried %d of %d writes, expected 99%%", submittedCount, offeredCount)
	}
	replyCounts := map[*connection]int{}
	for _, write := range writes {
		if write.isAcknowledged && write.acknowledgeTime >= startTime+replyWarmUpTime {
			replyCounts[write.connection]++
		}
	}
	minReplyCount := len(writes)
	for _, writing := range connections {
		minReplyCount = min(minReplyCount, replyCounts[writing])
	}
	percent := 100 * minReplyCount * len(connections) / int((warmUpTime+measuredTime-replyWarmUpTime)/interval)
	if t.Logf("replyPercent=%d", percent); percent < minReplyPercent {
		c.reportFailure("a volume had replies to %d%% of its load, expected %d%%", percent, minReplyPercent)
	}
	return pendingSum / offeredCount
}

// lateFollowerFaults make a node confirm each batch up to delay late.
var lateFollowerFaults = map[string]func(c *scenario, n *node, delay time.Duration){
	"process": func(c *scenario, n *node, delay time.Duration) { c.addDelayFor(&n.instance.sendDelay, delay, untilEnd) },
	"machine": func(c *scenario, n *node, delay time.Duration) {
		c.network.isSendDelayInKernel = true
		c.addDelayFor(&n.instance.sendDelay, delay, untilEnd)
	},
	// A batch waits for the running commit and for its own.
	"disk": func(c *scenario, n *node, delay time.Duration) {
		c.addDelayFor(&n.instance.diskDelay, delay/2, untilEnd)
	},
	"CPU": func(c *scenario, n *node, delay time.Duration) {
		c.limitCPU(n.instance.process, delay/4, delay, untilEnd)
	},
}

// prepareLateFollowers returns connections to eight volumes for each node of east, whose links have no limit.
// It stops the quorum, so that no node is declared slow.
func (c *scenario) prepareLateFollowers(guarantee config.Bandwidth) []*connection {
	c.cluster.Replication.GuaranteedBandwidth = guarantee
	c.capacityBytes, c.maxDiskLatency = 256<<20, time.Millisecond
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
	connections := c.connectToVolumes(8 * c.nodesPerRegion)
	c.task.SleepFor(lossWindow)
	c.incrementFor(&c.quorum.outageCount, untilEnd)
	return connections
}

func TestLinksCarryTheLoadToLateFollowers(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range lateFollowerFaults {
		for delay, minReplyPercent := range map[time.Duration]int{200 * time.Millisecond: 85, 400 * time.Millisecond: 75} {
			for name, test := range map[string]struct {
				nodesPerRegion int
				guarantee      config.Bandwidth
			}{
				"one of two standbys": {2, 0}, "all followers": {1, 0}, "guarantee": {1, 3 * delayedLoadBytesPerSecond},
			} {
				t.Run(fmt.Sprint(faultName, " ", delay, ", ", name), func(t *testing.T) {
					runScenario(t, test.nodesPerRegion, time.Minute, func(c *scenario) {
						connections := c.prepareLateFollowers(test.guarantee)
						for _, n := range append(c.listNodesOfRegion(west), c.standby) {
							injectFault(c, n, delay)
						}
						c.requireCarriedLoad(t, connections, c.nodesPerRegion*delayedLoadBytesPerSecond, minReplyPercent)
					})
				})
			}
		}
	}
}

// The witness confirms the writes, and the standby must still keep up.
func TestTimelyWitnessHidesALateStandby(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"process", "disk"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				connections := c.prepareLateFollowers(0)
				lateFollowerFaults[name](c, c.standby, 400*time.Millisecond)
				if pendingCount := c.requireCarriedLoad(t, connections, delayedLoadBytesPerSecond, 85); pendingCount > 2 {
					c.reportFailure("a connection had a mean of %d pending writes, expected early replies", pendingCount)
				}
			})
		})
	}
}

func TestEveryVolumeProgressesWhileAllFollowersConfirmLate(t *testing.T) {
	runScenario(t, 2, 2*time.Minute, func(c *scenario) {
		writers := c.prepareOverload()
		for _, n := range append(c.listNodesOfRegion(west), c.listNodesOfRegion(north)...) {
			c.addDelayFor(&n.instance.sendDelay, 2*followerDelay, untilEnd)
		}
		c.requireSuccess(c.runClosedLoopWriters(writers[:heavyWriterCount], 20*time.Second))
	})
}
