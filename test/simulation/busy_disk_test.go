package simulation

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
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

// Both disks of the region have the same limit, and only one has a load.
func TestReadLoadMakesNoEqualDiskSlow(t *testing.T) {
	const queueDepth, operationsPerSecond = 32, 200
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.markRegionImpaired(east, untilEnd)
		for _, n := range c.listNodesOfRegion(east) {
			n.instance.diskLimiter = rate.NewLimiter(operationsPerSecond, 1)
		}
		for endTime := c.now + 20*time.Second; c.now < endTime && c.connection.isUsable(); c.task.SleepFor(20 * time.Millisecond) {
			for c.connection.pendingCount < queueDepth {
				c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandBlockStatus, Length: sectorBytes})
			}
		}
		var err error
		if !c.connection.isUsable() {
			err = errors.New("the volume has left its node")
		}
		knownissue.ExpectFailure(t, "Many small reads can make a healthy disk count as slow", err)
		for _, n := range c.listNodesOfRegion(east) {
			n.instance.diskLimiter = nil
		}
	})
}
