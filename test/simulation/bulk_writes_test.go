package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

func (c *scenario) connectToLargeVolume(name string) *connection {
	c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
		Names: []string{name}, Region: regionNames[east], StandbyRegion: regionNames[north],
	})
	c.connectToOwner()
	return c.connection
}

// Other volumes leave less of the budget than the bulk write needs.
func TestSmallWriteOvertakesABulkWriteThatWaitsForTheBudget(t *testing.T) {
	const bulkBlockCount, fillingVolumeCount, maxLatency = 30, 22, 20 * time.Millisecond
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(fastBytesPerSecond)
		others := c.connectToVolumes(fillingVolumeCount)
		c.preemptionPercent = 0 // After pauses of over 10 ms, the bulk write would arrive before the budget is used.
		writing := c.connectToLargeVolume("mixed")
		c.writeBlocks(0)
		c.task.SleepFor(200 * time.Millisecond)
		for index := range (flow.MinBudgetBytes - maxVolumeBytes) / burstWriteBytes {
			c.submitRequest(others[index%len(others)], nbd.Request{Command: nbd.CommandWrite, Length: burstWriteBytes})
		}
		c.task.SleepFor(10 * time.Millisecond)
		bulk := c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: bulkBlockCount * store.BlockSizeBytes})
		c.task.SleepFor(2 * time.Millisecond)
		disjoint := c.submitWrite(writing, bulkBlockCount)
		if c.task.SleepFor(maxLatency); !disjoint.isAcknowledged || bulk.isCompleted {
			c.reportFailure("small isAcknowledged=%t bulk isCompleted=%t, expected a reply to the small write alone",
				disjoint.isAcknowledged, bulk.isCompleted)
		}
		overlapping := c.submitWrite(writing, bulkBlockCount-1)
		c.requireSuccess(c.awaitOperation(c.task, overlapping))
		if bulk.sequence == 0 || bulk.sequence > overlapping.sequence {
			c.reportFailure("the bulk write has sequence %d, and a later overlapping one %d", bulk.sequence, overlapping.sequence)
		}
	})
}

// Every commit takes 5 ms, so a bulk load that never pauses makes each small write wait for one.
func TestBulkLoadPausesBesideALightVolume(t *testing.T) {
	const commitTime, queueDepth, lightWriteCount = 5 * time.Millisecond, 4, 20
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.cluster.Replication.GuaranteedBandwidth = fastBytesPerSecond
		c.prepareLinks(fastBytesPerSecond)
		bulk, light := c.connectToLargeVolume("bulk"), c.connectToLargeVolume("light")
		c.maxDiskLatency = 100 * time.Microsecond
		c.addDelayFor(&c.owner.instance.diskDelay, commitTime, untilEnd)
		countBulkWrites := func(hasLightVolume bool) (writeCount int) {
			for step := range 37 * lightWriteCount {
				for ; bulk.pendingCount < queueDepth; writeCount++ {
					c.submitRequest(bulk, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
				}
				if hasLightVolume && step%37 == 0 {
					c.submitWrite(light, 0)
				}
				c.task.SleepFor(time.Millisecond)
			}
			return writeCount
		}
		aloneCount, besideCount := countBulkWrites(false), countBulkWrites(true)
		if percent := 100 * besideCount / aloneCount; percent < 45 || percent > 70 {
			c.reportFailure("the bulk load keeps %d%% of its %d writes, expected 45 to 70%%", percent, aloneCount)
		}
	})
}
