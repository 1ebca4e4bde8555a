package e2e_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/config"
)

// resizeNode restarts the node with an empty store of capacityBytes.
func (c *testCluster) resizeNode(name string, capacityBytes config.ByteSize) {
	c.t.Helper()
	c.runLocal("wipe", name)
	c.config.Nodes[slices.IndexFunc(c.config.Nodes, func(node config.Node) bool { return node.Name == name })].Capacity = capacityBytes
	requireSuccess(c.t, c.config.SaveFile(c.configPath))
	c.runLocal("start", name)
	c.waitForResponse(name, "/readyz", http.StatusOK, "")
	c.waitUntilNodesAreUp() // A ready node takes no replica until it has heard another region.
}

// Every volume starts with a copy on the small node, whose store cannot hold them all. No write may fail.
func TestReplicasLeaveAFillingNode(t *testing.T) {
	markParallel(t)
	const volumeCount, totalChunkCount = 32, 128
	maxFill := capacity.EvictionLimit.GetFraction()
	requirePrograms(t, "qemu-io")
	for name, test := range map[string]struct {
		region, standbyRegion, localCopies string
		minCopyCount, maxCopyCount         uint64
	}{
		"standby": {"east", "west", "2", 3, 3},
		"owner":   {"west", "east", "1", 2, 2},
		// The small node has room for only some of the mirrors' copies.
		"owner and mirror": {"west", "east", "2", 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--capacity", "512MiB")
			c.resizeNode("west-1", 128<<20)
			c.runCommand("node", "drain", "west-2")
			c.runCommand("volume", "create", "db", "--count", strconv.Itoa(volumeCount), "--size", "1GiB", "--region", test.region, "--standby", test.standbyRegion,
				"--local-copies", test.localCopies)
			c.runCommand("node", "drain", "west-2", "--cancel")
			for index := range volumeCount {
				name := fmt.Sprint("db-", index+1)
				waitUntil(t, "west-1 has room", func() error { return c.checkFill("west-1", maxFill) })
				_, err := c.writeChunks(name, totalChunkCount/volumeCount)
				requireSuccess(t, err)
			}
			waitUntil(t, "west-1 has room", func() error { return c.checkFill("west-1", maxFill) })
			c.waitForVolumes("its regions and a complete standby", func(v *volume) bool {
				return v.GetRegion() == test.region && v.GetStandbyRegion() == test.standbyRegion && v.GetTargetRegion() == "" && hasCompleteStandby(v)
			})
			c.waitForLiveBytes(test.minCopyCount*totalChunkCount*chunkBytes, test.maxCopyCount*(totalChunkCount+8)*chunkBytes)
			for index := range volumeCount {
				c.expectChunks(fmt.Sprint("db-", index+1), totalChunkCount/volumeCount)
			}
			c.verifyVolumes()
			if failovers := c.listFailovers(); len(failovers) != 0 {
				t.Errorf("the failover reports are %v, expected none", failovers)
			}
		})
	}
}

func (c *testCluster) checkFill(name string, maxFill float64) error {
	nodes := c.getStatus().GetNodes()
	n := nodes[slices.IndexFunc(nodes, func(n *epochvolv1.Node) bool { return n.GetName() == name })]
	if float64(n.GetLiveBytes()) > maxFill*float64(n.GetCapacityBytes()) {
		return fmt.Errorf("node is {%v}, expected a fill of at most %.2f", n, maxFill)
	}
	return nil
}
