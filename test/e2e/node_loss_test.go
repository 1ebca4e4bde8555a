package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
)

// backUpProcess copies the data directory of a node or controller across a restart. The function that it
// returns kills the process, and replaces the directory with the copy.
func (c *testCluster) backUpProcess(name string) (restoreBackup func()) {
	c.t.Helper()
	dataDirectory, backupDirectory := filepath.Join(c.directory, "data", name), c.t.TempDir()
	c.runLocal("kill", name)
	requireSuccess(c.t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	c.runLocal("start", name)
	return func() {
		c.t.Helper()
		c.runLocal("wipe", name)
		requireSuccess(c.t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))
		c.removeRunMarker(name)
	}
}

// waitForRegistration starts a stopped node, and waits until the controller has registered the new process.
func (c *testCluster) waitForRegistration(name string) {
	c.t.Helper()
	node, err := c.config.FindNode(name)
	requireSuccess(c.t, err)
	c.runLocal("start", name)
	c.waitUntilReady(node.ControlAddress)
}

func TestOwnerNodeDestroyedWithItsDiskLosesNothing(t *testing.T) {
	markParallel(t)
	for name, returnsEmpty := range map[string]bool{"gone": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--rebuild-delay", "30s")
			load := c.startEastLoad()
			attached := c.createAttachment("--local-copies", "1")
			writer, owner := attached.startWriter(), c.getVolume("attached").GetNode()
			c.waitUntilRedundant()

			// The writes that are acknowledged during the partition survive only on the mirror.
			load.injectFault("east", "partition", "east")
			writer.waitForProgress()
			c.runLocal("wipe", owner)
			c.runLocal("heal")
			if returnsEmpty {
				c.runLocal("start", owner)
			}
			writer.waitForProgress()
			load.waitUntilWritable()
			if report := c.getFailover("attached"); report.GetIsLossPossible() || report.GetState() != "complete" || report.GetNewRegion() != "west" {
				t.Errorf("the report is {%v}, expected a complete and lossless one with the new region west", report)
			}
			// No command is needed. TestVolumeReturnsToItsRegionAfterNodeFailure checks the status meanwhile.
			c.waitUntilServedIn("east")
			waitUntil(t, "no volume is away from home", func() error {
				if awayNames := c.getStatus().GetAwayVolumes(); len(awayNames) != 0 {
					return fmt.Errorf("away_volumes is %v", awayNames)
				}
				return nil
			})
			c.expectVolumes("an owner in east", func(v *volume) bool { return v.GetRegion() == "east" })
			writer.stopAndCheckLossless(attached.uri)
			t.Logf("the client of attach saw a pause of %.3f s, with node_timeout %s", writer.longestPause.Seconds(), c.config.Timeouts.NodeTimeout)
			load.stopAndCheckLossless()
		})
	}
}

func TestNodeWithAnEmptyOrOldDiskCatchesUpBeforeItCounts(t *testing.T) {
	markParallel(t)
	// The node of east is an owner and a mirror, that of west a standby, and that of north a witness.
	for name, nodeName := range map[string]string{"owner": "east-1", "standby": "west-1", "witness": "north-1"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			load := c.startEastLoad()
			load.runFor(time.Second)
			restoreBackup := c.backUpProcess(nodeName)
			for _, replaceDisk := range []func(){restoreBackup, func() { c.runLocal("wipe", nodeName) }} {
				load.waitUntilWritable()
				c.waitUntilRedundant()
				load.runFor(3 * time.Second)
				replaceDisk()
				c.waitForRegistration(nodeName)
				load.waitUntilWritable()
				c.runCommand("region", "failback", "east")
				// The move makes every standby an owner as soon as the controller counts it as complete.
				c.runCommand("region", "evacuate", "east")
				c.runCommand("region", "failback", "east")
			}
			load.stopAndCheckLossless()
		})
	}
}

func TestFollowerNodesThatStayAwayAreReplaced(t *testing.T) {
	c := startCluster(t, "--node-timeout", "10s", "--rebuild-delay", "10s")
	load := c.startEastLoad()
	load.runFor(2 * time.Second)
	for _, node := range []string{"west-1", "north-1"} {
		wipeTime := time.Now()
		c.runLocal("wipe", node)
		c.waitForVolumes("no follower on "+node, func(v *volume) bool { return v.GetStandbyNode() != node && v.GetWitnessNode() != node })
		c.waitUntilRedundant()
		t.Logf("%s was replaced after %.1f s", node, time.Since(wipeTime).Seconds())
	}
	c.expectNoFailover()
	c.expectVolumes("its standby on west-2", func(v *volume) bool { return v.GetStandbyNode() == "west-2" })
	load.killRegion("east")
	reportDuration(t, "recovery time", load.waitForFailover("east"), recoveryTarget)
	load.stopAndCheck(failoverPromises...)
}

func TestNodeLossWithoutAMirrorWaitsAndShowsUnknownProtection(t *testing.T) {
	c := startCluster(t, "--no-mirror", "--node-timeout", "10s")
	load := c.startEastLoad()
	if text := c.runCommand("status"); !strings.Contains(text, "can cost the loss window") {
		t.Errorf("status is %q, expected a warning that a disk loss can cost the loss window", text)
	}
	const name = "east-async-1"
	owner := c.getVolume(name).GetNode()
	load.runPastLossWindow()
	load.injectFault("east", "wipe", owner)
	c.waitForVolumes("unknown protection and a blocked recovery, if it is on "+owner, func(v *volume) bool {
		return v.GetNode() != owner || v.GetProtection() == "unknown" && v.LagSeconds == nil && !v.GetIsServing() && v.GetBlockedReason() != ""
	})
	c.expectNoFailover()
	status := c.getStatus()
	unknownCount, metricValue := status.GetProtectionCounts()["unknown"], c.readMetric(status.GetActiveController(), `epochvol_volumes{protection="unknown"}`)
	if expectedCount := status.GetVolumeCount() / 2; unknownCount != expectedCount || metricValue != float64(expectedCount) {
		t.Errorf("status counts %d unknown volumes and the metrics %g, expected %d", unknownCount, metricValue, expectedCount)
	}

	// The operator promotes one volume. The others are promoted when the node returns with an empty disk.
	c.runCommand("volume", "promote", name)
	c.runLocal("start", owner)
	load.waitUntilWritable()
	for _, report := range c.listFailovers() {
		expectedReason := "disk_loss"
		if report.GetVolume() == name {
			expectedReason = "promote"
		}
		if !report.GetIsLossPossible() || report.GetReason() != expectedReason {
			t.Errorf("the report is {%v}, expected a possible loss with the reason %s", report, expectedReason)
		}
	}
	c.expectOutdatedName(name)
	load.stopAndCheck(history.PromiseExactPrefix, history.PromiseLossWindow, history.PromiseSynchronousDurability)
	c.verifyVolumes()
}
