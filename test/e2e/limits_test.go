package e2e_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/loadgen"
)

// getDeliveredBytes returns what the emulated WAN has carried in one direction.
func (c *testCluster) getDeliveredBytes(fromRegion, toRegion string) (deliveredBytes uint64) {
	c.t.Helper()
	for _, counter := range c.getLocalStatus().Counters {
		if counter.FromRegion == fromRegion && counter.ToRegion == toRegion {
			deliveredBytes += counter.DeliveredBytes
		}
	}
	return deliveredBytes
}

func TestOverloadSlowsHeavyWritersAndBoundsTheLag(t *testing.T) {
	const (
		overloadFactor    = 3
		overloadDuration  = 20 * time.Second
		utilizationTarget = 0.7
	)
	c := startCluster(t)
	bandwidth := selectSize(2_000_000, 4_000_000, 40_000_000)
	// With an unlimited link to the witness, the log could take that route.
	for _, region := range []string{"west", "north"} {
		c.runLocal("link", "east", region, "--bandwidth", strconv.Itoa(bandwidth))
	}
	load := c.startIncompressibleLoad(
		loadgen.VolumeSet{
			Prefix: "heavy", Count: 8, Region: "east", StandbyRegion: "west", Skew: 0.8, WorkingSetBytes: 64 * mebibyte,
			Rate: float64(overloadFactor * bandwidth / blockBytes),
		},
		// Each node of east owns one, beside four heavy volumes.
		loadgen.VolumeSet{Prefix: "light", Count: 2, Region: "east", StandbyRegion: "west", Workload: loadgen.WorkloadCommit, Rate: 20, WorkingSetBytes: 2 * mebibyte},
	)
	startTime, initialLinkBytes, initialWrittenBytes := time.Now(), c.getDeliveredBytes("east", "west"), load.summarizeVolumes("").WrittenBytes
	load.runFor(overloadDuration)
	linkBytes, writtenBytes := c.getDeliveredBytes("east", "west")-initialLinkBytes, load.summarizeVolumes("").WrittenBytes-initialWrittenBytes
	capacityBytes := float64(bandwidth) * time.Since(startTime).Seconds()
	utilization, goodput := float64(linkBytes)/capacityBytes, float64(writtenBytes)/capacityBytes
	t.Logf("the link of %d B/s was %.1f%% used, and acknowledged writes were %.1f%% of it (target: %.0f%%)", bandwidth, 100*utilization, 100*goodput, 100*utilizationTarget)
	if *checksTargets && min(utilization, goodput) < utilizationTarget {
		t.Errorf("utilization=%.3f goodput=%.3f, expected at least %g", utilization, goodput, utilizationTarget)
	}
	if goodput == 0 || goodput > overloadFactor-1 {
		t.Errorf("acknowledged writes were %.2f times the link's capacity, expected the writers to slow down from %d", goodput, overloadFactor)
	}
	reportDuration(t, "longest stall of a light volume", load.summarizeVolumes("light").LongestStall, stallTarget)
	c.waitForVolume("heavy-1", "is_throttled", (*volume).GetIsThrottled)

	result, _ := load.stopAndCheck()
	if result.RefusalCount != 0 || result.Recovery.Count != 0 {
		t.Errorf("refusalCount=%d reconnectionCount=%d, expected 0", result.RefusalCount, result.Recovery.Count)
	}
	load.expectLagWithinLossWindow(result)
	c.expectNoFailover()
	// A volume is also `protected` while its standby is behind and its witness has the rest.
	waitUntil(t, "every standby has caught up", func() error {
		if groupCount := c.sumMetric("east", "epochvol_witness_active_groups"); groupCount != 0 {
			return fmt.Errorf("the log of %g groups goes to the witness", groupCount)
		}
		return nil
	})
	c.verifyVolumes()
}

