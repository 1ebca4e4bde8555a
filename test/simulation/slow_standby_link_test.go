package simulation

import (
	"fmt"
	"testing"
	"time"
)

// standbyLinkRates range from an almost dead link to one that carries the tail alone.
var standbyLinkRates = []int{2_000, 20_000, 100_000, 200_000, 350_000, 450_000, 500_000, 550_000, 600_000, 650_000, 750_000, 1_000_000, 3_000_000}

// unevenFall slows the links of volumeCount saturating volumes. The link to west could carry all their tails in time.
type unevenFall struct {
	volumeCount, queueDepth int
	standbyRegions          []int
	westRateDivisor         int
}

var unevenFalls = map[string]unevenFall{
	"one volume":                {1, 64, []int{north}, 11},
	"twelve volumes":            {12, 8, []int{north}, 11},
	"four volumes on two links": {4, 32, []int{north, west}, 5},
}

// crashDuringFall reduces the link to north to northBytesPerSecond, and interrupts the owner after delay.
func (f unevenFall) crashDuringFall(t *testing.T, c *scenario, northBytesPerSecond int, delay time.Duration, interruptOwner func(*scenario)) {
	connections := c.prepareStandbyRegions(fastLinkBytesPerSecond, f.volumeCount, f.standbyRegions)
	for _, writing := range connections {
		c.startClosedLoop(writing, f.queueDepth, warmUpTime+time.Second)
	}
	c.task.SleepFor(warmUpTime)
	c.markRegionImpaired(east, 3*lossWindow) // requireLagWithinLossWindow replaces the check of each write.
	rates := &c.network.linkBytesPerSecond[east]
	rates[north], rates[west] = northBytesPerSecond, fastLinkBytesPerSecond/f.westRateDivisor
	c.rescheduleQueuedPackets()
	c.scheduleEvent(delay, func() { interruptOwner(c) })
	c.requireLagWithinLossWindow(t, connections)
	*rates = [regionCount]int{}
	c.rescheduleQueuedPackets()
}

func TestLossWindowHoldsThroughEachInterruptionBesideASlowStandbyLink(t *testing.T) {
	t.Parallel()
	for fallName, fall := range unevenFalls {
		for _, name := range []string{"none", "kill", "restart", "power loss", "pause", "termination"} {
			for _, rate := range standbyLinkRates {
				isDefaultCase := name == "kill" && rate == 20_000 || name == "pause" && rate == 550_000 && fall.volumeCount == 12
				if !isDefaultCase && !*runsAllInterruptions {
					continue
				}
				t.Run(fmt.Sprint(fallName, ", ", name, " at ", rate), func(t *testing.T) {
					runScenario(t, 2, time.Minute, func(c *scenario) {
						fall.crashDuringFall(t, c, rate, 100*time.Millisecond, ownerInterruptions[name])
					})
				})
			}
		}
	}
}

// interruptOnSharedUplink returns the connections of load, whose links have one bottleneck.
func (c *scenario) interruptOnSharedUplink(load slowLinkLoad, name string, delay time.Duration) []*connection {
	connections := load.prepareVolumes(c)
	c.network.hasSharedUplink = true
	load.start(c, connections)
	c.scheduleEvent(delay, func() { ownerInterruptions[name](c) })
	return connections
}

// A duplicate would halve the rate of a standby that meets the deadline.
func TestTimelyStandbyKeepsASharedUplinkThroughEachInterruption(t *testing.T) {
	t.Parallel()
	for _, loadName := range []string{"one volume", "four volumes"} {
		for _, name := range []string{"kill", "power loss", "pause"} {
			for _, delay := range interruptionDelays {
				load := slowLinkLoads[loadName]
				isDefaultCase := loadName == "four volumes" && name == "kill" && delay == load.worstDelay
				if !isDefaultCase && !*runsAllInterruptions {
					continue
				}
				t.Run(fmt.Sprint(loadName, ", ", name, " after ", delay), func(t *testing.T) {
					runScenario(t, 2, time.Minute, func(c *scenario) {
						c.requireLagWithinLossWindow(t, c.interruptOnSharedUplink(load, name, delay))
					})
				})
			}
		}
	}
}

// The new owner's stream to the witness would duplicate what the standby is still fetching.
func TestLossWindowHoldsThroughARestartOnASharedUplink(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.requireLagWithinLossWindow(t, c.interruptOnSharedUplink(slowLinkLoads["one volume"], "restart", 500*time.Millisecond))
	})
}

// North is late, and the link to west needs most of the loss window for its own volumes.
func TestDuplicateTailsDoNotDelayPrimaryTails(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		load := slowLinkLoads["forty volumes on two links"]
		connections := load.prepareVolumes(c)
		load.start(c, connections)
		c.task.SleepFor(load.worstDelay)
		var westConnections []*connection
		for index := 1; index < len(connections); index += 2 {
			westConnections = append(westConnections, connections[index])
		}
		c.markRegionImpaired(east, 3*lossWindow) // The volumes with a standby in north exceed the loss window.
		c.network.linkBytesPerSecond[east][north] = 20_000
		c.rescheduleQueuedPackets()
		ownerInterruptions["power loss"](c)
		c.requireLagWithinLossWindow(t, westConnections)
		c.network.linkBytesPerSecond[east][north] = 0
		c.rescheduleQueuedPackets()
	})
}

// The witness's link alone could carry the tail in time, as it does if the standby's is cut.
func TestLossWindowHoldsThroughACrashBesideAnAlmostDeadStandbyLink(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		const bytesPerSecond, witnessRateDivisor = 12_000_000, 11
		connections := c.prepareMirroredLinks(bytesPerSecond, 1)
		c.startClosedLoop(connections[0], 64, 3*time.Second)
		c.task.SleepFor(2 * time.Second)
		c.markRegionImpaired(east, 3*lossWindow) // This test reports the lag itself.
		c.incrementFor(&c.network.slowCounts[east][c.standby.region], 2*lossWindow)
		c.network.wanBytesPerSecond /= witnessRateDivisor
		c.rescheduleQueuedPackets()
		c.task.SleepFor(100 * time.Millisecond)
		c.crashOwner(untilEnd)
		c.requireLagWithinLossWindow(t, connections)
	})
}
