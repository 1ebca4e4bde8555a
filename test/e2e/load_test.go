package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
)

const (
	blockBytes = 4096
	mebibyte   = 1 << 20
	// promisedRecoveryTime is the longest outage that the loss of a region may cause.
	promisedRecoveryTime = 2 * time.Minute
	// smallMachineCoreCount is the largest number of cores that gets the smallest sizes.
	smallMachineCoreCount = 4

	// The targets that more than one test checks.
	recoveryTarget  = 15 * time.Second
	stallTarget     = 500 * time.Millisecond
	movePauseTarget = time.Second
)

var checksTargets = flag.Bool("targets", false, "use the full sizes, run one test at a time, and fail if a time or throughput target is missed")

// failoverPromises are the promises that every failover with a loss must put to the test.
var failoverPromises = []history.Promise{
	history.PromiseExactPrefix, history.PromiseLossWindow, history.PromiseLossReport,
	history.PromiseSynchronousDurability, history.PromiseOutdatedExport,
}

// selectSize returns the value for a small machine, for any other machine, or for -targets.
func selectSize[Value any](small, regular, full Value) Value {
	switch {
	case *checksTargets:
		return full
	case runtime.GOMAXPROCS(0) <= smallMachineCoreCount:
		return small
	}
	return regular
}

// reportDuration logs a measured time. Only with -targets does it fail the test unless the time is below target.
func reportDuration(t *testing.T, name string, measured, target time.Duration) {
	t.Helper()
	t.Logf("%s: %.3f s (target: under %s)", name, measured.Seconds(), target)
	if *checksTargets && measured >= target {
		t.Errorf("%s is %s, expected under %s", name, measured, target)
	}
}

// buildVolumeSets returns the sets REGION-async and REGION-sync, with the database workload. A quarter of the
// volumes and a tenth of the rate are synchronous. An empty standbyRegion spreads the standbys.
func buildVolumeSets(region, standbyRegion string, volumeCount int, blocksPerSecond float64) []loadgen.VolumeSet {
	buildSet := func(mode string, count int, rate float64) loadgen.VolumeSet {
		return loadgen.VolumeSet{
			Prefix: region + "-" + mode, Mode: mode, Count: count, Rate: rate, Skew: 0.8,
			Region: region, StandbyRegion: standbyRegion, WorkingSetBytes: uint64(count+16) * mebibyte,
		}
	}
	syncCount := max(1, volumeCount/4)
	return []loadgen.VolumeSet{buildSet("async", volumeCount-syncCount, 0.9*blocksPerSecond), buildSet("sync", syncCount, 0.1*blocksPerSecond)}
}

// testLoad is a running load whose history is recorded.
type testLoad struct {
	*loadgen.Run
	t       *testing.T
	cluster *testCluster
}

// startLoad returns once every volume is protected and has committed a write. The load ends with the test.
func (c *testCluster) startLoad(sets ...loadgen.VolumeSet) *testLoad {
	c.t.Helper()
	return c.startLoadWithOptions(loadgen.Options{Sets: sets})
}

// startIncompressibleLoad is startLoad for a test that sizes its load against a link's bandwidth.
func (c *testCluster) startIncompressibleLoad(sets ...loadgen.VolumeSet) *testLoad {
	c.t.Helper()
	return c.startLoadWithOptions(loadgen.Options{Sets: sets, IsIncompressible: true})
}

// startLoadWithOptions is startLoad. It sets the cluster, the seed and the history of options.
func (c *testCluster) startLoadWithOptions(options loadgen.Options) *testLoad {
	c.t.Helper()
	options.Cluster, options.Seed, options.Keep = c.config, 1, true
	options.HistoryPath = filepath.Join(c.t.TempDir(), "load.history")
	run, err := loadgen.StartRun(c.t.Context(), options)
	requireSuccess(c.t, err)
	c.t.Cleanup(func() {
		if err := run.Close(); err != nil {
			c.t.Error(err)
		}
	})
	l := &testLoad{Run: run, t: c.t, cluster: c}
	l.waitUntilWritable()
	c.waitUntilProtected()
	return l
}

// startEastLoad starts a moderate load on volumes whose owner is in east, standby in west and witness in north.
func (c *testCluster) startEastLoad() *testLoad {
	c.t.Helper()
	return c.startLoad(buildEastVolumeSets()...)
}

func buildEastVolumeSets() []loadgen.VolumeSet {
	return buildVolumeSets("east", "west", selectSize(8, 16, 100), selectSize(300.0, 800, 5000))
}

// setOneRemoteCopy is for tests that need witnesses without data.
func setOneRemoteCopy(sets []loadgen.VolumeSet) []loadgen.VolumeSet {
	for index := range sets {
		sets[index].RemoteCopies = 1
	}
	return sets
}

// startFleetLoad starts the same load in each region. The parameters are totals.
func (c *testCluster) startFleetLoad(volumeCount int, blocksPerSecond float64) *testLoad {
	c.t.Helper()
	return c.startLoad(c.buildFleetSets(volumeCount, blocksPerSecond)...)
}

func (c *testCluster) buildFleetSets(volumeCount int, blocksPerSecond float64) []loadgen.VolumeSet {
	var sets []loadgen.VolumeSet
	for index, region := range c.config.Regions {
		regionCount := len(c.config.Regions)
		sets = append(sets, buildVolumeSets(region, "", (volumeCount+index)/regionCount, blocksPerSecond/float64(regionCount))...)
	}
	return sets
}

