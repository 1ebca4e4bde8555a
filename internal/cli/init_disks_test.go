package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func TestInitCreatesNodeForEachDisk(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	commandLine := "init --dir " + directory + testInitHosts
	for arguments, expectedText := range map[string]string{
		" --disks mnt/a":                     "expected the absolute path",
		" --disks /dev/nvme0n1":              "at which a disk is mounted",
		" --disks /mnt/a,/mnt/a/":            "/mnt/a twice",
		" --disks /mnt/a --nodes-per-host 2": "none of the others can be",
	} {
		expectSetupOutput(t, commandLine+arguments, 1, expectedText)
	}
	for number := 1; number <= 8; number++ {
		commandLine += fmt.Sprint(" --disks=/mnt/disk", number)
	}
	expectSetupOutput(t, commandLine, 0, "sudo epochvol setup north.example --bootstrap")
	cluster, err := config.LoadFile(filepath.Join(directory, "cluster.yaml"))
	if err != nil || len(cluster.Nodes) != 32 {
		t.Fatalf("cluster=%v err=%v, expected 32 nodes", cluster, err)
	}
	for index, node := range cluster.Nodes[:16] {
		actual := node.MountPoint + " " + node.DataDirectory + " " + cluster.GetFailureDomain(node)
		if expected := fmt.Sprintf("/mnt/disk%[1]d /mnt/disk%[1]d/east-%d 127.0.0.%d", index%8+1, index+1, index/8+1); actual != expected {
			t.Errorf("node %s has the mount point, directory and failure domain %q, expected %q", node.Name, actual, expected)
		}
	}
}
