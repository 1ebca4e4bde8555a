package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

const delayedLoadBytesPerSecond = 8_000_000

// db writes 400 KB/s. Two other volumes of its node saturate the links of 3 MB/s to both regions.
func TestSecondRemoteCopyKeepsUpBesideSaturatedLinks(t *testing.T) {
	const loadTime, sampleCount = 15 * time.Second, 40
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.backfillRate = 256 << 20
		c.prepareLinks(3_000_000)
		busyConnections := c.connectToNewVolumes(west, north)
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"db"}, Region: regionNames[east], StandbyRegion: regionNames[north], RemoteCopies: 2,
		})
		c.connectToOwner()
		c.startWriter(c.connection, 80*time.Millisecond, loadTime)
		for _, busy := range busyConnections {
			c.startClosedLoop(busy, 4, loadTime)
		}
		c.task.SleepFor(lossWindow)
		unprotectedCount := 0
		for range sampleCount {
			if c.getListedVolume().GetProtection() != "protected" {
				unprotectedCount++
			}
			c.task.SleepFor((loadTime - lossWindow) / sampleCount)
		}
		var err error
		if unprotectedCount > sampleCount/4 {
			err = fmt.Errorf("db was not protected in %d of %d listings", unprotectedCount, sampleCount)
		}
		knownissue.ExpectFailure(t, "A second remote copy falls behind while other volumes saturate both links", err, `not protected in`)
	})
}

// checkCarriedLoad offers bytesPerSecond in writes of 32 KiB, and expects replies to 85% of each
// connection's writes after a warm-up.
func (c *scenario) checkCarriedLoad(connections []*connection, bytesPerSecond int) error {
	const writeBytes, warmUpTime, measuredTime = 32 << 10, 3 * time.Second, 2 * time.Second
	interval := writeBytes * time.Second / time.Duration(bytesPerSecond)
	var writes []*operation
	startTime := c.now
	for index := 0; c.now < startTime+warmUpTime+measuredTime; index++ {
		if writing := connections[index%len(connections)]; writing.pendingCount < 32 {
			writes = append(writes, c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes}))
		}
		c.task.SleepFor(interval)
	}
	replyCounts := map[*connection]int{}
	for _, write := range writes {
		if write.isAcknowledged && write.acknowledgeTime >= startTime+warmUpTime {
			replyCounts[write.connection]++
		}
	}
	minReplyCount := len(writes)
	for _, writing := range connections {
		minReplyCount = min(minReplyCount, replyCounts[writing])
	}
	if percent := minReplyCount * len(connections) * 100 / int(measuredTime/interval); percent < 85 {
		return fmt.Errorf("a volume carried %d%% of the load", percent)
	}
	return nil
}

// checkLoadWithDelayedFollowers offers delayedLoadBytesPerSecond for each node of east, over links without a limit.
func (c *scenario) checkLoadWithDelayedFollowers(guarantee config.Bandwidth, delay time.Duration, delayed []*node) error {
	c.cluster.Replication.GuaranteedBandwidth = guarantee
	c.capacityBytes, c.maxDiskLatency = 256<<20, time.Millisecond
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
	connections := c.connectToVolumes(4 * c.nodesPerRegion)
	c.task.SleepFor(lossWindow)
	for _, n := range delayed {
		c.addDelayFor(&n.instance.sendDelay, delay, untilEnd)
	}
	return c.checkCarriedLoad(connections, c.nodesPerRegion*delayedLoadBytesPerSecond)
}

// One of two standbys and both witnesses answer 200 ms late.
func TestLinkCarriesLoadToDelayedStandby(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		err := c.checkLoadWithDelayedFollowers(0, 200*time.Millisecond, append(c.listNodesOfRegion(west), c.standby))
		knownissue.ExpectFailure(t, "Throughput collapses behind followers that answer over 125 ms late", err, `carried \d+% of the load`)
	})
}

// Both followers answer 200 ms late, and guaranteed_bandwidth is three times the load.
func TestGuaranteedBandwidthIsUsedOnDelayedLinks(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		err := c.checkLoadWithDelayedFollowers(3*delayedLoadBytesPerSecond, 200*time.Millisecond, []*node{c.standby, c.witness})
		knownissue.ExpectFailure(t, "Throughput collapses behind followers that answer over 125 ms late", err, `carried \d+% of the load`)
	})
}
