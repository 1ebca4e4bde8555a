package e2e_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// buildRandomChunk returns the incompressible mebibyte at index.
func buildRandomChunk(index int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(index))
	data := make([]byte, mebibyte)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// visitChunks calls visit for each index below chunkCount, 16 at a time.
func visitChunks(t *testing.T, chunkCount int, visit func(ctx context.Context, index int) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(16)
	for index := range chunkCount {
		group.Go(func() error { return visit(ctx, index) })
	}
	requireSuccess(t, group.Wait())
}

// The link from the owner to the standby is cut, and the data needs over two minutes on the limited
// link from the witness. The limit begins before the writes, or just before the owner's region dies.
func TestRecoveryTimeIsBoundedAfterWritesThatOnlyTheWitnessReceives(t *testing.T) {
	markParallel(t)
	t.Run("link slows down", func(t *testing.T) {
		checkBoundedRecovery(t, selectSize(64, 256, 3072), selectSize("500KB", "2MB", "25MB"), false)
	})
	t.Run("link is slow", func(t *testing.T) {
		checkBoundedRecovery(t, selectSize(96, 96, 3072), selectSize("2MB", "2MB", "25MB"), true)
	})
}

func checkBoundedRecovery(t *testing.T, chunkCount int, bandwidth string, isSlowFromStart bool) {
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", selectSize("1GiB", "1GiB", "6GiB"))
	connection := c.dialExport(c.createVolume("db", "4GiB", "east", "--standby", "west"))
	writeChunk := func(ctx context.Context, index int) error {
		return connection.WriteData(ctx, buildRandomChunk(index), uint64(index)*mebibyte)
	}
	// A witness with the whole log would be promoted itself.
	c.waitUntilProtected()
	visitChunks(t, 1, writeChunk)
	idle := c.waitForVolume("db", "a confirmed write", func(v *volume) bool {
		return v.GetConfirmedSequence() > 0 && v.GetEstimatedRecoverySeconds() == c.config.Timeouts.RegionTimeout.Seconds()
	})
	c.runLocal("link", "east", "north", "--bandwidth", selectSize("10MB", "20MB", "1GB"))
	if isSlowFromStart {
		c.runLocal("link", "west", "north", "--bandwidth", bandwidth)
	}
	c.runLocal("partition", "east", "west")
	startTime := time.Now()
	visitChunks(t, chunkCount, writeChunk)
	writeTime := time.Since(startTime)
	estimate := c.waitForVolume("db", "an estimate", func(v *volume) bool {
		return v.EstimatedRecoverySeconds != nil
	}).GetEstimatedRecoverySeconds()
	t.Logf("wrote %d MiB in %.1f s; the witness holds %.0f MiB; estimated recovery time: %.1f s",
		chunkCount, writeTime.Seconds(), c.sumMetric("north", "epochvol_store_live_bytes")/mebibyte, estimate)
	if isSlowFromStart && estimate <= idle.GetEstimatedRecoverySeconds() {
		t.Errorf("the estimate is %.1f s behind a backlog, expected more than region_timeout", estimate)
	}
	c.runLocal("link", "west", "north", "--bandwidth", bandwidth)
	c.waitForVolume("db", "every write confirmed", func(v *volume) bool {
		return v.GetConfirmedSequence() > uint64(chunkCount)
	})

	killTime := time.Now()
	c.runLocal("kill", "east")
	promoted := c.waitForVolume("db", "an owner in west", func(v *volume) bool {
		return v.GetRegion() == "west" && v.GetIsServing()
	})
	recoveryTime := time.Since(killTime)
	reportDuration(t, "recovery time", recoveryTime, c.config.Timeouts.RegionTimeout+time.Minute)
	if recoveryTime > promisedRecoveryTime {
		t.Errorf("the recovery took %s, expected at most %s", recoveryTime, promisedRecoveryTime)
	}
	connection = c.dialExport(promoted.GetUri())
	visitChunks(t, chunkCount, func(ctx context.Context, index int) error {
		data := make([]byte, mebibyte)
		err := connection.ReadData(ctx, data, uint64(index)*mebibyte)
		if err == nil && !bytes.Equal(data, buildRandomChunk(index)) {
			return fmt.Errorf("the mebibyte at index %d differs from what was written", index)
		}
		return err
	})
}
