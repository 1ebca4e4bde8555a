package e2e_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The NBD specification forbids ENOSPC for a write to an extent that base:allocation reports as
// allocated. The overwrites amount to several times the capacity.
func TestAllocatedRangesAreWritableOnFullNodes(t *testing.T) {
	const writerCount, roundCount = 4, 4
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB")
	uri := c.createVolume("db", "1GiB", "east", "--standby", "west")
	chunkCount := c.fillVolume("db")
	var writers sync.WaitGroup
	for firstIndex := range writerCount {
		connection := c.dialExport(uri)
		writers.Go(func() {
			for count := firstIndex; count < roundCount*chunkCount; count += writerCount {
				index := count % chunkCount
				if err := connection.WriteData(t.Context(), buildChunk(index), uint64(index)*chunkBytes); err != nil {
					t.Errorf("overwrite %d of chunk %d: %v", count/chunkCount, index, err)
					return
				}
			}
		})
	}
	writers.Wait()
	c.expectChunks("db", chunkCount)
	c.verifyVolumes()
}

// The specification also forbids it for a range that was zeroed with NBD_CMD_FLAG_NO_HOLE.
func TestPreallocatedRangeIsWritableOnFullNodes(t *testing.T) {
	const zeroedOffset = 512 << 20
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB")
	uri := c.createVolume("db", "1GiB", "east")
	// qemu-io sets NBD_CMD_FLAG_NO_HOLE unless it gets -u.
	c.runOnVolume("db", fmt.Sprintf("write -z %d 8M", zeroedOffset))
	c.fillVolume("db")
	connection := c.dialExport(uri)
	var err error
	for index := 0; index < 8 && err == nil; index++ {
		err = connection.WriteData(t.Context(), buildChunk(index), zeroedOffset+uint64(index)*chunkBytes)
	}
	if !errors.Is(err, nbd.ErrNoSpace) {
		requireSuccess(t, err)
	}
	knownissue.ExpectFailure(t, "Write-zeroes with NO_HOLE reserves no space", err, "no space left")
}
