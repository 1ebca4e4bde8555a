package e2e_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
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
	c.expectProvisionedExtent(uri, zeroedOffset, 8*chunkBytes)
	c.fillVolume("db")
	connection := c.dialExport(uri)
	for index := range 8 {
		requireSuccess(t, connection.WriteData(t.Context(), buildChunk(index), zeroedOffset+uint64(index)*chunkBytes))
	}
	c.verifyVolumes()
}

// expectProvisionedExtent requires an extent of zeros without a hole.
func (c *testCluster) expectProvisionedExtent(uri string, offset, lengthBytes uint64) {
	c.t.Helper()
	requirePrograms(c.t, "nbdinfo")
	const stateZero = 2
	type extent struct{ Offset, Length, Type uint64 }
	var extents []extent
	requireSuccess(c.t, json.Unmarshal([]byte(executeProgram(nil, "nbdinfo", "--map", "--json", uri).requireOutput(c.t)), &extents))
	if expected := (extent{offset, lengthBytes, stateZero}); !slices.Contains(extents, expected) {
		c.t.Errorf("the extents are %+v, expected %+v among them", extents, expected)
	}
}

func TestAttachmentForwardsProvisioning(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "16MiB", "east")
	uri := c.startAttachment("db").uri
	executeProgram(nil, "qemu-io", "--format=raw", "-c", "write -z -n 0 4M", "-c", "write -z -u 1M 1M", uri).requireOutput(t)
	c.expectProvisionedExtent(uri, 0, 1<<20)
	c.expectProvisionedExtent(uri, 2<<20, 2<<20)
}
