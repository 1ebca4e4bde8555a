package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

// An overwritten version stays live until the overwrite is confirmed, and the burst exceeds the store.
func TestBurstOfOverwritesDoesNotFillTheStore(t *testing.T) {
	t.Parallel()
	const writeBytes = 8 * store.BlockSizeBytes
	for name, bytesPerSecond := range map[string]int{"slow link": remainingBytesPerSecond, "fast link": fastBytesPerSecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.restartWithCapacity(smallCapacityBytes)
				writing := c.connectToVolumes(1)[0]
				c.network.wanBytesPerSecond, c.maxDiskLatency = bytesPerSecond, time.Millisecond
				var last *operation
				for range 3 * smallCapacityBytes / writeBytes {
					last = c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes})
				}
				c.waitUntilTrue("every write is acknowledged", func() bool { return last.isAcknowledged })
			})
		})
	}
}
