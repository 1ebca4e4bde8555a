package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// runBurstScenario runs script while a burst has just outrun the disk of the volume's mirror.
// The mirror can read its hole from no node until script unblocks the sessions.
func runBurstScenario(t *testing.T, script func(c *scenario, mirror *node)) {
	runScenario(t, 2, untilEnd, func(c *scenario) {
		c.callFaultPercent, c.scrubRate, c.maxDiskLatency, c.maxRetainedBytes = 0, 0, time.Millisecond, 4<<20
		c.restartWithCapacity(64 << 20)
		c.restartNode(c.waitUntilMirrorComplete())
		c.waitUntilRepaired()
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"hot"}, Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.owner = c.findNode(c.group.record.Owner.Node)
		c.connectToOwner()
		c.writeBlocks(0)
		mirror := c.waitUntilMirrorComplete()
		c.blockBackfills()
		c.incrementFor(&mirror.instance.diskStallCount, 1800*time.Millisecond)
		c.waitUntilTrue("the mirror drops its backlog", func() bool {
			var last *operation
			for range 8 {
				last = c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			}
			c.requireSuccess(c.awaitOperation(c.task, last))
			c.task.SleepFor(80 * time.Millisecond) // The unconfirmed log alone must not fill the tail.
			return mirror.instance.engine.GetMetrics().MirrorFallbackCount > 0
		})
		script(c, mirror)
	})
}

func TestMirrorTakesOverAfterItsOwnerIsKilledInABurst(t *testing.T) {
	runBurstScenario(t, func(c *scenario, mirror *node) {
		c.stopNode(c.owner)
		c.blockSessions(nil)
		c.requireWritableOn(mirror, worstPromotionTime)
	})
}

func TestTakeoverSealsNothingUntilTheMirrorHasFetchedItsHole(t *testing.T) {
	runBurstScenario(t, func(c *scenario, mirror *node) {
		c.stopNode(c.owner)
		c.requireEpochAfter(15*time.Second, 1)
		c.requireNoSeal()
		c.blockSessions(nil)
		c.requireWritableOn(mirror, worstPromotionTime)
	})
}

func TestStarvedOwnerResumesWhileItsMirrorFetches(t *testing.T) {
	runBurstScenario(t, func(c *scenario, _ *node) {
		c.pauseProcess(c.owner.instance.process, 10*time.Second)
		c.requireEpochAfter(12*time.Second, 1)
		c.requireNoSeal()
		c.writeBlocks(1)
	})
}

func TestUnconfirmedWriteLeavesTheRegionWhileTheMirrorFetches(t *testing.T) {
	runBurstScenario(t, func(c *scenario, mirror *node) {
		c.blockSessions(func(from *endpoint) bool {
			isRemoteLog := from.lane == replication.LaneLog && from.remote.node.region != east
			isMirrorFetch := from.lane == replication.LaneBulk && from.isOpener && from.node == mirror
			return isRemoteLog && c.group.record.Epoch == 1 || isMirrorFetch
		})
		write := c.submitWrite(c.connection, 2)
		c.requireSuccess(c.awaitOperation(c.task, write))
		c.pauseProcess(c.owner.instance.process, 2*lossWindow)
		if c.task.SleepFor(lossWindow); !c.hasLeftRegion(write) {
			c.reportFailure("sequence %d is in no other region after %s", write.sequence, lossWindow)
		}
		c.requireEpochAfter(2*lossWindow, 2)
		c.requireWritableOn(c.owner, worstPromotionTime)
	})
}

func TestStandbyTakesOverIfTheMirrorsFetchExceedsTheNodeTimeout(t *testing.T) {
	runBurstScenario(t, func(c *scenario, mirror *node) {
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk && from.isOpener && from.node == mirror
		})
		c.stopNode(c.owner)
		clockError := c.timeouts.NodeTimeout / 9 // Each clock's rate is within 10% of true.
		c.requireOwnerRegionAfter(c.timeouts.NodeTimeout+clockError+maxPromotionTime, north)
	})
}

// The node delays its reply to a pending prefetch, so the controller needs no pause of its own.
func TestTakeoverAwaitsItsPrefetchWithoutPauses(t *testing.T) {
	const duration, minCallCount = 15 * time.Second, 10
	runBurstScenario(t, func(c *scenario, mirror *node) {
		c.stopNode(c.owner)
		c.task.SleepFor(5 * time.Second)
		callCount := 0
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if request.GetFetch() != nil {
				callCount++
			}
			return false
		}
		if c.task.SleepFor(duration); callCount < minCallCount {
			c.reportFailure("the controller asked for the prefetch %d times in %s, expected at least %d", callCount, duration, minCallCount)
		}
		c.blockSessions(nil)
		c.requireWritableOn(mirror, worstPromotionTime)
	})
}
