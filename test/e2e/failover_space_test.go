package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func listPatternWrites(pattern, sizeMebibytes int) (commands []string) {
	for offset := 0; offset < sizeMebibytes; offset += 2 {
		commands = append(commands, fmt.Sprintf("write -P %d %dM 2M", pattern, offset))
	}
	return commands
}

// The standby's node stores about 105 MiB. It holds 84 MiB and misses 36 MiB of overwrites,
// and the witness has no room for the whole volume.
func TestWaitingFailoverLeavesTheStandbysNodeWritable(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "512MiB")
	c.resizeNode("west-1", 128<<20)
	c.resizeNode("north-1", 80<<20)
	c.runCommand("volume", "create", "db", "--size", "1GiB", "--region", "east", "--standby", "west")
	c.runCommand("volume", "create", "local", "--size", "1GiB", "--region", "west", "--standby", "north")
	c.runOnVolume("db", listPatternWrites(7, 84)...)
	c.runCommand("volume", "verify", "db")
	c.runLocal("kill", "west-1")
	c.runOnVolume("db", listPatternWrites(8, 36)...)
	c.runCommand("snapshot", "create", "db", "confirmed")
	c.runLocal("kill", "east")
	c.runLocal("start", "west-1")
	waitUntil(t, "both followers have refused", func() error {
		c.writeLocalVolumes(1)
		if reason := c.getVolume("db").BlockedReason; !strings.Contains(reason, "recovery waits, because node west-1 needs") {
			return fmt.Errorf("the blocked reason is %q", reason)
		}
		return nil
	})
	c.writeLocalVolumes(1)
	c.runLocal("kill", "west-1")
	c.config.Nodes[slices.IndexFunc(c.config.Nodes, func(node config.Node) bool { return node.Name == "west-1" })].Capacity = 256 << 20
	requireSuccess(t, c.config.SaveFile(c.configPath))
	c.runLocal("start", "west-1")
	waitUntil(t, "db has failed over", func() error {
		if region := c.getVolume("db").Region; region != "west" {
			return fmt.Errorf("the region is %s", region)
		}
		return nil
	})
	c.runOnVolume("db", "read -P 8 0 18M", "read -P 8 18M 18M", "read -P 7 36M 30M", "write 0 1M")
}
