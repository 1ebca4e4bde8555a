package e2e_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"
)

// The failover takes longer than a volume's handshake may.
func TestSnapshotConnectionsWaitForFailover(t *testing.T) {
	markParallel(t)
	requirePrograms(t, "qemu-io")
	for _, fault := range []string{"kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", "10s")
			writeText(t, c.dialExport(c.createVolume("db", "1GiB", "east")), "AAAA")
			c.runCommand("snapshot", "create", "db", "nightly")
			c.waitForVolume("db", "protection", func(v *volume) bool { return v.GetProtection() == "protected" })
			uri, clusterClient := c.startHost().addAttachment("db+nightly"), c.openClient()

			c.runLocal(fault, "east")
			var directReader errgroup.Group
			directReader.Go(func() error {
				reader, err := clusterClient.OpenSnapshot(t.Context(), "db", "nightly", "")
				if err != nil {
					return err
				}
				defer reader.Close()
				actual := make([]byte, 4)
				if _, err = reader.ReadAt(actual, 0); err == nil && string(actual) != "AAAA" {
					return fmt.Errorf("the snapshot has %q, expected AAAA", actual)
				}
				return err
			})
			executeProgram(nil, "qemu-io", "-r", "-f", "raw", "-c", "read -P 0x41 0 4", uri).requireOutput(t)
			requireSuccess(t, directReader.Wait())
		})
	}
}
