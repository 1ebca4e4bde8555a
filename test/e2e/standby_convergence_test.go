package e2e_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/loadgen"
)

// The witness's link carries the whole load, and the standby's a quarter of it.
func TestRegionResynchronizesUnderMoreLoadThanItsLinkCarries(t *testing.T) {
	c := startCluster(t, "--region-timeout", "4s")
	c.runLocal("link", "east", "west", "--bandwidth", "3MB")
	load := c.startIncompressibleLoad(loadgen.VolumeSet{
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

// The empty volume's verification ends while the other one still reads at the same sequence.
func TestVolumesOfAGroupAreVerifiedConcurrently(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "1ms,1ms,1ms")
	c.createVolume("empty", "1GiB", "east", "--group", "both")
	c.createVolume("filled", "1GiB", "east", "--group", "both")
	_, err := c.writeChunks("filled", 64)
	requireSuccess(t, err)
	for range 10 {
		c.verifyVolumes()
	}
}
