package e2e_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/test/prerequisites"
)

const copyOnWriteWarning = "the filesystem copies the store's overwrites"

// mountBtrfs mounts a new filesystem with compression on directory.
func mountBtrfs(t *testing.T, directory string) {
	image := filepath.Join(t.TempDir(), "image")
	executeProgram(nil, "truncate", "--size", "1G", image).requireOutput(t)
	executeProgram(nil, "mkfs.btrfs", "--quiet", image).requireOutput(t)
	if err := executeProgram(nil, "mount", "-o", "loop", image, directory).err; err != nil {
		t.Skipf("the test needs root, a loop device and a kernel with Btrfs: %v", err)
	}
	t.Cleanup(func() { executeProgram(nil, "umount", "--lazy", directory).requireOutput(t) })
	executeProgram(nil, "chattr", "+c", directory).requireOutput(t)
}

// expectCopyOnWrite checks the attribute C of the superblock and of each segment.
func expectCopyOnWrite(t *testing.T, storeDirectory string, isExpected bool) {
	t.Helper()
	listing := executeProgram([]string{"STORE=" + storeDirectory, "PATH=" + os.Getenv("PATH")},
		"sh", "-c", `lsattr -l "$STORE"/superblock "$STORE"/segment-*`).requireOutput(t)
	for line := range strings.Lines(listing) {
		if strings.Contains(line, "No_COW") == isExpected {
			t.Fatalf("lsattr printed %q, expected hasCopyOnWrite=%t", line, isExpected)
		}
	}
}

func TestStoreOnBtrfsOverwritesInPlace(t *testing.T) {
	prerequisites.RequirePrograms(t, "mkfs.btrfs", "chattr", "lsattr", "nbdinfo")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "512MiB")
	content := make([]byte, 8<<20)
	_, _ = rand.Read(content)
	uri := c.createVolume("db", "64MiB", "east")
	requireSuccess(t, c.dialExport(uri).WriteData(t.Context(), content, 0))
	node, err := c.config.FindNode("east-1")
	requireSuccess(t, err)
	storeDirectory := filepath.Join(node.DataDirectory, "store")
	countWarnings := func() int {
		log, err := os.ReadFile(filepath.Join(filepath.Dir(c.configPath), "logs", "east-1.log"))
		requireSuccess(t, err)
		return bytes.Count(log, []byte(copyOnWriteWarning))
	}
	startAndReadVolume := func() {
		c.runLocal("start", "east-1", "west-1", "north-1")
		waitUntil(t, "east-1 serves the volume", func() error { return executeProgram(nil, "nbdinfo", "--size", uri).err })
		actual := make([]byte, len(content))
		requireSuccess(t, c.dialExport(uri).ReadData(t.Context(), actual, 0))
		if !bytes.Equal(actual, content) {
			t.Fatal("the volume differs from the written data")
		}
	}

	// A copy has the attributes that an earlier release gave to its files.
	c.runLocal("kill", "east-1", "west-1", "north-1")
	savedDirectory := t.TempDir()
	executeProgram(nil, "cp", "-a", storeDirectory, savedDirectory).requireOutput(t)
	requireSuccess(t, os.Remove(filepath.Join(savedDirectory, "store", "run-marker")))
	mountBtrfs(t, node.DataDirectory)
	executeProgram(nil, "cp", "-a", filepath.Join(savedDirectory, "store"), node.DataDirectory).requireOutput(t)
	expectCopyOnWrite(t, storeDirectory, true)
	startAndReadVolume()
	c.tryCommand("node", "convert", "east-1").expectError(t, "in use")

	c.runLocal("kill", "east-1", "west-1", "north-1")
	c.runCommand("node", "convert", "east-1")
	startAndReadVolume()
	expectCopyOnWrite(t, storeDirectory, false)
	if actual := c.getVolume("db").GetGeneration(); actual != 1 {
		t.Errorf("the volume has generation=%d after the conversion, expected 1", actual)
	}
	if actual := countWarnings(); actual != 1 {
		t.Errorf("the log has %d warnings, expected 1 from the start before the conversion", actual)
	}

	c.runLocal("kill", "east-1")
	requireSuccess(t, os.RemoveAll(storeDirectory))
	c.runLocal("start", "east-1")
	waitUntil(t, "the new store has a segment", func() error {
		return executeProgram(nil, "sh", "-c", `ls "$0"/segment-*`, storeDirectory).err
	})
	expectCopyOnWrite(t, storeDirectory, false)
}
