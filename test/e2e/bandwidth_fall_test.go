package e2e_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
)

// checkLossWindowAfterFall runs heavy and light volumes in east, calls reduceBandwidth, and kills
// east once the writes that were acknowledged around that call are older than the loss window.
func (c *testCluster) checkLossWindowAfterFall(bytesPerSecond float64, reduceBandwidth func()) {
	c.t.Helper()
	load := c.startIncompressibleLoad(
		loadgen.VolumeSet{
			Prefix: "heavy", Count: 16, Region: "east", StandbyRegion: "west", Skew: 0.8,
			Rate: bytesPerSecond / blockBytes, WorkingSetBytes: 64 * mebibyte,
		},
		loadgen.VolumeSet{
			Prefix: "light", Count: 4, Region: "east", StandbyRegion: "west",
			Workload: loadgen.WorkloadCommit, Rate: 80, WorkingSetBytes: 4 * mebibyte,
		},
	)
	load.runPastLossWindow()
	reduceBandwidth()
	load.runPastLossWindow()
	if breachCount := c.sumMetric("east", "epochvol_lag_breaches_total"); breachCount != 0 {
		c.t.Errorf("breachCount=%g, expected 0", breachCount)
	}
	load.killRegion("east")
	load.waitForFailover("east")
	load.stopAndCheck(history.PromiseExactPrefix, history.PromiseLossWindow)
}

func TestLossWindowHoldsWhenBandwidthFallsToASixteenth(t *testing.T) {
	c := startCluster(t)
	c.checkLossWindowAfterFall(33e6, func() {
		c.runLocal("link", "east", "north", "--bandwidth", "2MB")
		c.runLocal("link", "east", "west", "--bandwidth", "2MB")
	})
}

func TestLossWindowHoldsWhenTheRemainingLinkIsTwelveTimesSlower(t *testing.T) {
	c := startCluster(t)
	c.runLocal("link", "east", "west", "--bandwidth", "25MB")
	c.runLocal("link", "east", "north", "--bandwidth", "2MB")
	c.checkLossWindowAfterFall(24e6, func() { c.runLocal("partition", "east", "west") })
}

// The links deliver exactly the guarantee, and a load of eight times that starts from idle.
func TestLossWindowHoldsAtTheGuaranteedBandwidth(t *testing.T) {
	c := startCluster(t, "--guaranteed-bandwidth", "3MB")
	c.runLocal("link", "east", "north", "--bandwidth", "3MB")
	c.runLocal("link", "east", "west", "--bandwidth", "3MB")
	c.checkLossWindowAfterFall(24e6, func() { c.runLocal("partition", "east", "west") })
}
