package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/test/knownissue"
)

func checkDuration(name string, actual, limit time.Duration) error {
	if actual > limit {
		return fmt.Errorf("the %s took %s, expected at most %s", name, actual, limit)
	}
	return nil
}

// Neither node is slower than its peer, so neither gets a verdict.
func TestOverloadedMirrorTakesOverInTime(t *testing.T) {
	runScenario(t, 2, untilEnd, func(c *scenario) {
		c.selectLargeVolume(0)
		mirror := c.waitUntilMirrorComplete()
		c.markRegionImpaired(east, time.Minute)
		for _, n := range []*node{c.owner, mirror} {
			c.limitCPU(n.instance.process, 12*time.Millisecond, 20*time.Millisecond, untilEnd)
			c.addDelayFor(&n.instance.diskDelay, 400*time.Millisecond, untilEnd)
		}
		c.startClosedLoop(c.connection, 32, 3*time.Second)
		c.task.SleepFor(2 * time.Second)
		startTime := c.now
		c.requireSuccess(c.checkOwnerCrash(10 * time.Second))
		knownissue.ExpectFailure(t, "A takeover is slow on an overloaded mirror",
			checkDuration("takeover", c.now-startTime, promisedTakeoverTime), "the takeover took")
	})
}

// The mirror's disk takes 1 s for a full commit. Over 40 MiB are only in its tail when the owner crashes.
func TestMirrorWithABacklogTakesOverInTime(t *testing.T) {
	const diskBytesPerSecond, writtenBytes = 4 << 20, 128 << 20
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.callFaultPercent, c.scrubRate, c.preemptionPercent, c.maxRetainedBytes = 0, 0, 0, replication.DefaultMaxRetainedBytes
		c.prepareLinks(fastBytesPerSecond)
		c.restartNode(c.waitUntilMirrorComplete()) // It gets the new settings too.
		c.waitUntilRepaired()
		c.connectToOwner()
		c.writeBlocks(0)
		mirror, epoch := c.waitUntilMirrorComplete(), c.group.record.Epoch
		c.markRegionImpaired(east, time.Minute)
		mirror.instance.diskBytesPerSecond = diskBytesPerSecond
		for range writtenBytes / maxVolumeBytes {
			c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})))
		}
		startTime := c.now
		c.requireSuccess(c.checkOwnerCrash(time.Minute))
		takeoverTime := c.now - startTime
		c.requireLostWriteCount(epoch, 0)
		mirror.instance.diskBytesPerSecond = 0
		knownissue.ExpectFailure(t, "A takeover is slow if the mirror's disk has a backlog",
			checkDuration("takeover", takeoverTime, promisedTakeoverTime), "the takeover took")
	})
}

// backfillRate scales the fleet's case, in which a loaded node copied gigabytes for its next mirrors.
func TestFailbackWithoutAFormerMirrorsCopyEndsInTime(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.backfillRate = 48 << 10
		c.selectLargeVolume(0)
		c.failOverAndWrite()
		for offset := uint64(0); offset < largeVolumeBlockCount*store.BlockSizeBytes; offset += 1 << 20 {
			c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: 1 << 20})))
		}
		c.repairCluster()
		startTime := c.now
		c.requestFailback()
		c.requireSuccess(c.pollCheck(5*time.Minute, func() error {
			if region := c.group.record.Owner.Region; region != regionNames[east] {
				return fmt.Errorf("the owner is in %s, expected %s", region, regionNames[east])
			}
			return nil
		}))
		knownissue.ExpectFailure(t, "A failback waits for whole copies of its mirrors",
			checkDuration("failback", c.now-startTime, time.Minute), "the failback took")
	})
}
