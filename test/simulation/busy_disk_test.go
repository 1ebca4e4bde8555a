package simulation

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/nbd"
)

// Each probe, and each commit, waits for over 3 s behind a queue of reads that keep completing.
func TestDiskThatCompletesReadsIsNotHung(t *testing.T) {
	const queueDepth, operationsPerSecond = 100, 30
	t.Parallel()
	for name, writeInterval := range map[string]time.Duration{"probes": time.Hour, "commits": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 10*time.Second, func(c *scenario) {
				owner := c.owner.instance
				c.markRegionImpaired(east, untilEnd)
				owner.diskLimiter = rate.NewLimiter(operationsPerSecond, 1)
				writeTime := c.now + writeInterval
				for endTime := c.now + 30*time.Second; c.now < endTime; c.task.SleepFor(20 * time.Millisecond) {
					if err := owner.engine.CheckReadiness(); err != nil {
						c.reportFailure("the owner is not ready: %v", err)
						return
					}
					for c.connection.pendingCount < queueDepth {
						c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandBlockStatus, Length: sectorBytes}) // Small reads bypass diskLimiter.
					}
					if c.now >= writeTime {
						writeTime += writeInterval
						c.submitWrite(c.connection, 1)
					}
				}
				owner.diskLimiter = nil
				c.requireEpochAfter(10*time.Second, 1)
			})
		})
	}
}

// Only the writes hang, as in a frozen filesystem.
func TestCompletingReadsDoNotHideHungProbe(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		owner := c.owner.instance
		c.markRegionImpaired(east, untilEnd)
		c.startReads()
		owner.probeDelay = 5 * time.Second
		c.task.SleepFor(3 * time.Second)
		owner.probeDelay = 0
		if err := owner.engine.CheckReadiness(); err == nil {
			c.reportFailure("the owner is ready, although its probe has not finished")
		}
	})
}

// staysUnderReadLoad saturates the owner's disk with reads, and reports whether the volume stays on that node.
func (c *scenario) staysUnderReadLoad(peerLimit rate.Limit, duration time.Duration) bool {
	const queueDepth = 32
	mirror := c.waitUntilMirrorComplete()
	c.markRegionImpaired(east, untilEnd)
	c.owner.instance.diskLimiter, mirror.instance.diskLimiter = rate.NewLimiter(ownerDiskLimit, 1), rate.NewLimiter(peerLimit, 1)
	for endTime := c.now + duration; c.now < endTime && c.connection.isUsable(); c.task.SleepFor(20 * time.Millisecond) {
		for c.connection.pendingCount < queueDepth {
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandBlockStatus, Length: sectorBytes})
		}
	}
	c.owner.instance.diskLimiter, mirror.instance.diskLimiter = nil, nil
	return c.connection.isUsable()
}

const ownerDiskLimit = 200

// Both disks of the region have the same limit, and only one has a load. The load outlasts the peer's first measurement.
func TestReadLoadMakesNoEqualDiskSlow(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		if !c.staysUnderReadLoad(ownerDiskLimit, 140*time.Second) {
			c.reportFailure("the volume has left its node")
		}
	})
}

func TestReadLoadDoesNotHideALowerDiskLimit(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		if c.staysUnderReadLoad(10*ownerDiskLimit, maxSlowNodeTime) {
			c.reportFailure("the volume stays on a disk with a tenth of its peer's operations")
		}
	})
}

// One scan of fragmented blocks takes most of the peer's operations during its measurement.
func TestBusyPeerDoesNotHideALowerDiskLimit(t *testing.T) {
	const scanQueueTime = 150 * time.Millisecond
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		peer := c.waitUntilMirrorComplete().instance
		peer.onProbeBlockRead = func() {
			for isQueueShort := peer.diskLimiter != nil; isQueueShort; {
				isQueueShort = peer.reserveDisk(c.now) < scanQueueTime
			}
		}
		if c.staysUnderReadLoad(10*ownerDiskLimit, maxSlowNodeTime) {
			c.reportFailure("the volume stays on a disk with a tenth of its peer's operations")
		}
	})
}
