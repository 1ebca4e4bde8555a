package e2e_test

import (
	"strings"
	"testing"
)

func TestBenchDoesNotAdviseDeletingAnotherProgramsVolume(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db-1", "1GiB", "east")
	c.runOnVolume("db-1", "write -P 7 0 4k")
	// With the first size only the data differs from a benchmark's volume.
	for _, size := range []string{"1GiB", "2GiB"} {
		result := c.tryCommand("bench", "--prefix", "db", "--volumes", "1", "--size", size)
		result.expectError(t, "choose another prefix")
		if strings.Contains(result.stderr, "delete") {
			t.Errorf("expected no advice to delete the volume from %s", result)
		}
	}
}
