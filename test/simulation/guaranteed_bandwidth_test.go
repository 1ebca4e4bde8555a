package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	guaranteedBytesPerSecond = 4_000_000
	maxExposureTime          = 2500 * time.Millisecond
	burstWriteBytes          = 8 * store.BlockSizeBytes
)

func (c *scenario) restartWithGuarantee() {
	c.cluster.Replication.GuaranteedBandwidth = guaranteedBytesPerSecond
	c.capacityBytes, c.maxDiskLatency = 256<<20, time.Millisecond
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
}

// connectToNewVolumes creates one volume in east for each of standbyRegions.
func (c *scenario) connectToNewVolumes(standbyRegions ...int) (connections []*connection) {
	for _, region := range standbyRegions {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
			RequestId: uint64(len(c.groups) + 1), Names: []string{fmt.Sprint("volume-", len(c.groups))},
			SizeBytes: burstWriteBytes, Region: regionNames[east], StandbyRegion: regionNames[region],
		})
		c.requireSuccess(err)
		c.task.SleepFor(time.Second)
		c.group = c.groups[len(c.groups)-1]
		c.connectToOwner()
		connections = append(connections, c.connection)
	}
	return connections
}

// submitBurst divides writes among connections, which take duration at the guaranteed bandwidth.
func (c *scenario) submitBurst(connections []*connection, duration time.Duration) (writes []*operation) {
	for index := range int(duration.Seconds() * guaranteedBytesPerSecond / burstWriteBytes) {
		request := nbd.Request{Command: nbd.CommandWrite, Length: burstWriteBytes}
		writes = append(writes, c.submitRequest(connections[index%len(connections)], request))
	}
	return writes
}

// requireExposure finds the most acknowledged writes that are in no other region during one second.
// The guaranteed bandwidth must need from minDuration to maxExposureTime for them.
func (c *scenario) requireExposure(minDuration time.Duration) {
	var maxWriteCount uint64
	for endTime := c.now + time.Second; c.now < endTime; c.task.SleepFor(5 * time.Millisecond) {
		var writeCount uint64
		for _, g := range c.groups {
			e := g.getCurrentEpoch()
			writeCount += e.acknowledged - min(e.confirmed, e.acknowledged)
		}
		maxWriteCount = max(maxWriteCount, writeCount)
	}
	duration := time.Duration(maxWriteCount) * burstWriteBytes * time.Second / guaranteedBytesPerSecond
	if duration < minDuration || duration > maxExposureTime {
		c.reportFailure("the exposed writes need %s of the guarantee, expected %s to %s", duration, minDuration, maxExposureTime)
	}
}

func (c *scenario) blockRegionSessions(region int) {
	c.blockSessions(func(from *endpoint) bool { return from.node.region == region || from.remote.node.region == region })
}

func TestLossWindowHoldsAtTheGuaranteeFromIdle(t *testing.T) {
	t.Parallel()
	oneRegion, twoRegions := slices.Repeat([]int{north}, 24), slices.Repeat([]int{north, north, west, west}, 6)
	for name, test := range map[string]struct {
		nodesPerRegion int
		standbyRegions []int
		isStandbyCut   bool
	}{
		"one node":                         {1, oneRegion, false},
		"three nodes":                      {3, oneRegion, false},
		"two standby regions":              {2, twoRegions, false},
		"one node, standby cut":            {1, oneRegion, true},
		"three nodes, standby cut":         {3, oneRegion, true},
		"two standby regions, one of them": {2, twoRegions, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, test.nodesPerRegion, time.Minute, func(c *scenario) {
				c.restartWithGuarantee()
				connections := c.connectToNewVolumes(test.standbyRegions...)
				c.network.wanBytesPerSecond = guaranteedBytesPerSecond
				if test.isStandbyCut {
					c.blockRegionSessions(north)
				}
				c.submitBurst(connections, 2*lossWindow)
				c.requireExposure(900 * time.Millisecond) // The default permits less.
				c.requireLossWindowFor(3 * lossWindow)
			})
		})
	}
}

// The load is eight times the guarantee, and triples at the moment of the fall.
func TestLossWindowHoldsWhenBandwidthFallsToTheGuaranteeInABurst(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		standbyRegions []int
		isStandbyCut   bool
	}{
		"one standby region":           {[]int{north, north, north, north}, false},
		"standby cut":                  {[]int{north, north, north, north}, true},
		"two standby regions, one cut": {[]int{north, north, west, west}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				const interval = 20 * time.Millisecond
				c.restartWithGuarantee()
				connections := c.connectToNewVolumes(test.standbyRegions...)
				offerLoad := func(factor int, duration time.Duration) {
					for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(interval) {
						c.submitBurst(connections, time.Duration(factor)*interval)
					}
				}
				offerLoad(8, 1500*time.Millisecond)
				c.network.wanBytesPerSecond = guaranteedBytesPerSecond
				if test.isStandbyCut {
					c.blockRegionSessions(north)
				}
				offerLoad(24, 400*time.Millisecond)
				c.requireLossWindowFor(3 * lossWindow)
			})
		})
	}
}