// runFor lets the load run for duration, and fails the test if any request has failed.
func (l *testLoad) runFor(duration time.Duration) {
	l.t.Helper()
	time.Sleep(duration)
	requireSuccess(l.t, l.GetError())
}

// runPastLossWindow runs until some writes are old enough for the loss window's promise.
func (l *testLoad) runPastLossWindow() {
	l.t.Helper()
	l.runFor(history.LossWindow + time.Second)
}

// runPastRegionTimeout runs for longer than a failover would take to start.
func (l *testLoad) runPastRegionTimeout() {
	l.t.Helper()
	l.runFor(l.cluster.config.Timeouts.RegionTimeout * 3 / 2)
}

func (l *testLoad) waitUntilWritable() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), defaultTimeout)
	defer cancel()
	requireSuccess(l.t, l.WaitUntilWritable(ctx))
}

// injectFault records the time of a fault of region, and runs the subcommand of `local`.
func (l *testLoad) injectFault(region, subcommand string, targets ...string) {
	l.t.Helper()
	l.ResetVolumeStatistics()
	l.NoteFault(region)
	l.cluster.runLocal(subcommand, targets...)
}

// killRegion kills a region together with its links. A kill alone would let the WAN deliver the log
// that is in flight, and then usually no write is lost. It ends every partition.
func (l *testLoad) killRegion(region string) {
	l.t.Helper()
	l.injectFault(region, "partition", region)
	l.cluster.runLocal("kill", region)
	l.cluster.runLocal("heal")
}

// waitForFailover waits until every volume is writable outside region, checks the promised
// recovery time, and returns the longest time from the fault to a volume's first commit.
func (l *testLoad) waitForFailover(region string) time.Duration {
	l.t.Helper()
	waitUntil(l.t, "every volume is writable outside "+region, func() error {
		for _, volume := range l.GetVolumeStatistics() {
			if volume.Region == region || !volume.IsWritable {
				return fmt.Errorf("volume is %+v", volume)
			}
		}
		return nil
	})
	recoveryTime := l.summarizeVolumes("").LongestRecovery
	if recoveryTime == 0 || recoveryTime > promisedRecoveryTime {
		l.t.Errorf("the recovery time is %s, expected above 0 and at most %s", recoveryTime, promisedRecoveryTime)
	}
	return recoveryTime
}

// summarizeVolumes returns the sums and maxima of the volumes whose name contains namePart.
func (l *testLoad) summarizeVolumes(namePart string) (total loadgen.VolumeStatistics) {
	for _, volume := range l.GetVolumeStatistics() {
		if strings.Contains(volume.Name, namePart) {
			total.WrittenBytes += volume.WrittenBytes
			total.RefusalCount += volume.RefusalCount
			total.RecoveryCount += volume.RecoveryCount
			total.LongestStall = max(total.LongestStall, volume.LongestStall)
			total.MaxCommitLatency = max(total.MaxCommitLatency, volume.MaxCommitLatency)
			total.LongestRecovery = max(total.LongestRecovery, volume.LongestRecovery)
		}
	}
	return total
}

// stopAndCheck ends the load, reads everything back, and checks the history against every promise.
// The history must have at least one case of each of testedPromises.
func (l *testLoad) stopAndCheck(testedPromises ...history.Promise) (*loadgen.Result, *history.Result) {
	l.t.Helper()
	result, err := l.StopLoad(l.t.Context())
	requireSuccess(l.t, err)
	checkResult, err := l.CheckHistory()
	requireSuccess(l.t, err)
	for _, promise := range append([]history.Promise{history.PromiseDataIntegrity, history.PromiseNoStaleRead}, testedPromises...) {
		if checkResult.Promises[promise].CaseCount == 0 {
			l.t.Errorf("the history has no case of the promise %s", checkResult.Promises[promise].Name)
		}
	}
	l.t.Logf("history: volumes=%d blocks_per_second=%.0f operations=%d failovers=%d lost_writes=%d max_loss_seconds=%.3f max_lag_seconds=%.3f",
		checkResult.VolumeCount, result.BlocksPerSecond, checkResult.OperationCount, checkResult.FailoverCount, checkResult.LostWriteCount, checkResult.MaxLossSeconds, result.Lag.Max/1000)
	return result, checkResult
}

// stopAndCheckLossless is stopAndCheck for a run that may neither lose a write nor change an export name.
// It then compares every standby with its owner.
func (l *testLoad) stopAndCheckLossless() *loadgen.Result {
	l.t.Helper()
	result, checkResult := l.stopAndCheck()
	if checkResult.LostWriteCount != 0 {
		l.t.Errorf("%d acknowledged writes are lost, expected 0", checkResult.LostWriteCount)
	}
	l.cluster.expectVolumes("generation 1", func(v *volume) bool { return v.GetGeneration() == 1 })
	l.cluster.verifyVolumes()
	return result
}

// expectLagWithinLossWindow checks both the load's samples and the nodes' own count of breaches.
func (l *testLoad) expectLagWithinLossWindow(result *loadgen.Result) {
	l.t.Helper()
	maxLag, breachCount := time.Duration(result.Lag.Max*float64(time.Millisecond)), l.cluster.getStatus().GetLagBreachCount()
	if result.Lag.Count == 0 || maxLag >= history.LossWindow || breachCount != 0 {
		l.t.Errorf("maxLag=%s sampleCount=%d breachCount=%d, expected a lag under %s", maxLag, result.Lag.Count, breachCount, history.LossWindow)
	}
}
