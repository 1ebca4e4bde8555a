package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// startSlowArchiveCopy loses writes whose copy needs 16 s of the link.
func (c *scenario) startSlowArchiveCopy() {
	const writeCount, writeBytes = 16, 8 * store.BlockSizeBytes
	c.blockRemoteLog()
	for range writeCount {
		c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes})
	}
	c.task.SleepFor(time.Second)
	c.failHomeRegion()
	c.requireLostWriteCount(1, writeCount)
	c.endAllFaults()
	c.blockArchiveCopies()
	c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)

	c.network.wanBytesPerSecond, c.network.isCallLost = writeBytes, nil
}

// Each session can carry about half of the lost writes.
func TestArchiveCopyResumesAcrossSessionResets(t *testing.T) {
	const resetCount, resetInterval = 12, 8 * time.Second
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.startSlowArchiveCopy()
		for range resetCount {
			c.task.SleepFor(resetInterval)
			for _, session := range c.owner.instance.endpoints {
				if session.lane == replication.LaneBulk {
					session.remote.resetEndpoint()
				}
			}
		}
		if state := c.getFailover("first").State; state != "complete" {
			c.reportFailure("the report is %s after %s, expected complete", state, resetCount*resetInterval)
		}
		c.network.wanBytesPerSecond = 0
	})
}

func TestArchiveCopyIsWholeAfterARestartOfItsDestination(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.startSlowArchiveCopy()
		c.cluster.Timeouts.RegionTimeout = time.Minute
		c.task.SleepFor(12 * time.Second)
		c.restartNode(c.standby)
		c.network.wanBytesPerSecond = 0
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.repairCluster()
		c.requireListedSequences(3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18)
	})
}
