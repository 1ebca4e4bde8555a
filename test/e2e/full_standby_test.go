package e2e_test

import (
	"fmt"
	"strings"
	"testing"
)

// A west node stores 95 MiB. The volume grows to 150 MiB, and then shrinks to 50 MiB.
func TestFreedSpaceReachesAFullStandby(t *testing.T) {
	markParallel(t)
	requirePrograms(t, "qemu-io")
	for _, test := range []struct {
		name, nodesPerRegion string
		commands             []string
		check                string
	}{
		{"trim", "1", []string{"discard 50M 100M"}, "read -P 7 0 50M"},
		{"trim with two nodes", "2", []string{"discard 50M 100M"}, "read -P 7 0 50M"},
		{"trim of all that it holds", "1", []string{"discard 0 100M"}, "read -P 7 100M 50M"},
		{"overwrite", "1", []string{"write -P 8 0 50M", "discard 50M 100M"}, "read -P 8 0 50M"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", test.nodesPerRegion, "--capacity", "512MiB")
			for _, node := range c.config.Nodes {
				if node.Region == "west" {
					c.resizeNode(node.Name, 128<<20)
				}
			}
			// Each west node is the standby of one volume, and the owner of another.
			create := []string{"volume", "create", "--size", "1GiB", "--count", test.nodesPerRegion}
			c.runCommand(append(create, "db", "--region", "east", "--standby", "west")...)
			c.runCommand(append(create, "local", "--region", "west", "--standby", "north")...)
			var writes []string
			for offset := 0; offset < 150; offset += 5 {
				writes = append(writes, fmt.Sprintf("write -P 7 %dM 5M", offset))
			}
			names := c.listNamesWithPrefix("db")
			for _, name := range names {
				c.runOnVolume(name, writes...)
			}
			c.waitForWarning("is full")
			c.writeLocalVolumes(1)

			for _, name := range names {
				c.runOnVolume(name, test.commands...)
			}
			for _, name := range names {
				waitUntil(t, "the standby of "+name+" matches its owner", func() error {
					return c.tryCommand("volume", "verify", name).err
				})
			}
			c.writeLocalVolumes(10)
			c.runCommand("region", "evacuate", "east")
			c.waitUntilServedIn("west")
			for _, name := range names {
				c.runOnVolume(name, test.check)
			}
		})
	}
}

func (c *testCluster) listNamesWithPrefix(prefix string) (names []string) {
	for _, v := range c.listVolumes() {
		if strings.HasPrefix(v.Name, prefix) {
			names = append(names, v.Name)
		}
	}
	return names
}

// writeLocalVolumes follows each volume's owner, which may be leaving its full node.
func (c *testCluster) writeLocalVolumes(chunkCount int) {
	c.t.Helper()
	for _, name := range c.listNamesWithPrefix("local") {
		device, err := c.openClient().OpenDevice(c.t.Context(), name)
		requireSuccess(c.t, err)
		for index := range chunkCount {
			_, err := device.WriteAt(buildChunk(index), int64(index)*chunkBytes)
			requireSuccess(c.t, err)
		}
		device.Close()
	}
}
