package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// startWrittenVolume returns the volume db-1 and its writer. Each node of the region gets two volumes,
// since a node's only volume is never handed back to it.
func (c *namespaceCluster) startWrittenVolume(region, standbyRegion string) (*volume, *attachment, *appendWriter) {
	c.t.Helper()
	c.runCommand("volume", "create", "db", "--size", "1GiB", "--count", "4", "--region", region, "--standby", standbyRegion)
	a := c.startSocketAttachment("db-1")
	writer := a.startWriter()
	c.waitUntilRedundant()
	return c.waitForVolume("db-1", "a complete mirror", (*volume).GetIsMirrorComplete), a, writer
}

// waitForTakeover waits until a node other than the owner in previous serves the volume.
func (c *namespaceCluster) waitForTakeover(previous *volume) *volume {
	// maxDuration is the default node_timeout, after which even the standby would take over.
	const maxDuration = 30 * time.Second
	c.t.Helper()
	startTime := time.Now()
	current := c.waitForVolume(previous.GetName(), "a new owner", func(v *volume) bool {
		return v.GetIsServing() && v.GetNode() != previous.GetNode()
	})
	if duration := time.Since(startTime); duration > maxDuration || current.GetNode() != previous.GetMirrorNode() {
		c.t.Errorf("%s took over after %v, expected the mirror %s within %v", current.GetNode(), duration, previous.GetMirrorNode(), maxDuration)
	}
	return current
}

func TestRegionWithBlockedPeerPortFailsOver(t *testing.T) {
	c := startNamespaceCluster(t)
	_, _, writer := c.startWrittenVolume("east", "west")
	shippedCount := writer.acknowledgedCount.Load()
	time.Sleep(5 * time.Second) // The loss window.

	c.dropPackets("ip saddr %[1]s ip daddr != %[1]s tcp dport 11000", c.addresses["east"])
	c.dropPackets("ip saddr != %[1]s ip daddr %[1]s tcp dport 11000", c.addresses["east"])
	c.waitForVolumes("an owner in west", func(v *volume) bool { return v.GetIsServing() && v.GetRegion() == "west" })

	if writer.waitForEnd() == nil {
		t.Error("the writer of the old generation ended without an error")
	}
	a := c.startSocketAttachment("db-1", "--takeover")
	survivingCount := writer.countSurvivingWrites(a.uri)
	if survivingCount < shippedCount || survivingCount < writer.acknowledgedCount.Load() && !c.getFailover("db-1").GetIsLossPossible() {
		t.Errorf("%d of %d writes survive, expected at least %d and a report of any loss", survivingCount, writer.acknowledgedCount.Load(), shippedCount)
	}
	writeText(t, c.dialExport(a.uri), "after the failover")
}

func TestVolumeDoesNotReturnToNodeThatIsCutOffFromItsFollowers(t *testing.T) {
	// observationTime exceeds the time for which a node must be healthy before its volumes return.
	const observationTime = 45 * time.Second
	c := startNamespaceCluster(t)
	v, a, writer := c.startWrittenVolume("east", "west")

	c.cutRoute(v.GetNode(), v.GetStandbyNode())
	c.cutRoute(v.GetNode(), v.GetWitnessNode())
	expectedEpoch := c.waitForTakeover(v).GetEpoch()

	time.Sleep(observationTime)
	if epoch := c.getVolume("db-1").GetEpoch(); epoch != expectedEpoch {
		t.Errorf("the volume is in epoch %d, expected it to stay in epoch %d", epoch, expectedEpoch)
	}
	writer.stopAndCheckLossless(a.uri)
}

func TestOwnerBehindMTUBlackHoleIsReplaced(t *testing.T) {
	c := startNamespaceCluster(t)
	v, a, writer := c.startWrittenVolume("east", "west")
	c.dropFullSizePackets(v.GetNode())
	c.waitForTakeover(v)
	writer.stopAndCheckLossless(a.uri)
}

func TestStandbyBehindMTUBlackHoleDoesNotStopWrites(t *testing.T) {
	// The writes take 40 s at the least. An owner that follows the stalled relay admits about one a second.
	const writeCount = 2000
	c := startNamespaceCluster(t)
	v, a, writer := c.startWrittenVolume("east", "west")

	c.dropFullSizePackets(v.GetStandbyNode())
	startCount := writer.acknowledgedCount.Load()
	waitUntil(t, "the writes are acknowledged", func() error {
		if count := writer.acknowledgedCount.Load() - startCount; count < writeCount {
			return fmt.Errorf("%d writes are acknowledged, expected %d", count, writeCount)
		}
		return nil
	})
	writer.stopAndCheckLossless(a.uri)
}

func TestLeaderBehindMTUBlackHoleIsReplaced(t *testing.T) {
	c := startNamespaceCluster(t)
	v, a, writer := c.startWrittenVolume("east", "west")

	c.dropFullSizePackets(c.getStatus().GetActiveController())
	// The change exceeds one packet.
	c.runCommand("volume", "create", "new", "--size", "1MiB", "--region", "north", "--count", "100", "--no-wait", "--retry-timeout", "100s")
	requireSuccess(t, c.processes[v.GetNode()].Kill())
	writer.stopAndCheckLossless(a.uri)
}

func TestLeaderThatIsCutOffFromItsOwnRegionBlocksNoTakeover(t *testing.T) {
	c := startNamespaceCluster(t)
	leader := c.getStatus().GetActiveController()
	leaderRegion := strings.TrimSuffix(leader, "-controller")
	regions := slices.DeleteFunc([]string{"east", "west", "north"}, func(region string) bool { return region == leaderRegion })
	v, a, writer := c.startWrittenVolume(regions[0], regions[1])

	c.cutRoute(leader, leaderRegion)
	requireSuccess(t, c.processes[v.GetNode()].Kill())
	writer.stopAndCheckLossless(a.uri)
}
