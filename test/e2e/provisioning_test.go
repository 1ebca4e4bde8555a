package e2e_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The NBD specification forbids ENOSPC for a write to an extent that base:allocation reports as
// allocated, and to a range that was zeroed with NBD_CMD_FLAG_NO_HOLE.
func TestProvisionedRangesAreWritableOnFullNode(t *testing.T) {
	const zeroedOffset = 512 << 20
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB")
	uri := c.createVolume("db", "1GiB", "east")
	// qemu-io sets NBD_CMD_FLAG_NO_HOLE unless it gets -u.
	c.runOnVolume("db", fmt.Sprintf("write -z %d 8M", zeroedOffset))
	c.runOnVolume("db", "write -P 7 768M 8M")
	c.runCommand("snapshot", "create", "db", "nightly")
	c.fillVolume("db")
	connection := c.dialExport(uri)
	for title, offset := range map[string]uint64{
		"A write to an allocated extent can fail for lack of space": 768 << 20,
		"Write-zeroes with NO_HOLE reserves no space":               zeroedOffset,
	} {
		var err error
		for index := 0; index < 8 && err == nil; index++ {
			err = connection.WriteData(t.Context(), buildChunk(index), offset+uint64(index)*chunkBytes)
		}
		if !errors.Is(err, nbd.ErrNoSpace) {
			requireSuccess(t, err)
		}
		knownissue.ExpectFailure(t, title, err)
	}
}
