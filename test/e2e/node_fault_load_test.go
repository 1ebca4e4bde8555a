package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/loadgen"
)

// These tests measure at the clients what a failed, slow or drained node costs under load.

const (
	medianPromotionTarget = 5 * time.Second
	worstPromotionTarget  = 6 * time.Second
	hungDiskDetectionTime = 2 * time.Second
	otherVolumeTarget     = 200 * time.Millisecond
	handoverPauseTarget   = 500 * time.Millisecond
	slowNodeTarget        = 15 * time.Second
	latencyRatioTarget    = 2
	// sustainableRateShare is the offered share of the closed-loop rate, with -targets.
	sustainableRateShare = 0.7
)

var allRegions = []string{"east", "west", "north"}

// loadedCluster has three nodes in each region, the database mix, and an attachment that carries
// both an appendWriter and pgbench.
type loadedCluster struct {
	*testCluster
	load                *testLoad
	attached            *attachment
	writer              *appendWriter
	stopAndCheckPgbench func()
}

// measureSustainableRate returns the blocks per second of the database mix in a closed loop.
func (c *testCluster) measureSustainableRate(regions []string, volumeCount int) float64 {
	c.t.Helper()
	options := loadgen.Options{Cluster: c.config, Seed: 1, Warmup: 2 * time.Second}
	for _, region := range regions {
		options.Sets = append(options.Sets, loadgen.VolumeSet{
			Prefix: "calibration-" + region, Region: region, Count: volumeCount, Depth: 4,
			WorkingSetBytes: uint64(2*volumeCount) * mebibyte,
		})
	}
	result, err := loadgen.RunBenchmark(c.t.Context(), options, 4*time.Second)
	requireSuccess(c.t, err)
	c.t.Logf("sustainable rate: %.0f blocks/s", result.BlocksPerSecond)
	return result.BlocksPerSecond
}

// startLoadedCluster adds volumes in each of regions to options.
func startLoadedCluster(t *testing.T, regions []string, options loadgen.Options) *loadedCluster {
	t.Helper()
	c := &loadedCluster{testCluster: startCluster(t, "--nodes-per-region", "3")}
	volumeCount, rate := selectSize(6, 9, 24), selectSize(300.0, 900, 0)
	if *checksTargets {
		rate = sustainableRateShare * c.measureSustainableRate(regions, volumeCount)
	}
	for _, region := range regions {
		sets := buildVolumeSets(region, "", volumeCount, rate/float64(len(regions)))
		options.Sets = append(options.Sets, sets...)
	}
	c.attached = c.createAttachment("--size", "2560MiB")
	c.stopAndCheckPgbench = c.attached.startPgbench()
	c.load = c.startLoadWithOptions(options)
	c.waitForCompleteMirrors()
	return c
}

// startMeasurement returns the owner of the attached volume, and every volume by name.
func (c *loadedCluster) startMeasurement() (owner string, volumes map[string]*volume) {
	volumes = map[string]*volume{}
	for _, v := range runForMessages[volume](c.testCluster, "volume", "list") {
		volumes[v.Name] = v
	}
	c.writer = c.attached.startWriter()
	c.load.ResetVolumeStatistics()
	return volumes["attached"].Node, volumes
}

// listOutages returns the longest outage of each selected volume, in ascending order.
func (c *loadedCluster) listOutages(before map[string]*volume, isSelected func(*volume) bool) []time.Duration {
	var outages []time.Duration
	for _, v := range c.load.GetVolumeStatistics() {
		if isSelected(before[v.Name]) {
			// An owner that is cut off acknowledges writes for a while, so the stall alone is too short.
			outages = append(outages, max(v.LongestRecovery, v.LongestStall))
		}
	}
	slices.Sort(outages)
	return outages
}

func (c *loadedCluster) waitUntilWritableWithout(nodeName string) {
	c.t.Helper()
	c.waitForVolumes("an owner other than "+nodeName, func(v *volume) bool { return v.GetNode() != nodeName })
	c.load.waitUntilWritable()
	c.writer.waitForProgress()
}

// countMoves returns the changes of owner since before, and checks that no volume has left its region.
func (c *loadedCluster) countMoves(before map[string]*volume) (moveCount int) {
	c.t.Helper()
	for _, v := range c.listVolumes() {
		moveCount += int(v.Epoch - before[v.Name].Epoch)
		if expected := before[v.Name].Region; v.Region != expected {
			c.t.Errorf("volume %s is in region %s, expected %s", v.Name, v.Region, expected)
		}
	}
	c.t.Logf("moves: %d among %d volumes", moveCount, len(before))
	return moveCount
}

// stopAndCheckClients checks that no client had an error, a wrong read, a lost write or a new export name.
func (c *loadedCluster) stopAndCheckClients() {
	c.t.Helper()
	c.writer.stopAndCheckLossless(c.attached.uri)
	if _, result := c.load.stopAndCheck(); result.LostWriteCount != 0 {
		c.t.Errorf("%d acknowledged writes are lost, expected 0", result.LostWriteCount)
	}
	c.stopAndCheckPgbench()
	c.expectVolumes("generation 1", func(v *volume) bool { return v.GetGeneration() == 1 })
}

