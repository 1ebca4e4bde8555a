package e2e_test

import (
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/test/loopback"
)

func TestRollingRestartLosesNothingAndCausesNoFailover(t *testing.T) {
	c := startCluster(t)
	attached := c.createAttachment()
	writers := map[string]*appendWriter{"attached": attached.startWriter()}
	// These load every node and verify their extents at each reconnection. The others must never see an error.
	durabilityWriters := c.startDurabilityWriters()
	for _, region := range c.config.Regions {
		for _, mode := range []string{"async", "sync"} {
			name := "client-" + region + "-" + mode
			c.createVolume(name, "1GiB", region, "--mode", mode)
			writers[name] = c.startGoClientWriter(name)
		}
	}
	uris := map[string]string{}
	for _, v := range c.listVolumes() {
		uris[v.Name] = v.URI
	}
	for _, name := range slices.Sorted(maps.Keys(c.getHTTPAddresses())) {
		c.waitUntilRedundant()
		c.terminateProcess(name)
		c.runLocal("start", name)
		c.waitForResponse(name, "/readyz", http.StatusOK, "")
		for _, writer := range writers {
			writer.waitForProgress()
		}
		c.waitForProgress(durabilityWriters)
	}
	attached.detachAndCheckLossless(writers["attached"])
	delete(writers, "attached")
	for name, writer := range writers {
		writer.stopAndCheckLossless(uris[name])
	}
	c.expectVolumes("its first URI", func(v *volume) bool { return v.GetUri() == uris[v.GetName()] })
	if failovers := c.listFailovers(); len(failovers) != 0 {
		t.Errorf("failovers are %v, expected none", failovers)
	}
	c.expectRegionState("active", c.config.Regions...)
	c.verifyVolumes()
}

// addNodeToConfiguration adds a node with unused loopback ports to cluster.yaml.
func (c *testCluster) addNodeToConfiguration(name, region string) {
	c.t.Helper()
	node := config.Node{Name: name, Region: region, DataDirectory: filepath.Join(c.directory, "data", name), Capacity: 1 << 30}
	for _, address := range []*string{&node.NBDAddress, &node.PeerAddress, &node.ControlAddress} {
		listener, err := net.Listen("tcp", loopback.ChooseHost()+":0")
		requireSuccess(c.t, err)
		defer listener.Close()
		*address = listener.Addr().String()
	}
	c.config.Nodes = append(c.config.Nodes, node)
	requireSuccess(c.t, c.config.SaveFile(c.configPath))
}

func TestNodeIsAddedAndAnotherDrainedAndRemovedUnderLoad(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startRaceCheckedCluster(t, "--nodes-per-region", "1")
	attached := c.createAttachment()
	writer := attached.startWriter()
	// east-1 is an owner, a standby and a witness.
	standbyRegions := map[string]string{"followed": "east", "witnessed": "north"}
	for name, standbyRegion := range standbyRegions {
		c.createVolume(name, "1GiB", "west", "--standby", standbyRegion)
		c.runOnVolume(name, "write -P 1 0 8M")
	}
	c.tryCommand("node", "drain", "east-1").expectError(t, "add another node first")
	c.tryCommand("node", "add", "east-2").expectError(t, "configuration file")
	c.addNodeToConfiguration("east-2", "east")
	c.runLocal("start", "east-2")
	c.runCommand("node", "add", "east-2")
	c.waitUntilNodesAreUp()

	c.tryCommand("node", "remove", "east-1", "--yes").expectError(t, "not drained")
	c.runCommand("node", "drain", "east-1")
	c.runCommand("node", "remove", "east-1", "--yes")
	c.runLocal("wipe", "east-1")
	if nodes := runForMessages[epochvolv1.Node](c, "node", "list"); len(nodes) != 3 || nodes[0].GetName() != "east-2" {
		t.Errorf("nodes are %v, expected east-2, north-1 and west-1", nodes)
	}
	if v := c.getVolume("attached"); v.GetNode() != "east-2" || v.GetGeneration() != 1 {
		t.Errorf("volume is {%v}, expected generation 1 on east-2", v)
	}
	attached.detachAndCheckLossless(writer)
	c.verifyVolumes()
	for name := range standbyRegions {
		c.runCommand("volume", "switchover", name)
		c.runOnVolume(name, "read -P 1 0 8M")
	}
}

// The node gives up its last role before the last volumes have returned from their standby region.
func TestDrainReturnsOnceItsVolumesAreServedInTheirRegion(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2")
	c.runCommand("volume", "create", "db", "--count", "200", "--size", "1GiB", "--region", "east")
	c.waitUntilRedundant()
	c.runCommand("node", "drain", "east-1")
	c.expectVolumes("served by east-2 without a pending move", func(v *volume) bool {
		return v.GetNode() == "east-2" && v.GetTargetRegion() == "" && v.GetIsServing()
	})
}