func TestLagStaysInTheWindowWhenSaturatedLinksLoseMostOfTheirBandwidth(t *testing.T) {
	c := startCluster(t)
	bandwidth := selectSize(8_000_000, 8_000_000, 40_000_000)
	limitLinks := func(bandwidth int) {
		for _, region := range []string{"west", "north"} {
			c.runLocal("link", "east", region, "--bandwidth", strconv.Itoa(bandwidth))
		}
	}
	limitLinks(bandwidth)
	load := c.startIncompressibleLoad(loadgen.VolumeSet{
		Count: 8, Region: "east", StandbyRegion: "west", Skew: 0.8, WorkingSetBytes: 64 * mebibyte, Rate: float64(3 * bandwidth / blockBytes),
	})
	load.runFor(4 * time.Second)
	limitLinks(bandwidth / 4)
	load.runFor(7 * time.Second)
	limitLinks(0)
	result, _ := load.stopAndCheck()
	load.expectLagWithinLossWindow(result)
}

// measureDirectoryBytes returns the total size of the files in directory. A file may be deleted during the walk.
func measureDirectoryBytes(t *testing.T, directory string) (totalBytes int64) {
	t.Helper()
	requireSuccess(t, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if os.IsNotExist(err) {
			return nil
		}
		if err == nil && info.Mode().IsRegular() {
			totalBytes += info.Size()
		}
		return err
	}))
	return totalBytes
}

func TestWritingTenTimesTheCapacityKeepsDiskAndMemoryFlat(t *testing.T) {
	const (
		// The memory is sampled after each tenth of the writes.
		stepCount = 10
		// The resident size of a Go process varies with its garbage collector.
		maxMemoryGrowthFactor = 1.25
		memoryToleranceBytes  = 16 * mebibyte
	)
	capacityBytes := selectSize[int64](64, 64, 512) * mebibyte
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", fmt.Sprint(capacityBytes))
	totalCapacityBytes := uint64(capacityBytes) * uint64(len(c.config.Nodes))
	// Each block has two copies, so the working set fills 40% of each store.
	load := c.startLoad(loadgen.VolumeSet{Count: 12, WorkingSetBytes: totalCapacityBytes / 5, Rate: selectSize(4000.0, 12000, 60000)})
	memorySamples := map[string][]float64{}
	var maxDiskBytes int64
	for step := range uint64(stepCount) {
		waitUntil(t, "the next multiple of the capacity is written", func() error {
			requireSuccess(t, load.GetError())
			for _, node := range c.config.Nodes {
				maxDiskBytes = max(maxDiskBytes, measureDirectoryBytes(t, node.DataDirectory))
			}
			if writtenBytes := load.summarizeVolumes("").WrittenBytes; writtenBytes < (step+1)*totalCapacityBytes {
				return fmt.Errorf("%d bytes are written, expected %d", writtenBytes, (step+1)*totalCapacityBytes)
			}
			return nil
		})
		for _, node := range c.config.Nodes {
			memorySamples[node.Name] = append(memorySamples[node.Name], c.readMetric(node.Name, "process_resident_memory_bytes")/mebibyte)
		}
	}
	t.Logf("the largest data directory had %.1f%% of the capacity of %d MiB", 100*float64(maxDiskBytes)/float64(capacityBytes), capacityBytes/mebibyte)
	if maxDiskBytes > capacityBytes {
		t.Errorf("a data directory had %d bytes, expected at most %d", maxDiskBytes, capacityBytes)
	}
	for name, samples := range memorySamples {
		t.Logf("%s: resident MiB after each multiple of the capacity: %.0f", name, samples)
		// A leak raises the minimum. A burst raises only the maximum.
		early, late := slices.Max(samples[:3]), slices.Min(samples[stepCount-3:])
		if late > early*maxMemoryGrowthFactor+memoryToleranceBytes/mebibyte {
			t.Errorf("the resident size of %s grew from %.0f MiB to %.0f MiB", name, early, late)
		}
	}
	load.stopAndCheckLossless()
}
