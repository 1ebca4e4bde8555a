package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
)

const (
	cleanStop          = "clean stop"
	followerLossTarget = time.Second
	// maxOutagePause applies on a busy machine too. A volume that waits for node_timeout exceeds it.
	maxOutagePause = 20 * time.Second
)

// waitForThreeCopiesWithout waits until each volume has three full copies and two remote followers,
// none of them in failedRegion.
func (c *testCluster) waitForThreeCopiesWithout(failedRegion string) {
	c.t.Helper()
	c.waitForVolumes("three copies and a witness outside "+failedRegion, func(v *volume) bool {
		hasFollowers := v.GetRegion() != failedRegion && v.GetStandbyRegion() != failedRegion &&
			strings.HasPrefix(v.GetWitnessNode(), v.GetStandbyRegion())
		return hasFollowers && hasCompleteStandby(v) && v.GetIsMirrorComplete() && v.GetFullCopyCount() >= 3
	})
}

// failAndRestartNode applies fault, which is cleanStop or a subcommand of `local`, to nodeName. It
// starts that node once it has lost its roles, and checks the longest pause of every volume until
// the copies are complete.
func (l *testLoad) failAndRestartNode(nodeName, fault, failedRegion string) {
	l.t.Helper()
	c := l.cluster
	l.ResetVolumeStatistics()
	// No handover can lead to the failed node. Its volumes leave before a clean stop has ended, and
	// 3 s after a kill.
	isOwned := map[string]bool{}
	addOwnedVolumes := func() {
		for _, v := range c.listVolumes() {
			isOwned[v.Name] = isOwned[v.Name] || v.Node == nodeName
		}
	}
	addOwnedVolumes()
	if fault == cleanStop {
		c.terminateProcess(nodeName)
	} else {
		c.runLocal(fault, nodeName)
	}
	addOwnedVolumes()
	c.waitForVolumes("no role on "+nodeName, func(v *volume) bool {
		roleNodes := []string{v.GetNode(), v.GetWitnessNode(), v.GetMirrorNode()}
		return v.GetIsServing() && !slices.Contains(roleNodes, nodeName)
	})
	l.waitUntilWritable()
	c.runLocal("start", nodeName)
	c.waitForThreeCopiesWithout(failedRegion)
	l.runFor(time.Second)

	var ownedPause, otherPause time.Duration
	for _, v := range l.GetVolumeStatistics() {
		if isOwned[v.Name] {
			ownedPause = max(ownedPause, v.LongestStall)
		} else {
			otherPause = max(otherPause, v.LongestStall)
		}
	}
	description := fmt.Sprintf("after the %s of %s", fault, nodeName)
	reportDuration(l.t, "pause of its volumes "+description, ownedPause, worstPromotionTarget)
	reportDuration(l.t, "pause of other volumes "+description, otherPause, followerLossTarget)
	if pause := max(ownedPause, otherPause); pause > maxOutagePause {
		l.t.Errorf("a volume paused for %s %s, expected at most %s", pause, description, maxOutagePause)
	}
}

func TestEachNodeFailsInTurnWhileRegionIsDown(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2", "--rebuild-delay", "20s")
	var sets []loadgen.VolumeSet
	for _, region := range allRegions {
		sets = append(sets, buildVolumeSets(region, "", 6, 100)...)
	}
	load := c.startLoad(sets...)
	c.waitForCompleteMirrors()
	load.killRegion("east")
	load.waitForFailover("east")
	c.waitForThreeCopiesWithout("east")
	generations := map[string]uint64{}
	for _, v := range runForMessages[volume](c, "volume", "list") {
		generations[v.Name] = v.GetGeneration()
	}

	// In this order each node owns volumes when it fails: those of its region's previous fault.
	for _, fault := range []string{"kill", cleanStop, "wipe"} {
		for _, nodeName := range []string{"west-1", "north-1", "west-2", "north-2"} {
			load.failAndRestartNode(nodeName, fault, "east")
		}
	}
	// The history permits the loss of an acknowledged write only between two generations.
	c.expectVolumes("its generation after the failover", func(v *volume) bool {
		return v.GetGeneration() == generations[v.Name]
	})
	load.stopAndCheck(history.PromiseExactPrefix, history.PromiseSynchronousDurability)
}
