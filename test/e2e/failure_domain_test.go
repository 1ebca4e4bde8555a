package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func (c *testCluster) setFailureDomain(domain string, nodeNames ...string) {
	c.t.Helper()
	admin := c.openClient()
	for _, name := range nodeNames {
		node, err := c.config.FindNode(name)
		requireSuccess(c.t, err)
		_, err = admin.AddNode(c.t.Context(), &epochvolv1.AddNodeRequest{
			Name: name, Region: node.Region, FailureDomain: domain,
			ControlAddress: node.ControlAddress, PeerAddress: node.PeerAddress, NbdAddress: node.NBDAddress,
		})
		requireSuccess(c.t, err)
	}
}

func (c *testCluster) waitForFullCopies(name string, expectedCount uint32) {
	c.t.Helper()
	c.waitForVolume(name, fmt.Sprint("full_copy_count ", expectedCount), func(v *volume) bool {
		return v.GetFullCopyCount() == expectedCount
	})
}

func TestFailureDomainDrainsInOneCommand(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "3")
	c.setFailureDomain("rack-1", "east-1", "east-2", "west-1", "west-2", "west-3")
	c.runCommandLine("volume create db --count 6 --size 1GiB --region east")
	c.waitForCompleteMirrors()
	c.tryCommandLine("node drain --failure-domain rack-1").expectError(t, "select one with --region")
	c.tryCommandLine("node drain --failure-domain rack-9").expectError(t, "no node matches")
	c.tryCommandLine("node drain --failure-domain rack-1 --region west").expectError(t, "no other node of region west")

	c.runCommandLine("node drain --failure-domain rack-1 --region east")
	c.expectVolumes("served by east-3 without loss", func(v *volume) bool {
		return v.GetNode() == "east-3" && v.GetGeneration() == 1
	})
	c.runCommandLine("node remove --failure-domain rack-1 --region east --yes")
	waitUntil(t, "seven nodes remain, and none is draining", func() error {
		nodes := c.getStatus().GetNodes()
		if len(nodes) != 7 || slices.ContainsFunc(nodes, func(n *epochvolv1.Node) bool { return n.GetState() != "up" }) {
			return fmt.Errorf("the nodes are %v", nodes)
		}
		return nil
	})
}

// The loss of a rack that the configuration does not name takes owners together with their mirrors.
func TestBlockedVolumesArePromotedInOneCommand(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "3", "--node-timeout", "5s")
	c.runCommandLine("node drain east-3")
	c.runCommandLine("volume create db --count 2 --group database --size 1GiB --region east --standby west")
	c.runCommandLine("volume create logs --count 3 --size 1GiB --region east --standby west")
	c.runCommandLine("volume create healthy --size 1GiB --region north --standby west")
	c.runOnVolume("db-2", "write -P 7 0 1M")
	c.waitForVolume("db-2", "a confirmed write", func(v *volume) bool { return v.GetConfirmedSequence() > 0 })
	c.waitForVolumes("three full copies", func(v *volume) bool { return v.GetFullCopyCount() == 3 })
	c.waitUntilProtected()
	database := c.getVolume("db-1")
	var forced *volume // It loses its standby too.
	for _, name := range []string{"logs-1", "logs-2", "logs-3"} {
		if v := c.getVolume(name); v.GetStandbyNode() != database.GetStandbyNode() {
			forced = v
		}
	}
	if forced == nil {
		t.Fatalf("every standby is on %s, expected several nodes", database.GetStandbyNode())
	}

	c.runLocal("kill", "east-1")
	c.runLocal("kill", "east-2")
	c.runLocal("kill", forced.GetStandbyNode())
	c.waitForVolumes("blocked in east", func(v *volume) bool {
		return v.GetName() == "healthy" || v.GetBlockedReason() != "" && !v.GetIsServing()
	})
	c.waitForFullCopies("db-1", 1)
	c.waitForFullCopies(forced.GetName(), 0)
	c.waitForWarning("fewer than two reachable full copies: 5")
	c.waitForWarning("volume promote --blocked")
	c.waitForMetric(c.getStatus().GetActiveController(), `epochvol_volumes_by_full_copies{full_copy_count="1"}`, 2)

	c.tryCommandLine("volume promote --blocked --force --yes").expectError(t, "excludes --force")
	c.tryCommandLine("volume promote --blocked").expectError(t, "not confirmed")
	c.expectVolumes("at home", func(v *volume) bool { return v.GetRegion() == v.GetHomeRegion() })
	c.tryCommandLine("volume promote --blocked --yes").expectError(t, forced.GetName()+" cannot be promoted")
	c.runOnVolume("db-2", "read -P 7 0 1M")
	if epoch := c.getVolume(forced.GetName()).GetEpoch(); epoch != forced.GetEpoch() {
		t.Fatalf("%s has epoch %d, expected no promotion without --force", forced.GetName(), epoch)
	}

	c.runLocal("start", forced.GetStandbyNode())
	c.waitUntilNodesAreUp("east-1", "east-2", "east-3")
	c.runCommandLine("volume promote --blocked --yes")
	c.waitForVolumes("served outside east", func(v *volume) bool { return v.GetIsServing() && v.GetRegion() != "east" })
	if region := c.getVolume("healthy").GetRegion(); region != "north" {
		t.Errorf("the healthy volume is in %s, expected north", region)
	}
}
