package e2e_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
)

// replaceQuorum destroys every controller's directory, and bootstraps an empty quorum.
func (c *testCluster) replaceQuorum() {
	c.t.Helper()
	c.runLocal("wipe", c.listControllerNames()...)
	c.runLocal("bootstrap", c.listControllerNames()...)
	waitUntil(c.t, "the status asks for a rebuild", func() error {
		if result := c.tryCommand("status"); !strings.Contains(result.stderr, "run `epochvol quorum rebuild`") {
			return errors.New(result.String())
		}
		return nil
	})
}

func TestQuorumIsRebuiltUnderLoadWithoutLoweringAnEpoch(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t)
	attached := c.createAttachment()
	writer := attached.startWriter()
	for _, name := range []string{"data", "log", "deleted"} {
		c.createVolume(name, "1GiB", "west", "--group", "database", "--tenant", "acme", "--mode", "sync")
		c.runOnVolume(name, "write -P 1 0 1M")
	}
	c.runCommand("volume", "delete", "deleted", "--yes")
	c.runCommand("snapshot", "create", "database", "first")
	c.runOnVolume("data", "write -P 2 0 1M")
	c.runCommand("volume", "switchover", "data")
	c.tryCommand("quorum", "rebuild").expectError(t, "only a newly bootstrapped")

	// In the second round the owner of the group restarts, and a node of another region loses its disk.
	for round := range 2 {
		c.waitUntilRedundant()
		before := map[string]*volume{}
		for _, v := range runForMessages[volume](c, "volume", "list") {
			before[v.GetName()] = v
		}
		c.runLocal("kill", c.listControllerNames()...)
		if round == 1 {
			c.runLocal("kill", before["data"].GetNode())
			c.runLocal("wipe", before["data"].GetStandbyNode())
			c.runLocal("start", before["data"].GetNode(), before["data"].GetStandbyNode())
			c.waitForResponse(before["data"].GetNode(), "/healthz", http.StatusOK, "")
			c.waitForResponse(before["data"].GetStandbyNode(), "/healthz", http.StatusOK, "")
		}
		c.replaceQuorum()
		c.tryCommand("volume", "create", "attached", "--size", "1GiB", "--region", "east").expectError(t, "quorum rebuild")
		for _, name := range c.listControllerNames() {
			if c.readMetric(name, "epochvol_controller_active") != 0 {
				t.Errorf("controller %s exports epochvol_controller_active=1 before the rebuild, expected 0", name)
			}
		}
		if round == 0 {
			writer.waitForProgress()
		}
		if output := c.runCommand("quorum", "rebuild"); !strings.Contains(output, "3 volumes") {
			t.Errorf("output is %q, expected 3 volumes", output)
		}
		c.waitForVolumes("its URI, group and tenant, in an epoch 1,000 higher", func(v *volume) bool {
			old := before[v.GetName()]
			return v.GetIsServing() && v.GetEpoch() >= old.GetEpoch()+1000 && v.GetUri() == old.GetUri() && v.GetGroup() == old.GetGroup() && v.GetTenant() == old.GetTenant()
		})
		c.waitUntilNodesAreUp()
		writer.waitForProgress()
		c.runOnVolume("data", "read -P 2 0 1M")
		c.runOnReadOnlyExport(c.getSnapshotURI("data", "first"), "read -P 1 0 1M")
	}
	attached.detachAndCheckLossless(writer)
	c.tryCommand("volume", "create", "data", "--size", "1GiB", "--region", "east").expectError(t, "already exists")
	c.createVolume("added", "1GiB", "west", "--group", "database", "--tenant", "acme")
	if failovers := c.listFailovers(); len(failovers) != 0 {
		t.Errorf("failovers are %v, expected none", failovers)
	}
	c.verifyVolumes()
}

func TestQuorumIsRebuiltFromTwoRegionsAndTheThirdRejoins(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--region-timeout", shortRegionTimeout)
	c.createVolume("db", "1GiB", "east", "--standby", "west", "--mode", "sync")
	c.runOnVolume("db", "write -P 1 0 1M", "flush")
	// One node of east returns as the same process, and the other as a new one.
	c.runLocal("pause", "east-1")
	c.runLocal("kill", "east-2", "north-2")
	c.replaceQuorum()
	c.tryCommand("quorum", "rebuild").expectError(t, "north-2 does not answer")
	c.runLocal("start", "north-2")
	c.waitForResponse("north-2", "/healthz", http.StatusOK, "")
	c.runCommand("quorum", "rebuild")

	c.waitUntilServedIn("west")
	c.runOnVolume("db", "read -P 1 0 1M", "write -P 2 1M 1M", "flush")
	c.runLocal("resume", "east-1")
	c.runLocal("start", "east-2")
	c.waitUntilActive("east")
	c.waitUntilNodesAreUp()
	if report := c.getFailover("db"); report.GetState() != "complete" || report.GetNewEpoch() <= 1000 || report.GetLostWriteCount() != 0 {
		t.Errorf("report is {%v}, expected a complete one above epoch 1000 without lost writes", report)
	}
	c.runCommand("region", "failback", "east")
	c.runOnVolume("db", "read -P 1 0 1M", "read -P 2 1M 1M")
	c.verifyVolumes()
}
