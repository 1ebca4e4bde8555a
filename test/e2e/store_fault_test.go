package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

// A chunk is the unit in which these tests write and read. Every extent of every chunk is different.
const (
	chunkBytes          = 1 << 20
	extentCountPerChunk = chunkBytes / extentBytes
)

func buildChunk(index int) (data []byte) {
	for extentIndex := range extentCountPerChunk {
		data = append(data, buildAppendedExtent(int64(index*extentCountPerChunk+extentIndex))...)
	}
	return data
}

// writeChunks is sendChunks on a new connection to the volume name.
func (c *testCluster) writeChunks(name string, chunkCount int) (writtenCount int, err error) {
	return sendChunks(c.t.Context(), c.dialExport(c.getURI(name)), chunkCount)
}

// sendChunks writes chunks 0 to chunkCount-1, or until the first error, and returns how many were acknowledged.
func sendChunks(ctx context.Context, connection *nbd.Client, chunkCount int) (writtenCount int, err error) {
	for index := range chunkCount {
		if err := connection.WriteData(ctx, buildChunk(index), uint64(index)*chunkBytes); err != nil {
			return index, err
		}
	}
	return chunkCount, nil
}

// expectChunks checks that the volume starts with chunkCount chunks, and that the next one is zero.
func (c *testCluster) expectChunks(name string, chunkCount int) {
	c.t.Helper()
	connection, actual := c.dialExport(c.getURI(name)), make([]byte, chunkBytes)
	for index := range chunkCount + 1 {
		expected := make([]byte, chunkBytes)
		if index < chunkCount {
			expected = buildChunk(index)
		}
		requireSuccess(c.t, connection.ReadData(c.t.Context(), actual, uint64(index)*chunkBytes))
		if !bytes.Equal(actual, expected) {
			c.t.Fatalf("volume %s: chunk %d of %d has wrong data", name, index, chunkCount)
		}
	}
}

// fillVolume writes until the cluster refuses a chunk for lack of space, and checks that exactly the others are readable.
func (c *testCluster) fillVolume(name string) (chunkCount int) {
	c.t.Helper()
	chunkCount, err := c.writeChunks(name, 256)
	if !errors.Is(err, nbd.ErrNoSpace) {
		c.t.Fatalf("volume %s: after %d MiB the error is %v, expected %v", name, chunkCount, err, nbd.ErrNoSpace)
	}
	c.expectChunks(name, chunkCount)
	return chunkCount
}

// waitUntilWritable retries chunkCount chunks for as long as the error is a lack of space.
func (c *testCluster) waitUntilWritable(name string, chunkCount int) {
	c.t.Helper()
	waitUntil(c.t, "volume "+name+" has space", func() error {
		_, err := c.writeChunks(name, chunkCount)
		if !errors.Is(err, nbd.ErrNoSpace) {
			requireSuccess(c.t, err)
		}
		return err
	})
}

func (c *testCluster) waitForWarning(expectedText string) {
	c.t.Helper()
	waitUntil(c.t, "the status warns that "+expectedText, func() error {
		if warnings := strings.Join(c.getStatus().GetWarnings(), "\n"); !strings.Contains(warnings, expectedText) {
			return fmt.Errorf("the warnings are %q", warnings)
		}
		return nil
	})
}

func TestFullStoreRefusesWritesUntilATrim(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB")
	uri := c.createVolume("db", "1GiB", "east", "--standby", "west")
	chunkCount := c.fillVolume("db")
	if chunkCount < 32 {
		t.Errorf("a store of 64 MiB took only %d MiB", chunkCount)
	}
	c.waitForWarning("node east-1 is full")
	if result := tryQemuIO([]string{"--format", "raw", uri}, "write 512M 1M"); result.err == nil || !strings.Contains(result.stdout, "No space left on device") {
		t.Errorf("expected ENOSPC from %s", result)
	}
	c.tryCommand("volume", "create", "more", "--size", "1GiB", "--region", "east").expectError(t, "full")
	c.runLocal("kill", "east-1")
	c.bringUp()
	c.expectChunks("db", chunkCount)

	c.runOnVolume("db", "discard 0 1G")
	c.waitUntilWritable("db", chunkCount/2)
	c.expectChunks("db", chunkCount/2)
	c.verifyVolumes()
}

