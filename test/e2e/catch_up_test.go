package e2e_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/loadgen"
)

// The witness's link carries the whole load, and the standby's a quarter of it.
func TestRegionResynchronizesUnderMoreLoadThanItsLinkCarries(t *testing.T) {
	c := startCluster(t, "--region-timeout", "4s")
	c.runLocal("link", "east", "west", "--bandwidth", "3MB")
	load := c.startLoad(loadgen.VolumeSet{
		Prefix: "heavy", Count: 3, Region: "east", StandbyRegion: "west", Rate: 3000, WorkingSetBytes: 12 * mebibyte,
	})
	load.injectFault("west", "kill", "west")
	load.runPastRegionTimeout()
	load.runPastLossWindow()
	c.expectRegionState("failed", "west")
	c.runLocal("start", "west")
	c.waitUntilActive("west")
	load.expectLagWithinLossWindow(load.stopAndCheckLossless())
}