// The first node has the whole guarantee, and no controller can tell it of the second.
func TestLossWindowHoldsAtTheGuaranteeWhileANodeJoins(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.restartWithGuarantee()
		connections := c.connectToNewVolumes(slices.Repeat([]int{north}, 6)...)
		c.loseOwnerCalls()
		c.addNode(east, "east-2")
		joiningNode := c.findNode("east-2")
		c.addRemovedNode(c.task, joiningNode)
		c.task.SleepFor(2 * lossWindow)
		joinedConnections := c.connectToNewVolumes(slices.Repeat([]int{north}, 4)...)
		if owner := c.connection.instance.node; owner != joiningNode {
			c.reportFailure("node %s owns the new volume, and the scenario needs %s", owner.name, joiningNode.name)
		}
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond
		c.submitBurst(slices.Concat(connections, joinedConnections), 2*lossWindow)
		c.requireExposure(1500 * time.Millisecond)
		c.requireLossWindowFor(3 * lossWindow)

		c.network.isCallLost = nil
		c.task.SleepFor(3 * lossWindow)
		c.submitBurst(joinedConnections, lossWindow)
		c.requireExposure(700 * time.Millisecond)
		c.requireLossWindowFor(2 * lossWindow)
	})
}

// fillLargeGroup creates a group of 8 MiB in east with its standby in north, and writes all of it.
func (c *scenario) fillLargeGroup(name string) {
	request := &epochvolv1.CreateVolumesRequest{Group: name, Region: regionNames[east], StandbyRegion: regionNames[north]}
	for index := range 64 {
		request.Names = append(request.Names, fmt.Sprint(name, "-", index))
	}
	g := c.createGroup(request)
	for _, volume := range g.record.Volumes {
		writing := c.openVolume(c.findNode(g.record.Owner.Node), g, volume)
		c.requireSuccess(c.awaitConnection(c.task, writing))
		write := c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
		c.requireSuccess(c.awaitOperation(c.task, write))
	}
}

// startBackfills refills the nodes of north at the guaranteed bandwidth. It returns connections to
// volumes whose standbys are cut off, so that their log takes the same link.
func (c *scenario) startBackfills() []*connection {
	c.backfillRate = 256 << 20
	c.restartWithGuarantee()
	connections := c.connectToNewVolumes(slices.Repeat([]int{west}, 16)...)
	for index := range 4 {
		c.fillLargeGroup(fmt.Sprint("large", index))
	}
	c.task.SleepFor(lossWindow)
	c.network.wanBytesPerSecond = guaranteedBytesPerSecond
	for _, n := range c.listNodesOfRegion(north) {
		n.killProcess()
		n.replaceDisk(vfs.NewMemory())
		c.beginOutage(n, 0)
	}
	c.waitUntilTrue("a backfill runs", func() bool { return c.countBackfilledBytes() > 2<<20 })
	c.blockRegionSessions(west)
	return connections
}

func (c *scenario) countBackfilledBytes() (byteCount uint64) {
	for _, n := range c.listNodesOfRegion(north) {
		if n.instance != nil {
			byteCount += n.instance.engine.GetMetrics().BackfilledBytes
		}
	}
	return byteCount
}

func TestLossWindowHoldsAtTheGuaranteeBesideBackfills(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.submitBurst(c.startBackfills(), 2*lossWindow)
		c.requireLossWindowFor(3 * lossWindow)
	})
}

// The log of one node of east is held back, and the other node has none.
func TestLateLogPreemptsTheBackfillsOfEveryNode(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		writing := c.startBackfills()[0]
		c.blockSessions(func(from *endpoint) bool {
			return from.node == writing.instance.node && from.lane == replication.LaneLog && from.remote.node.region != east
		})
		c.submitWrite(writing, 0)
		c.task.SleepFor(time.Second)
		startBytes := c.countBackfilledBytes()
		c.task.SleepFor(time.Second)
		if byteCount := c.countBackfilledBytes() - startBytes; byteCount > guaranteedBytesPerSecond*2/3 {
			c.reportFailure("the backfills copied %d bytes in a second, expected at most 2/3 of the guarantee", byteCount)
		}
		c.network.isSessionBlocked = nil
	})
}