func TestFullFollowersRefuseWritesWithinTheLossWindow(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.createVolume("filler", "1GiB", "west", "--standby", "north")
	fillerChunkCount := c.fillVolume("filler")
	chunkCount := c.fillVolume("db")
	if chunkCount >= fillerChunkCount/2 {
		t.Errorf("the owner acknowledged %d MiB for which no follower has space", chunkCount)
	}
	c.waitForVolume("db", "every acknowledged write in another region", func(v *volume) bool { return v.GetConfirmedSequence() == uint64(chunkCount) })
	c.runOnVolume("filler", "discard 0 1G")
	c.waitUntilWritable("db", fillerChunkCount/2)
	c.verifyVolumes()
	c.runCommand("volume", "switchover", "db")
	c.expectChunks("db", fillerChunkCount/2)
}

// Each group's writes fit in the followers' last free space, and those of all groups together do not.
func TestManyGroupsCannotOverrunFullFollowers(t *testing.T) {
	const groupCount = 24
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB", "--rtt", "300ms,300ms,80ms")
	c.runCommand("volume", "create", "db", "--count", strconv.Itoa(groupCount), "--size", "1GiB", "--region", "east", "--standby", "west")
	c.createVolume("filler", "1GiB", "west", "--standby", "north")
	_, err := c.writeChunks("filler", 44)
	requireSuccess(t, err)
	c.waitForVolume("filler", "no lag", func(v *volume) bool { return v.GetConfirmedSequence() == 44 })
	connections := make([]*nbd.Client, groupCount)
	for index := range connections {
		connections[index] = c.dialExport(c.getURI(fmt.Sprintf("db-%d", index+1)))
	}
	ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for _, connection := range connections {
		writers.Go(func() {
			if _, err := sendChunks(ctx, connection, math.MaxInt); !errors.Is(err, nbd.ErrNoSpace) {
				t.Errorf("the error is %v, expected %v", err, nbd.ErrNoSpace)
			}
		})
	}
	writers.Wait()
	c.waitForVolumes("every acknowledged write in another region", func(v *volume) bool {
		return v.GetIsServing() && v.GetConfirmedSequence() >= v.GetLastSequence()
	})
	if breachCount := c.getStatus().GetLagBreachCount(); breachCount != 0 {
		t.Errorf("breachCount=%d, expected 0", breachCount)
	}
}

func TestWitnessCoversAndThenReplacesAFullStandby(t *testing.T) {
	const chunkCount = 48
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "256MiB", "--rebuild-delay", "10s")
	c.resizeNode("west-1", 32<<20)
	c.createVolume("db", "1GiB", "east", "--standby", "west", "--mode", "sync", "--remote-copies", "1")
	// The warning ends with the replacement, which on a slow machine precedes the last write.
	connection, writeResult := c.dialExport(c.getURI("db")), make(chan error, 1)
	go func() {
		_, err := sendChunks(t.Context(), connection, chunkCount)
		writeResult <- err
	}()
	c.waitForWarning("node west-1 is full")
	requireSuccess(t, <-writeResult)
	c.runOnVolume("db", "flush")

	c.waitForVolume("db", "a complete standby in north", func(v *volume) bool { return v.GetStandbyRegion() == "north" && hasCompleteStandby(v) })
	// The full node, now the witness, releases its part of the volume.
	c.waitForLiveBytes(2*chunkCount*chunkBytes, 2*(chunkCount+2)*chunkBytes)
	c.verifyVolumes()
	c.runCommand("volume", "switchover", "db")
	c.expectChunks("db", chunkCount)
}

