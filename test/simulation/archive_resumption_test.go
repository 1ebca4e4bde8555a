package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Each session can carry about half of the lost writes.
func TestArchiveCopyResumesAcrossSessionResets(t *testing.T) {
	const writeCount, writeBytes = 16, 8 * store.BlockSizeBytes
	const resetCount, resetInterval = 12, 8 * time.Second
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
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
		for range resetCount {
			c.task.SleepFor(resetInterval)
			for _, session := range c.owner.instance.endpoints {
				if session.lane == replication.LaneBulk {
					session.remote.resetEndpoint()
				}
			}
		}
		var err error
		if state := c.getFailover("first").State; state != "complete" {
			err = fmt.Errorf("the report is %s after %s, expected complete", state, resetCount*resetInterval)
		}
		knownissue.ExpectFailure(t, "An interrupted copy of lost writes starts again", err)
		c.network.wanBytesPerSecond = 0
	})
}