func TestBurstFromIdleWithinTheGuaranteeWaitsForNoOtherRegion(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithGuarantee()
		c.submitBurst(c.connectToNewVolumes(north, north, west, west), time.Second)
		c.task.SleepFor(2 * time.Second)
		for _, n := range c.listNodesOfRegion(east) {
			if count := n.instance.engine.GetMetrics().ThrottledWriteCount; count != 0 {
				c.reportFailure("node %s throttled %d writes, expected 0", n.name, count)
			}
		}
	})
}

// The mirror sends the dead owner's writes only after a delay, and beside the other nodes' new log.
func TestLossWindowHoldsAtTheGuaranteeWhenAnOwnerCrashes(t *testing.T) {
	t.Parallel()
	for _, nodesPerRegion := range []int{2, 3} {
		t.Run(fmt.Sprint(nodesPerRegion, " nodes"), func(t *testing.T) {
			runScenario(t, nodesPerRegion, time.Minute, func(c *scenario) {
				c.restartWithGuarantee()
				connections := c.connectToNewVolumes(slices.Repeat([]int{north}, 24)...)
				c.waitUntilRepaired()
				c.network.wanBytesPerSecond = guaranteedBytesPerSecond
				owner, writes := connections[0].instance.node, c.submitBurst(connections, 3*lossWindow)
				c.task.SleepFor(400 * time.Millisecond)
				owner.killProcess()
				c.beginOutage(owner, untilEnd)
				var maxLag time.Duration
				for endTime := c.now + 2*lossWindow; c.now < endTime; c.task.SleepFor(50 * time.Millisecond) {
					writes = slices.DeleteFunc(writes, func(o *operation) bool { return o.isAcknowledged && c.hasLeftRegion(o) })
					for _, o := range writes {
						if o.isAcknowledged {
							maxLag = max(maxLag, c.now-o.acknowledgeTime)
						}
					}
				}
				if t.Logf("maxLag=%s", maxLag); maxLag >= lossWindow {
					c.reportFailure("a write was in no other region %s after its acknowledgement", maxLag)
				}
			})
		})
	}
}

// The new owner serves once another region has the unconfirmed log, which the guarantee bounds.
func TestMirrorTakesOverInTimeAtTheGuarantee(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithGuarantee()
		connections := c.connectToNewVolumes(north)
		mirror, owner := c.waitUntilMirrorComplete(), c.connection.instance.node
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond
		c.submitBurst(connections, 2*lossWindow)
		c.task.SleepFor(200 * time.Millisecond)
		owner.killProcess()
		c.beginOutage(owner, untilEnd)
		t.Logf("takeoverTime=%s", c.requireWritableOn(mirror, maxPromotionTime))
	})
}

func (c *scenario) fetchAdvice() string {
	status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
	c.requireSuccess(err)
	return strings.Join(status.Advice, "\n")
}

func TestStatusAdvisesAGuaranteeOnlyAfterWritesWaitOnAHealthyLink(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(fastBytesPerSecond)
		connections := c.connectToNewVolumes(north)
		c.submitBurst(connections, 100*time.Millisecond)
		c.task.SleepFor(2 * time.Second)
		if advice := c.fetchAdvice(); advice != "" {
			c.reportFailure("the advice is %q although no write has waited", advice)
		}
		c.submitBurst(connections, 2*time.Second)
		c.task.SleepFor(lossWindow)
		if advice := c.fetchAdvice(); !strings.Contains(advice, "guaranteed_bandwidth") {
			c.reportFailure("the advice is %q, expected a value for guaranteed_bandwidth", advice)
		}
	})
}

func TestStatusWarnsOfALinkBelowTheGuarantee(t *testing.T) {
	const warning, maxWarningDelay = "below guaranteed_bandwidth", 20 * time.Second
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithGuarantee()
		connections := c.connectToNewVolumes(north, north)
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond
		c.submitBurst(connections, 3*lossWindow)
		for range 8 {
			c.task.SleepFor(time.Second)
			status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
			c.requireSuccess(err)
			if warnings := strings.Join(status.Warnings, "\n"); strings.Contains(warnings, warning) {
				c.reportFailure("the link delivers its guarantee, and the warnings are %q", warnings)
			}
		}
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond / 2
		c.submitBurst(connections, 2*lossWindow) // The first burst may be nearly delivered.
		startTime := c.now
		c.waitUntilWarning(warning)
		if delay := c.now - startTime; delay > maxWarningDelay {
			c.reportFailure("the warning appeared after %s, expected at most %s", delay, maxWarningDelay)
		}
	})
}