func runOwnerFaults(t *testing.T, prepareCluster func(*testing.T) *loadedCluster) {
	markParallel(t)
	for name, fault := range map[string]struct {
		subcommand    string
		flags         []string
		detectionTime time.Duration
	}{
		"killed":    {subcommand: "kill"},
		"paused":    {subcommand: "pause"},
		"cut_off":   {subcommand: "slow", flags: []string{"--isolated"}},
		"hung_disk": {subcommand: "slow", flags: []string{"--disk-hung"}, detectionTime: hungDiskDetectionTime},
	} {
		t.Run(name, func(t *testing.T) {
			c := prepareCluster(t)
			owner, before := c.startMeasurement()
			c.load.runFor(3 * time.Second)
			t.Logf("stall before the fault: %.3f s", c.load.summarizeVolumes("").LongestStall.Seconds())
			c.load.injectFault("east", fault.subcommand, append([]string{owner}, fault.flags...)...)
			c.waitUntilWritableWithout(owner)
			// The new mirrors' backfills must not stall other volumes either.
			c.load.runFor(2 * time.Second)
			outages := c.listOutages(before, func(v *volume) bool { return v.Node == owner })
			for description, isSelected := range map[string]func(*volume) bool{
				"stall of volumes with their standby there": func(v *volume) bool { return v.StandbyNode == owner },
				"stall of other volumes":                    func(v *volume) bool { return v.Node != owner && v.StandbyNode != owner },
			} {
				if stalls := c.listOutages(before, isSelected); len(stalls) > 0 {
					reportDuration(t, description, slices.Max(stalls), otherVolumeTarget)
				}
			}
			c.countMoves(before)
			c.stopAndCheckClients()
			worstTarget := worstPromotionTarget + fault.detectionTime
			reportDuration(t, "median outage", outages[len(outages)/2], medianPromotionTarget+fault.detectionTime)
			reportDuration(t, "worst outage", slices.Max(outages), worstTarget)
			reportDuration(t, "pause through attach", c.writer.longestPause, worstTarget)
		})
	}
}

func TestLoadedOwnerFails(t *testing.T) {
	runOwnerFaults(t, func(t *testing.T) *loadedCluster {
		return startLoadedCluster(t, allRegions, loadgen.Options{})
	})
}

func TestLoadedOwnerFailsAfterRegion(t *testing.T) {
	runOwnerFaults(t, func(t *testing.T) *loadedCluster {
		c := startLoadedCluster(t, []string{"east"}, loadgen.Options{})
		c.load.injectFault("west", "kill", "west")
		waitUntil(t, "region west has failed", func() error {
			if state := c.getRegion("west").GetState(); state != "failed" {
				return fmt.Errorf("its state is %s", state)
			}
			return nil
		})
		// A mirror can be promoted once the followers in west are retired, which no listing shows.
		c.load.runFor(3 * time.Second)
		return c
	})
}

func TestLoadedOwnerBecomesSlow(t *testing.T) {
	markParallel(t)
	const sampleDuration = 6 * time.Second
	// A rate limit makes any disk slow. A tenth of the speed of tmpfs is still fast, so that
	// fault need not move a volume, and only the latency target says something about it.
	const relativeFault = "tenth of the speed"
	flags := map[string]string{"disk": "--disk-iops=60", "network": "--delay=50ms", "cpu": "--cpu=10"}
	if *checksTargets {
		flags[relativeFault] = "--disk-factor=10"
	}
	for name, flag := range flags {
		t.Run(name, func(t *testing.T) {
			c := startLoadedCluster(t, allRegions, loadgen.Options{})
			owner, before := c.startMeasurement()
			earlier := c.load.MeasureCommitLatencies(sampleDuration)
			c.load.injectFault("east", "slow", owner, flag)
			c.load.runFor(slowNodeTarget)
			var ratios []float64
			for volumeName, later := range c.load.MeasureCommitLatencies(sampleDuration) {
				if earlier[volumeName].Count == 0 && !*checksTargets {
					continue
				}
				ratio := later.P99 / earlier[volumeName].P99
				ratios = append(ratios, ratio)
				if *checksTargets && (later.Count == 0 || ratio > latencyRatioTarget) {
					t.Errorf("volume %s from %s has the commits %+v after %+v, expected at most %d times the p99",
						volumeName, before[volumeName].Node, later, earlier[volumeName], latencyRatioTarget)
				}
			}
			slices.Sort(ratios)
			t.Logf("ratio of commit p99: median %.2f, worst %.2f", ratios[len(ratios)/2], slices.Max(ratios))
			if name != relativeFault {
				c.waitUntilWritableWithout(owner)
			}
			c.countMoves(before)
			c.runLocal("slow", owner)
			c.stopAndCheckClients()
		})
	}
}

func TestLoadedOwnerIsDrained(t *testing.T) {
	c := startLoadedCluster(t, allRegions, loadgen.Options{})
	owner, before := c.startMeasurement()
	c.runCommand("node", "drain", owner)
	c.waitUntilWritableWithout(owner)
	pauses := c.listOutages(before, func(v *volume) bool { return v.Node == owner })
	c.countMoves(before)
	c.stopAndCheckClients()
	reportDuration(t, "median pause", pauses[len(pauses)/2], handoverPauseTarget)
	reportDuration(t, "worst pause", slices.Max(pauses), handoverPauseTarget)
	reportDuration(t, "pause through attach", c.writer.longestPause, handoverPauseTarget)
}

func TestLoadedClusterMovesFewVolumesInBurst(t *testing.T) {
	burst := loadgen.Options{BurstFactor: 3, BurstStart: 5 * time.Second, BurstDuration: 20 * time.Second}
	c := startLoadedCluster(t, allRegions, burst)
	_, before := c.startMeasurement()
	c.load.runFor(burst.BurstStart + burst.BurstDuration + 3*time.Second)
	if moveCount, limit := c.countMoves(before), len(before)/10; *checksTargets && moveCount > limit {
		t.Errorf("the burst caused %d moves, expected at most %d", moveCount, limit)
	}
	c.stopAndCheckClients()
}