// flipBits inverts one bit at each offset that selectOffsets returns for a file of the node's store.
func (c *testCluster) flipBits(nodeName string, selectOffsets func(content []byte) []int) {
	c.t.Helper()
	flipCount := 0
	paths, err := filepath.Glob(filepath.Join(c.findProcess(nodeName).DataDirectory, "store", "*"))
	requireSuccess(c.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(c.t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireSuccess(c.t, err)
		for _, offset := range selectOffsets(content) {
			_, err := file.WriteAt([]byte{content[offset] ^ 0x10}, int64(offset))
			requireSuccess(c.t, err)
			flipCount++
		}
		requireSuccess(c.t, errors.Join(file.Sync(), file.Close()))
	}
	if flipCount == 0 {
		c.t.Fatalf("no bit of node %s was flipped", nodeName)
	}
}

// createFilledVolume writes chunkCount chunks to the new volume db, and waits until every replica has them.
func (c *testCluster) createFilledVolume(chunkCount int, volumeFlags ...string) *volume {
	c.t.Helper()
	c.createVolume("db", "1GiB", "east", append([]string{"--standby", "west"}, volumeFlags...)...)
	_, err := c.writeChunks("db", chunkCount)
	requireSuccess(c.t, err)
	c.waitUntilRedundant()
	return c.waitForVolume("db", "no lag", func(v *volume) bool { return v.GetConfirmedSequence() == uint64(chunkCount) })
}

func TestFlippedDataBitsAreRepairedFromTheOtherReplica(t *testing.T) {
	const chunkCount, corruptBlockCount = 24, 4
	c := startCluster(t, "--capacity", "256MiB")
	v := c.createFilledVolume(chunkCount)
	// Each replica loses other blocks. They are old enough to be in no cache.
	for firstChunk, name := range []string{v.GetNode(), v.GetStandbyNode()} {
		c.flipBits(name, func(content []byte) (offsets []int) {
			for index := range corruptBlockCount {
				if offset := bytes.Index(content, buildChunk(2*index + firstChunk)[:4096]); offset >= 0 {
					offsets = append(offsets, offset+1000)
				}
			}
			return offsets
		})
	}
	c.expectChunks("db", chunkCount)
	c.verifyVolumes()
	for _, name := range []string{v.GetNode(), v.GetStandbyNode()} {
		if repairedCount := c.readMetric(name, "epochvol_repaired_blocks_total"); repairedCount < corruptBlockCount {
			t.Errorf("node %s repaired %g blocks, expected %d", name, repairedCount, corruptBlockCount)
		}
	}
	// The repairs are durable: each replica is right without the other.
	c.runLocal("kill", v.GetNode(), v.GetStandbyNode())
	c.runLocal("start", v.GetNode())
	c.expectChunks("db", chunkCount)
}

func TestOwnerWithCorruptMetadataIsRebuiltWithoutLoss(t *testing.T) {
	markParallel(t)
	t.Run("standby", func(t *testing.T) { checkCorruptOwner(t, "1", (*volume).GetStandbyNode) })
	t.Run("mirror", func(t *testing.T) { checkCorruptOwner(t, "2", (*volume).GetMirrorNode) })
}

func checkCorruptOwner(t *testing.T, localCopies string, getSuccessor func(*volume) string) {
	const chunkCount = 8
	c := startCluster(t, "--capacity", "256MiB")
	c.createFilledVolume(chunkCount, "--local-copies", localCopies)
	before := c.waitForVolume("db", "all of its local copies", func(v *volume) bool {
		return localCopies == "1" || v.GetIsMirrorComplete()
	})
	c.runLocal("kill", before.GetNode()) // After SIGTERM, the node would no longer be the owner.
	// Every block, and so every header, index page and superblock.
	c.flipBits(before.GetNode(), func(content []byte) (offsets []int) {
		for offset := 20; offset < len(content); offset += 4096 {
			offsets = append(offsets, offset)
		}
		return offsets
	})
	c.runLocal("start", before.GetNode())
	c.waitForVolume("db", "the owner "+getSuccessor(before), func(v *volume) bool {
		return v.GetNode() == getSuccessor(before) && v.GetIsServing()
	})
	c.expectChunks("db", chunkCount)
	c.waitUntilNodesAreUp()
	c.verifyVolumes()
	c.runCommand("region", "failback", "east")
	c.expectChunks("db", chunkCount)
	// The drain leaves only the rebuilt node in east, so its copy answers the last reads.
	c.runCommand("node", "drain", before.GetMirrorNode())
	c.waitForVolume("db", "the rebuilt node as its owner", func(v *volume) bool {
		return v.GetNode() == before.GetNode() && v.GetIsServing()
	})
	c.expectChunks("db", chunkCount)
	c.expectVolumes("generation 1", func(v *volume) bool { return v.GetGeneration() == 1 })
}
