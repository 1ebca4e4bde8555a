package fullsize

import (
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/store"
)

var (
	seed               = flag.Uint64("seed", 1, "seed of the writes and reads")
	indexBytesPerBlock = flag.Float64("index-bytes-per-block", 1, "index memory for each stored block")
	storedBytes        = 4 * config.GiB
)

func init() {
	flag.Var(&storedBytes, "stored", "size of all volumes, or of the removed one in BenchmarkRemoval")
}

const (
	maxVolumeBytes = 200 << 30
	changedBytes   = 100 << 20
	restartCount   = 5
	readCount      = 20000
	// The warmup and the measurement each overwrite one block in overwrittenBlockRatio. With garbage
	// collection's updates that exceeds what 1 byte for each block can buffer.
	overwrittenBlockRatio = 40
)

// figures maps a unit to its value.
type figures map[string]float64

func (f figures) reportMetrics(b *testing.B) {
	for unit, value := range f {
		b.ReportMetric(value, unit)
	}
}

// getCosts returns cumulative costs. The store's start from 0 at a restart.
func (f *fixture) getCosts() figures {
	var resources syscall.Rusage
	f.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &resources))
	usage := f.store.GetUsage()
	return figures{
		"us":          float64(time.Now().UnixMicro()),
		"cpu-us":      float64(resources.Utime.Nano()+resources.Stime.Nano()) / 1e3,
		"written-B":   float64(usage.WrittenBytes),
		"relocated-B": float64(usage.RelocatedBytes),
		"index-B":     float64(usage.CheckpointBytes),
		"read-B":      float64(f.filesystem.readBytes.Load()),
		"reads":       float64(f.filesystem.readCount.Load()),
		"index-reads": float64(f.filesystem.diskReadCount.Load()),
	}
}

// measureCosts adds the costs of run, divided by count, to result as UNIT/name.
func (f *fixture) measureCosts(result figures, name string, count int, run func(), units ...string) {
	before := f.getCosts()
	run()
	after := f.getCosts()
	for _, unit := range units {
		result[unit+"/"+name] += (after[unit] - before[unit]) / float64(count)
	}
}

// resynchronizeVolume does the source's work for a follower that has v up to start: it sends the
// changed blocks, and computes the digest.
func (f *fixture) resynchronizeVolume(v *volume, start store.Sequence) (sentCount int) {
	missing := store.Range{Start: start, End: v.end}
	_, err := f.store.EstimateScanBytes(v.group, missing)
	f.requireSuccess(err)
	for cursor, isDone := (store.Cursor{}), false; !isDone; {
		var versions []store.Version
		versions, cursor, isDone, err = f.store.ScanVersions(v.group, missing, cursor, 1<<20)
		f.requireSuccess(err)
		for _, version := range versions {
			f.verifyData(v, int(version.Block), version.Data)
			sentCount += len(version.Data) / blockBytes
		}
	}
	digestedCount := 0
	for digest := (store.Digest{Next: store.Cursor{Volume: volumeID}}); !digest.IsDone; {
		digest, err = f.store.ComputeDigest(v.group, v.end, digest.Next, false)
		f.requireSuccess(err)
		digestedCount += int(digest.BlockCount)
	}
	if digestedCount != len(v.tags) {
		f.tb.Fatalf("group=%d: digestedCount=%d, expected %d", v.group, digestedCount, len(v.tags))
	}
	return sentCount
}

func (f *fixture) measureResynchronization(result figures) {
	starts, changedBlocks := map[*volume]store.Sequence{}, map[*volume]map[int]bool{}
	for _, v := range f.volumes {
		starts[v], changedBlocks[v] = v.end, map[int]bool{}
	}
	for range min(changedBytes/blockBytes, f.blockCount/overwrittenBlockRatio) {
		v, block := f.drawBlock()
		f.writeBlocks(v, block, 1)
		changedBlocks[v][block] = true
	}
	f.commitWrites()
	f.measureCosts(result, "resync", 1, func() {
		for _, v := range f.volumes {
			if sentCount := f.resynchronizeVolume(v, starts[v]); sentCount != len(changedBlocks[v]) {
				f.tb.Fatalf("group=%d: sentCount=%d, expected %d", v.group, sentCount, len(changedBlocks[v]))
			}
		}
	}, "us", "cpu-us", "reads", "read-B")
}

func measureFullSize(tb testing.TB, sizeBytes uint64) figures {
	volumeCount := (sizeBytes + maxVolumeBytes - 1) / maxVolumeBytes
	f := newFixture(tb, slices.Repeat([]uint64{sizeBytes / volumeCount}, int(volumeCount))...)
	result, overwrittenCount := figures{}, f.blockCount/overwrittenBlockRatio
	for f.store.GetUsage().RelocatedBytes == 0 {
		f.overwriteBlocks(commitBlockCount)
	}
	f.overwriteBlocks(overwrittenCount)
	f.maxIndexMemoryBytes = 0
	f.measureCosts(result, "block", overwrittenCount, func() { f.overwriteBlocks(overwrittenCount) },
		"us", "cpu-us", "written-B", "relocated-B", "index-B", "read-B", "reads", "index-reads")
	result["index-memory-B/stored"] = float64(f.maxIndexMemoryBytes) / float64(f.blockCount)
	result["index-size-B/stored"] = float64(f.store.GetUsage().IndexBytes) / float64(f.blockCount)
	f.measureResynchronization(result)
	count := min(readCount, overwrittenCount)
	f.waitUntilIdle()
	f.measureCosts(result, "read", count, func() { f.verifyRandomBlocks(count) }, "us", "reads")
	for range restartCount {
		// The kill is at a random distance from the last checkpoint.
		f.overwriteBlocks(f.random.IntN(min(overwrittenCount, 1<<30/blockBytes)))
		f.measureCosts(result, "restart", restartCount, func() {
			seconds := f.restartStore().Seconds()
			result["s/restart"] += seconds / restartCount
			result["max-s/restart"] = max(result["max-s/restart"], seconds)
		}, "reads", "read-B")
	}
	f.verifyRandomBlocks(count)
	return result
}

// waitUntilIdle returns once maintenance has not read the disk for ten of its intervals.
func (f *fixture) waitUntilIdle() {
	for previousCount := uint64(0); previousCount != f.filesystem.readCount.Load(); {
		previousCount = f.filesystem.readCount.Load()
		time.Sleep(10 * maintenanceInterval)
	}
}

// BenchmarkFullSize reports the costs of a uniform overwrite with garbage collection, of a
// resynchronization after 100 MiB of such writes, of a cold read and of a restart after a kill.
func BenchmarkFullSize(b *testing.B) {
	for b.Loop() {
		measureFullSize(b, uint64(storedBytes)).reportMetrics(b)
	}
}

// TestMeasurementsVerifyTheirData runs both benchmarks at a small size, for their checks.
func TestMeasurementsVerifyTheirData(t *testing.T) {
	if result := measureFullSize(t, 256<<20); result["written-B/block"] < blockBytes {
		t.Errorf("expected at least one block written for each overwrite in %v", result)
	}
	measureRemoval(t, 256<<20, trimVolume, true)
	measureRemoval(t, 256<<20, deleteVolume, true)
}
