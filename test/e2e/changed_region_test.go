package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func (c *testCluster) saveNodeRegion(name, region string) {
	index := slices.IndexFunc(c.config.Nodes, func(node config.Node) bool { return node.Name == name })
	c.config.Nodes[index].Region = region
	requireSuccess(c.t, c.config.SaveFile(c.configPath))
}

func (c *testCluster) restartNodeInRegion(name, region string) {
	c.runLocal("kill", name)
	c.saveNodeRegion(name, region)
	c.runLocal("start", name)
}

func (c *testCluster) waitUntilRegionRefused(name string) {
	waitUntil(c.t, "status names the changed region", func() error {
		warnings := strings.Join(c.getStatus().GetWarnings(), "\n")
		if !strings.Contains(warnings, fmt.Sprintf("node %s is recorded in region west, and its configuration says east", name)) {
			return fmt.Errorf("the warnings are %q", warnings)
		}
		return nil
	})
}

func TestNodeWithChangedRegionCountsForNothing(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "2")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.runOnVolume("db", "write -P 7 0 1M")
	c.waitForFullCopies("db", 3)
	standby := c.getVolume("db").GetStandbyNode()
	isUnprotected := func(v *volume) bool { return v.GetProtection() != "protected" && v.GetFullCopyCount() == 2 }

	t.Log("After a mistaken edit is undone, the standby's copy counts again.")
	c.restartNodeInRegion(standby, "east")
	c.waitUntilRegionRefused(standby)
	c.waitForVolume("db", "its standby does not count", isUnprotected)
	c.restartNodeInRegion(standby, "west")
	c.waitForVolume("db", "its standby counts again", func(v *volume) bool {
		return v.GetProtection() == "protected" && v.GetStandbyNode() == standby && v.GetFullCopyCount() == 3
	})

	t.Log("The warning's steps move the node.")
	c.restartNodeInRegion(standby, "east")
	c.waitUntilRegionRefused(standby)
	c.runCommand("node", "drain", standby)
	c.runCommand("node", "remove", standby, "--yes")
	c.runLocal("kill", standby)
	c.runLocal("wipe", standby)
	c.runCommand("node", "add", standby)
	c.runLocal("start", standby)
	c.waitUntilProtected()
	waitUntil(t, "the node is up in east", func() error {
		for _, node := range c.getStatus().GetNodes() {
			if node.GetName() == standby && (node.GetRegion() != "east" || node.GetState() != "up") {
				return fmt.Errorf("the node is {%v}", node)
			}
		}
		return nil
	})
	c.runLocal("kill", "east")
	c.waitForVolume("db", "it has failed over", func(v *volume) bool { return v.GetRegion() != "east" && v.GetIsServing() })
	c.runOnVolume("db", "read -P 7 0 1M")
}

// The file is edited while the standby runs, so only the bootstrap reads the new region.
func TestRebuildKeepsTheRecordedRegionOfANode(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "2")
	c.createVolume("db", "1GiB", "east", "--standby", "west", "--mode", "sync")
	c.runOnVolume("db", "write -P 7 0 1M", "flush")
	before := c.getVolume("db")
	standby := before.GetStandbyNode()

	c.saveNodeRegion(standby, "east")
	c.replaceQuorum()
	result := c.tryCommand("quorum", "rebuild")
	if expected := standby + " stays in its recorded region west"; !strings.Contains(result.stderr, expected) {
		t.Fatalf("the rebuild's result is %s, expected the warning %q", result, expected)
	}
	c.waitForVolume("db", "it is protected in a new epoch", func(v *volume) bool {
		return v.GetEpoch() > before.GetEpoch() && v.GetProtection() == "protected" && v.GetStandbyNode() == standby
	})
	c.runOnVolume("db", "read -P 7 0 1M", "write -P 8 0 1M", "flush")

	c.restartNodeInRegion(standby, "east")
	c.waitUntilRegionRefused(standby)
}
