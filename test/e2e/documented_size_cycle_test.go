package e2e_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
)

// restartNodeUnderLoad stops nodeName for two seconds, with SIGTERM or a kill, and waits until isRepaired holds for every volume.
func (l *testLoad) restartNodeUnderLoad(nodeName string, isKilled bool, isRepaired func(*volume) bool) {
	l.t.Helper()
	c := l.cluster
	if isKilled {
		c.runLocal("kill", nodeName)
	} else {
		c.terminateProcess(nodeName)
	}
	l.runFor(2 * time.Second)
	c.runLocal("start", nodeName)
	c.waitForResponse(nodeName, "/readyz", http.StatusOK, "")
	l.waitUntilWritable()
	c.waitForVolumes("its copies after the restart of "+nodeName, isRepaired)
}

// The snapshots and clones count as written data, as docs/how-to/size.md says. The load fails on any ENOSPC.
func TestOutageCycleAtTheDocumentedDiskSize(t *testing.T) {
	const nodesPerRegion, volumeBytes = 3, 2 * mebibyte
	const volumesPerRegion, snapshotsPerRegion, clonesPerRegion = 54, 2, 2
	const hotCount, syncCount = snapshotsPerRegion + clonesPerRegion, 10
	const dataBytes = 3 * (volumesPerRegion + snapshotsPerRegion + clonesPerRegion) * volumeBytes
	capacityBytes := readDocumentedCapacityFactor(t) * dataBytes / nodesPerRegion
	c := startCluster(t, "--nodes-per-region", strconv.Itoa(nodesPerRegion),
		"--capacity", fmt.Sprintf("%.0fKiB", capacityBytes/1024), "--region-timeout", "5s", "--rebuild-delay", "20s")
	// A set's own skew would also give its busiest volumes more data than the documented 2% of a node.
	var sets []loadgen.VolumeSet
	for _, region := range c.config.Regions {
		addSet := func(name, mode string, count int, rateShare float64) {
			sets = append(sets, loadgen.VolumeSet{
				Prefix: region + "-" + name, Mode: mode, Count: count, Region: region, RemoteCopies: 1,
				Rate: rateShare * selectSize(200.0, 400, 1000), WorkingSetBytes: uint64(count) * volumeBytes,
			})
		}
		addSet("hot", "async", hotCount, 0.6)
		addSet("sync", "sync", syncCount, 0.1)
		addSet("cold", "async", volumesPerRegion-hotCount-syncCount, 0.3)
	}
	load := c.startLoadWithOptions(loadgen.Options{Sets: sets, Prefill: true})
	for _, region := range c.config.Regions {
		for index := 1; index <= snapshotsPerRegion; index++ {
			c.runCommand("snapshot", "create", fmt.Sprintf("%s-hot-%d", region, index), "nightly")
		}
		for index := 1; index <= clonesPerRegion; index++ {
			c.runCommand("volume", "create", fmt.Sprintf("clone-%s-%d", region, index),
				"--from", fmt.Sprintf("%s-hot-%d", region, snapshotsPerRegion+index))
		}
	}

	hasAllCopies := func(v *volume) bool {
		return hasCompleteStandby(v) && v.GetIsMirrorComplete() && v.GetProtection() == "protected"
	}
	c.waitForVolumes("all its copies", hasAllCopies)
	for _, node := range c.config.Nodes {
		load.restartNodeUnderLoad(node.Name, false, hasAllCopies)
	}

	load.killRegion("east")
	load.waitForFailover("east")
	hasRemoteCopy := func(v *volume) bool {
		return v.GetIsServing() && v.GetRegion() != "east" && hasCompleteStandby(v) && v.GetStandbyRegion() != "east"
	}
	c.waitForVolumes("full copies in both remaining regions", hasRemoteCopy)
	for index, node := range c.config.Nodes {
		if node.Region != "east" {
			load.restartNodeUnderLoad(node.Name, index%2 == 0, hasRemoteCopy)
		}
	}

	c.runLocal("start", "east")
	waitUntil(t, "east is active", func() error {
		if region := c.getRegion("east"); region.GetState() != "active" {
			return fmt.Errorf("region is {%v}", region)
		}
		return nil
	})
	c.runCommand("region", "failback", "east")
	c.waitForVolumes("all its copies at home", func(v *volume) bool { return hasAllCopies(v) && v.GetRegion() == v.GetHomeRegion() })
	load.stopAndCheck(history.PromiseExactPrefix, history.PromiseLossWindow)
	c.verifyVolumes()
}
