package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

// checkMirrorKeepsUp writes faster than slowDown lets the mirror follow, and requires a copy without a hole.
func checkMirrorKeepsUp(t *testing.T, minBytesPerSecond int, slowDown func(c *scenario, mirror *node)) {
	const duration, queueDepth = 3 * time.Second, 48
	runScenario(t, 2, untilEnd, func(c *scenario) {
		c.callFaultPercent, c.scrubRate, c.preemptionPercent, c.maxRetainedBytes = 0, 0, 0, 64<<20
		c.prepareLinks(fastBytesPerSecond)
		c.restartNode(c.waitUntilMirrorComplete()) // It gets the new settings too.
		c.waitUntilRepaired()
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"hot"}, Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.owner = c.findNode(c.group.record.Owner.Node)
		c.connectToOwner()
		c.writeBlocks(0)
		mirror := c.waitUntilMirrorComplete()
		c.blockBackfills()
		c.markRegionImpaired(east, 2*duration)
		slowDown(c, mirror)
		writeCount := 0
		for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(time.Millisecond) {
			for ; c.connection.pendingCount < queueDepth; writeCount++ {
				c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			}
		}
		c.network.localBytesPerSecond = 0
		c.task.SleepFor(2 * time.Second)
		expected := store.Range{End: store.Sequence(len(c.group.getCurrentEpoch().log))}
		if ranges := mirror.instance.getReplica(c.group).Ranges; ranges[0] != expected {
			c.reportFailure("the mirror has the ranges %v, expected %v", ranges, expected)
		}
		if actual := writeCount * maxVolumeBytes / int(duration/time.Second); actual < minBytesPerSecond {
			c.reportFailure("the writer got %d bytes/s, expected at least %d", actual, minBytesPerSecond)
		}
		c.blockSessions(nil)
	})
}

func TestWritersFollowAMirrorThatOtherRegionsOvertake(t *testing.T) {
	const bytesPerSecond = 6 << 20
	checkMirrorKeepsUp(t, bytesPerSecond, func(c *scenario, _ *node) {
		c.network.localSender, c.network.localBytesPerSecond = c.owner.host, bytesPerSecond
	})
}

// The mirror's store takes 4 MiB in each commit.
func TestWritersFollowAMirrorWhoseStoreIsBusy(t *testing.T) {
	checkMirrorKeepsUp(t, 8<<20, func(c *scenario, mirror *node) {
		c.addDelayFor(&mirror.instance.diskDelay, 150*time.Millisecond, 3*time.Second)
	})
}
