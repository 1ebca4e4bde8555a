package e2e_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
)

// readDocumentedCapacityFactor returns a region's capacity divided by all written data, from docs/how-to/size.md.
func readDocumentedCapacityFactor(t *testing.T) float64 {
	content, err := os.ReadFile("../../docs/how-to/size.md")
	requireSuccess(t, err)
	match := regexp.MustCompile(`([0-9.]+) times the written data in each region`).FindSubmatch(content)
	if match == nil {
		t.Fatal("docs/how-to/size.md has no factor for the disk space")
	}
	factor, err := strconv.ParseFloat(string(match[1]), 64)
	requireSuccess(t, err)
	return factor
}

// Each volume is overwritten before its rebuild, so the witnesses' logs have taken the copies' space.
func TestRegionLossAtTheDocumentedDiskSize(t *testing.T) {
	const nodesPerRegion, volumesPerPair, chunkCount = 2, 16, 4
	const dataBytes = 6 * volumesPerPair * chunkCount * chunkBytes
	capacityBytes := readDocumentedCapacityFactor(t) * dataBytes / nodesPerRegion
	c := startCluster(t, "--nodes-per-region", strconv.Itoa(nodesPerRegion),
		"--capacity", fmt.Sprintf("%.0fKiB", capacityBytes/1024), "--region-timeout", "3s", "--rebuild-delay", "20s")
	for _, home := range c.config.Regions {
		for _, standby := range c.config.Regions {
			if standby != home {
				c.runCommand("volume", "create", home+"-"+standby, "--size", "1GiB",
					"--count", strconv.Itoa(volumesPerPair), "--region", home, "--standby", standby)
			}
		}
	}
	writeEveryVolume := func(phase string) {
		if failedCount := c.writeVolumes(chunkCount); failedCount > 0 {
			t.Fatalf("%d writes failed %s:\n%s", failedCount, phase, c.runCommand("node", "list"))
		}
	}
	writeEveryVolume("before the loss")
	c.waitForVolumes("a complete standby", hasCompleteStandby)

	c.runLocal("kill", "east")
	c.waitForVolumes("an owner outside east", func(v *volume) bool { return v.GetRegion() != "east" && v.GetIsServing() })
	writeEveryVolume("after the failover")
	hasRemoteCopy := func(v *volume) bool { return hasCompleteStandby(v) && v.GetStandbyRegion() != "east" }
	c.waitForVolumes("full copies in both remaining regions", hasRemoteCopy)
	writeEveryVolume("after the rebuild")
	c.waitForVolumes("full copies in both remaining regions", hasRemoteCopy)
	c.verifyVolumes()
	for _, v := range c.listVolumes() {
		c.expectChunks(v.Name, chunkCount)
	}
}
