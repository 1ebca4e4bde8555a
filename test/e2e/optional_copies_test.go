package e2e_test

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// writeVolumes writes chunkCount chunks to each volume at once, and returns how many writes failed.
func (c *testCluster) writeVolumes(chunkCount int) (failedCount int64) {
	var writers sync.WaitGroup
	var failures atomic.Int64
	for _, v := range c.listVolumes() {
		connection := c.dialExport(v.URI)
		writers.Go(func() {
			for index := range chunkCount {
				offset := uint64(index) * chunkBytes
				if err := connection.WriteData(c.t.Context(), buildChunk(index), offset); err != nil {
					c.t.Logf("volume %s: chunk %d: %v", v.Name, index, err)
					failures.Add(1)
				}
			}
		})
	}
	writers.Wait()
	return failures.Load()
}

// Each node is 70% full. After the loss of east, the other two have room for half of the copies
// that they lack, or for the log of the overwrites, and not for both.
func TestRebuildAfterRegionLossLeavesSpaceForOverwrites(t *testing.T) {
	const volumesPerPair, chunkCount = 4, 9
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "244MiB",
		"--region-timeout", "3s", "--rebuild-delay", "5s")
	for _, home := range c.config.Regions {
		for _, standby := range c.config.Regions {
			if standby != home {
				c.runCommand("volume", "create", home+"-"+standby, "--size", "1GiB",
					"--count", strconv.Itoa(volumesPerPair), "--region", home, "--standby", standby)
			}
		}
	}
	if failedCount := c.writeVolumes(chunkCount); failedCount > 0 {
		t.Fatalf("%d of the first writes failed", failedCount)
	}
	c.verifyVolumes()

	c.runLocal("kill", "east")
	c.waitForVolumes("an owner outside east", func(v *volume) bool {
		return v.GetRegion() != "east" && v.GetIsServing()
	})
	waitUntil(t, "both nodes have rebuilt standbys", func() error {
		copyCounts := map[string]int{}
		for _, v := range runForMessages[epochvolv1.Volume](c, "volume", "list") {
			if hasCompleteStandby(v) {
				copyCounts[v.GetStandbyRegion()]++
			}
		}
		if min(copyCounts["west"], copyCounts["north"]) < volumesPerPair+3 {
			return fmt.Errorf("the complete standbys by region are %v", copyCounts)
		}
		return nil
	})
	t.Logf("after the rebuild: %s", c.runCommand("node", "list"))
	failedCount := c.writeVolumes(4)
	t.Logf("after the overwrites: %s", c.runCommand("node", "list"))
	if failedCount > 0 {
		t.Fatalf("%d overwrites failed, expected none", failedCount)
	}

	c.runLocal("start", "east")
	c.waitUntilActive("east")
	c.waitForVolumes("a complete standby", hasCompleteStandby)
	c.verifyVolumes()
	for _, v := range c.listVolumes() {
		c.expectChunks(v.Name, chunkCount)
	}
}
