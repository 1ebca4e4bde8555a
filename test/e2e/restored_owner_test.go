package e2e_test

import (
	"slices"
	"testing"
	"time"
)

// Only the mirror hears of the last write. Then every process is killed, and the owner returns
// with its disk of 0.5 s earlier.
func TestOwnerRestoredAfterRegionCrashLosesNoWriteSilently(t *testing.T) {
	markParallel(t)
	for localCopies, expectedByte := range map[string]byte{"1": 1, "2": 2} {
		t.Run(localCopies+" local copies", func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", "2", "--capacity", "64MiB", "--region-timeout", "1m")
			c.createVolume("db", "1MiB", "east", "--local-copies", localCopies)
			owner := c.waitForVolume("db", "a complete standby", hasCompleteStandby).GetNode()
			connection := c.dialExport(c.getURI("db"))
			writeBlock := func(value byte) {
				data := slices.Repeat([]byte{value}, blockBytes)
				requireSuccess(t, connection.WriteData(t.Context(), data, 0))
			}
			writeBlock(1)
			c.runLocal("kill", c.listControllerNames()...)
			c.runLocal("pause", owner)
			installCopy := c.copyDataDirectory(owner)
			c.runLocal("resume", owner)
			requireSuccess(t, connection.FlushWrites(t.Context())) // Waits for a lease.
			c.runLocal("partition", "east")
			writeBlock(2)
			time.Sleep(500 * time.Millisecond)
			c.runLocal("kill", c.config.Regions...)
			c.runLocal("heal")
			installCopy()
			c.removeRunMarker(owner)

			c.runLocal("start", c.config.Regions...)
			v := c.waitForVolume("db", "a new epoch", func(v *volume) bool {
				return v.GetEpoch() > 1 && v.GetIsServing()
			})
			if reportCount := len(c.listFailovers()); v.GetGeneration() != 2 || reportCount != 1 {
				t.Errorf("generation=%d reportCount=%d, expected 2 and 1", v.GetGeneration(), reportCount)
			}
			data := make([]byte, blockBytes)
			requireSuccess(t, c.dialExport(v.GetUri()).ReadData(t.Context(), data, 0))
			if data[0] != expectedByte {
				t.Errorf("the block has value %d, expected %d", data[0], expectedByte)
			}
		})
	}
}
