package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// copyDataDirectory copies the files of a process that is stopped or paused. The result replaces them with the copy.
func (c *testCluster) copyDataDirectory(name string) (installCopy func()) {
	c.t.Helper()
	dataDirectory, copyDirectory := filepath.Join(c.directory, "data", name), filepath.Join(c.t.TempDir(), name)
	executeProgram(nil, "cp", "--archive", "--sparse=always", dataDirectory, copyDirectory).requireOutput(c.t)
	return func() {
		requireSuccess(c.t, os.RemoveAll(dataDirectory))
		requireSuccess(c.t, os.Rename(copyDirectory, dataDirectory))
	}
}

func (c *testCluster) getRunMarkerPath(name string) string {
	return filepath.Join(c.directory, "data", name, "store", "run-marker")
}

// removeRunMarker makes restored files pass for a block-level snapshot, which only the cluster can recognize.
func (c *testCluster) removeRunMarker(name string) {
	requireSuccess(c.t, os.RemoveAll(c.getRunMarkerPath(name)))
}

// The owner has no mirror, and acknowledges a write that no other process hears of. Then its files are replaced by a copy.
func TestCopiedOwnerDirectoryLosesNoWriteSilently(t *testing.T) {
	markParallel(t)
	requirePrograms(t, "qemu-io")
	for name, test := range map[string]struct {
		isCopiedBeforeWrite, isStoppedCleanly bool
		expectedGeneration                    uint64
		expectedRead                          string
	}{
		"copy of a running node": {isCopiedBeforeWrite: true, expectedGeneration: 2, expectedRead: "read -P 1 0 4k"},
		"copy of a killed node":  {expectedGeneration: 2, expectedRead: "read -P 2 0 4k"},
		"move of a stopped node": {isStoppedCleanly: true, expectedGeneration: 1, expectedRead: "read -P 2 0 4k"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB", "--region-timeout", "1m")
			marker, err := os.ReadFile(c.getRunMarkerPath("east-1"))
			if requireSuccess(t, err); strings.HasSuffix(string(marker), " 0 0\n") {
				t.Skip("the filesystem has no inode generations")
			}
			c.createVolume("db", "1MiB", "east")
			c.runOnVolume("db", "write -P 1 0 4k")
			c.waitForVolumes("its standby is complete", hasCompleteStandby)
			connection := c.dialExport(c.getURI("db"))
			c.runLocal("kill", c.listControllerNames()...)
			var installCopy func()
			if test.isCopiedBeforeWrite {
				c.runLocal("pause", "east-1")
				installCopy = c.copyDataDirectory("east-1")
				c.runLocal("resume", "east-1")
				requireSuccess(t, connection.FlushWrites(t.Context())) // Waits for a lease.
			}
			c.runLocal("partition", "east")
			requireSuccess(t, connection.WriteData(t.Context(), slices.Repeat([]byte{2}, 4096), 0))
			if test.isStoppedCleanly {
				c.terminateProcess("east-1")
			}
			c.runLocal("kill", c.config.Regions...)
			c.runLocal("heal")
			if !test.isCopiedBeforeWrite {
				installCopy = c.copyDataDirectory("east-1")
			}
			installCopy()

			c.runLocal("start", c.config.Regions...)
			v := c.waitForVolume("db", "a new epoch", func(v *volume) bool { return v.GetEpoch() > 1 && v.GetIsServing() })
			if v.GetGeneration() != test.expectedGeneration {
				t.Errorf("generation=%d, expected %d", v.GetGeneration(), test.expectedGeneration)
			}
			c.runOnVolume("db", test.expectedRead)
		})
	}
}
