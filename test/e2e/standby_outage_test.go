package e2e_test

import (
	"fmt"
	"testing"
	"time"
)

const (
	synchronousFlushTarget = 2 * time.Second
	standbyOutageDuration  = 30 * time.Second
)

// checkStandbyOutage runs the load of east through a fault that makes its standbys unreachable.
func (l *testLoad) checkStandbyOutage(subcommand string, targets ...string) {
	l.t.Helper()
	l.runFor(2 * time.Second)
	l.injectFault("west", subcommand, targets...)
	l.runPastRegionTimeout()
	l.waitUntilWritable()
	reportDuration(l.t, "longest asynchronous stall", l.summarizeVolumes("-async-").LongestStall, stallTarget)
	reportDuration(l.t, "longest synchronous commit", l.summarizeVolumes("-sync-").MaxCommitLatency, synchronousFlushTarget)
	l.cluster.waitForVolumes("protection degraded", func(v *volume) bool { return v.GetProtection() == "degraded" })
}

// checkStandbyReturn checks that the standbys catch up, that the witnesses release their log, and that no client was disconnected.
func (l *testLoad) checkStandbyReturn() {
	l.t.Helper()
	c, witnessBytes := l.cluster, l.cluster.sumMetric("north", "epochvol_store_live_bytes")
	c.waitUntilRedundant()
	if total := l.summarizeVolumes(""); total.RecoveryCount+total.RefusalCount != 0 {
		l.t.Errorf("reconnectionCount=%d refusalCount=%d, expected 0", total.RecoveryCount, total.RefusalCount)
	}
	l.expectLagWithinLossWindow(l.stopAndCheckLossless())
	c.expectNoFailover()
	waitUntil(l.t, "the witnesses have released their log", func() error {
		if liveBytes := c.sumMetric("north", "epochvol_store_live_bytes"); liveBytes > witnessBytes/4 {
			return fmt.Errorf("north holds %.0f bytes, and held %.0f during the outage", liveBytes, witnessBytes)
		}
		return nil
	})
}

func TestWritesContinueWhenTheStandbyRegionDies(t *testing.T) {
	c := startCluster(t)
	load := c.startLoad(setOneRemoteCopy(buildEastVolumeSets())...)
	load.checkStandbyOutage("kill", "west")
	c.runLocal("start", "west")
	load.checkStandbyReturn()
	c.waitUntilActive("west")
}

func TestWritesContinueWhenTheLinkToTheStandbyIsCut(t *testing.T) {
	c := startCluster(t)
	load := c.startLoad(setOneRemoteCopy(buildEastVolumeSets())...)
	load.checkStandbyOutage("partition", "east", "west")
	c.expectRegionState("active", c.config.Regions...)
	c.runLocal("heal")
	load.checkStandbyReturn()
}

// Only the witness has the last 30 s of the log, and only the standby has what came before.
func TestPromisesHoldWhenTheHomeRegionDiesAfterAStandbyOutage(t *testing.T) {
	markParallel(t)
	for name, partitionedRegions := range map[string][]string{"link": {"east", "west"}, "region": {"west"}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			load := c.startEastLoad()
			load.runFor(2 * time.Second)
			load.injectFault("west", "partition", partitionedRegions...)
			load.runFor(standbyOutageDuration)
			// This also ends the partition of west, since the quorum and the recovery need both remaining regions.
			load.killRegion("east")
			t.Logf("recovery time: %.3f s", load.waitForFailover("east").Seconds())
			load.stopAndCheck(failoverPromises...)
		})
	}
}

func TestStandbyIsRebuiltInTheThirdRegionAfterRebuildDelay(t *testing.T) {
	const rebuildDelay = 15 * time.Second
	c := startCluster(t, "--rebuild-delay", rebuildDelay.String())
	load := c.startLoad(setOneRemoteCopy(buildEastVolumeSets())...)
	load.runFor(3 * time.Second)
	killTime := time.Now()
	load.injectFault("west", "wipe", "west")
	c.waitForVolume("east-async-1", "a standby in north", func(v *volume) bool { return v.GetStandbyRegion() == "north" })
	if elapsed := time.Since(killTime); elapsed < rebuildDelay {
		t.Errorf("the rebuild started after %s, expected at least rebuildDelay=%s", elapsed, rebuildDelay)
	}
	c.waitForVolumes("a complete standby in north", func(v *volume) bool { return v.GetStandbyRegion() == "north" && hasCompleteStandby(v) })
	t.Logf("protected again %.1f s after the loss of the standbys", time.Since(killTime).Seconds())
	c.expectNoFailover()

	for _, v := range c.listVolumes() { // The standbys would otherwise return to west.
		c.runCommand("volume", "update", v.Name, "--standby", "north")
	}
	// West returns with empty disks, so the rebuilt copies are the only ones that can survive east.
	c.runLocal("start", "west")
	c.waitUntilActive("west")
	c.waitUntilRedundant()
	load.killRegion("east")
	reportDuration(t, "recovery time", load.waitForFailover("east"), recoveryTarget)
	c.expectVolumes("an owner in north", func(v *volume) bool { return v.GetRegion() == "north" })
	load.stopAndCheck(failoverPromises...)
}
