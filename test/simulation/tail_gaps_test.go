package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// requireLagWithinLossWindow also covers the writes that checkShipped exempts.
func (c *scenario) requireLagWithinLossWindow(t *testing.T, connections []*connection) {
	worstLag := c.measureWorstLag(connections, 2*lossWindow)
	t.Logf("worstLag=%s", worstLag)
	if worstLag > lossWindow {
		c.reportFailure("worstLag=%s, expected at most %s", worstLag, lossWindow)
	}
	c.network.wanBytesPerSecond = 0
}

// loseMessagesToMirrors holds back the messages of the owner to its own region, on the selected sessions.
func (c *scenario) loseMessagesToMirrors(isLost func(*endpoint) bool) {
	c.network.isSessionBlocked = func(from *endpoint) bool {
		return from.node == c.owner && from.remote.node.region == east && isLost(from)
	}
}

// crashOwnerWithBlockedMessages discards what loseMessagesToMirrors has held back.
func (c *scenario) crashOwnerWithBlockedMessages() {
	for _, e := range c.owner.instance.endpoints {
		if c.network.isSessionBlocked(e) {
			e.inFlight = nil
		}
	}
	c.network.isSessionBlocked = nil
	c.crashOwner(untilEnd)
}

// The owner's last reports of held replies take 10 ms, and it crashes before they arrive.
func TestLossWindowHoldsIfTheOwnerCrashesBeforeItsReportArrives(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connections := c.prepareMirroredLinks(12_000_000, 40)
		for _, writing := range connections {
			c.startClosedLoop(writing, 6, 3*time.Second)
		}
		c.task.SleepFor(2 * time.Second)
		c.dropControllerCalls()
		c.loseMessagesToMirrors(func(e *endpoint) bool { return e.lane == replication.LaneLease })
		c.task.SleepFor(10 * time.Millisecond)
		c.reduceBandwidthToASixteenth()
		c.crashOwnerWithBlockedMessages()
		c.requireLagWithinLossWindow(t, connections)
	})
}

// The standby alone has the large write. It fails together with the owner, which has answered later writes.
func TestWitnessGetsTheWritesAfterALargeWriteOfAFailedStandby(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.selectLargeVolume(8_000_000)
		c.dropControllerCalls()
		c.startClosedLoop(c.connection, 8, 2*time.Second)
		c.task.SleepFor(3500 * time.Millisecond)
		standby := c.findFollower(wire.Role_ROLE_STANDBY)
		large := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 2112 << 10})
		c.waitUntilTrue("the large write has a sequence", func() bool { return large.sequence != 0 })
		var last *operation
		for range 16 {
			last = c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 48 << 10})
		}
		for !last.isCompleted {
			c.task.SleepFor(100 * time.Microsecond)
		}
		c.crashOwner(untilEnd)
		c.stopNode(standby)
		if c.hasLeftRegion(last) {
			c.reportFailure("the last write has left, and the scenario needs an acknowledged write that is in one region")
		}
		c.requireLagWithinLossWindow(t, []*connection{c.connection})
	})
}

// North has failed, so both remote followers are in west. Its link has exactly the guaranteed bandwidth.
func TestLossWindowHoldsIfBothFollowersShareALink(t *testing.T) {
	t.Parallel()
	for name, isFirstFollowerCutOff := range map[string]bool{"both fetch": false, "one cannot fetch": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.cluster.Replication.GuaranteedBandwidth = guaranteedBytesPerSecond
				connections := c.prepareMirroredLinks(0, 24)
				followers, mirror := c.failRegionAndSettle(north), c.findFollower(wire.Role_ROLE_MIRROR)
				c.network.wanBytesPerSecond = guaranteedBytesPerSecond / 2 // The owner's share.
				c.dropControllerCalls()
				c.submitBurst(connections, maxExposureTime/2)
				c.task.SleepFor(50 * time.Millisecond)
				ownerInterruptions["power loss"](c)
				if isFirstFollowerCutOff {
					c.markPathImpaired(mirror.host, followers[0].host, untilEnd)
					c.network.isSessionBlocked = func(from *endpoint) bool { return from.node == followers[0] }
				}
				c.requireLagWithinLossWindow(t, connections)
				c.network.isSessionBlocked = nil
			})
		})
	}
}

// The stripes have delivered most of a write's bytes, but no batch of it, when the owner loses power.
func TestLossWindowHoldsIfACrashDiscardsReorderedLog(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.selectLargeVolume(0)
		c.startClosedLoop(c.connection, 32, 300*time.Millisecond) // The link's window then takes the whole write.
		c.task.SleepFor(lossWindow)
		c.network.wanBytesPerSecond, c.network.isLogReordered = minPairBytesPerSecond, true
		c.blockRegionSessions(c.findFollower(wire.Role_ROLE_WITNESS).region)
		write := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 1224 << 10})
		c.requireSuccess(c.awaitOperation(c.task, write))
		c.task.SleepFor(2350 * time.Millisecond)
		c.interruptReorderedLog("power loss")
		c.requireLagWithinLossWindow(t, []*connection{c.connection})
	})
}

// The stripes complete no batch from the fall of the bandwidth until the crash.
func TestLossWindowHoldsIfACrashFollowsSecondsOfReorderedLog(t *testing.T) {
	t.Parallel()
	for _, loadName := range []string{"one volume", "four volumes on two links"} {
		for _, name := range []string{"kill", "restart", "power loss"} {
			t.Run(loadName+", "+name, func(t *testing.T) {
				runScenario(t, 2, time.Minute, func(c *scenario) {
					load := slowLinkLoads[loadName]
					connections := load.prepareVolumes(c)
					load.start(c, connections)
					c.network.isLogReordered = true
					c.scheduleEvent(2*time.Second, func() { c.interruptReorderedLog(name) })
					c.requireLagWithinLossWindow(t, connections)
				})
			})
		}
	}
}

// interruptReorderedLog discards the messages that isLogReordered delays. What the link has carried of them
// is the end of each session's bytes, except for one incomplete TLS record on each of four stripes.
func (c *scenario) interruptReorderedLog(interruptionName string) {
	const unreadableBytes = 4 * 16 << 10
	for _, e := range c.owner.instance.endpoints {
		if !e.isReordering() {
			continue
		}
		arrivedBytes := -unreadableBytes
		for _, p := range e.inFlight {
			if p.arrivalTime <= c.now {
				arrivedBytes += len(p.data)
			}
		}
		for _, p := range slices.Backward(e.inFlight) {
			for end := len(p.data); end >= store.BlockSizeBytes && arrivedBytes >= store.BlockSizeBytes; end -= store.BlockSizeBytes {
				e.remote.undeliveredPages = append(e.remote.undeliveredPages, p.data[end-store.BlockSizeBytes:end])
				arrivedBytes -= store.BlockSizeBytes
			}
		}
		e.inFlight = nil
	}
	c.network.isLogReordered = false
	ownerInterruptions[interruptionName](c)
	c.rescheduleQueuedPackets()
}
