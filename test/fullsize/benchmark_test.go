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
	restartCount   = 15
	readCount      = 20000
	// The warmup and the measurement each overwrite one block in overwrittenBlockRatio. With garbage
	// collection's updates that exceeds what 1 byte for each block can buffer.
	overwrittenBlockRatio = 80
	// checkpointBlockCount is the store's checkpoint interval.
	checkpointBlockCount = 512 << 20 / blockBytes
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
	if testing.Verbose() {
		f.tb.Logf("after %s: %v", name, result)
	}
}

// scanChanges reads what a follower lacks that has v up to start, which is expectedCount blocks.
func (f *fixture) scanChanges(v *volume, start store.Sequence, expectedCount int) {
	missing, scannedCount := store.Range{Start: start, End: v.end}, 0
	_, err := f.store.EstimateScanBytes(v.group, missing)
	f.requireSuccess(err)
	for cursor, isDone := (store.Cursor{}), false; !isDone; {
		var versions []store.Version
		versions, cursor, isDone, err = f.store.ScanVersions(v.group, missing, cursor, 1<<20)
		f.requireSuccess(err)
		for _, version := range versions {
			f.verifyData(v, int(version.Block), version.Data)
			scannedCount += len(version.Data) / blockBytes
		}
	}
	if scannedCount != expectedCount {
		f.tb.Fatalf("group=%d: scannedCount=%d, expected %d", v.group, scannedCount, expectedCount)
	}
}

// digestVolume calls computePart until it has covered v, which must give expectedCount blocks.
func (f *fixture) digestVolume(
	v *volume, expectedCount int, computePart func(store.Cursor) (store.Digest, error),
) {
	digestedCount := 0
	for digest := (store.Digest{Next: store.Cursor{Volume: volumeID}}); !digest.IsDone; {
		var err error
		digest, err = computePart(digest.Next)
		f.requireSuccess(err)
		digestedCount += int(digest.BlockCount)
	}
	if digestedCount != expectedCount {
		f.tb.Fatalf("group=%d: digestedCount=%d, expected %d", v.group, digestedCount, expectedCount)
	}
}

// measureResynchronization changes changedBytes, and then does the work of a backfill's source.
// A returning region waits for the scan and the change digest, but not for the full digest.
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
	units := []string{"us", "cpu-us", "reads", "index-reads", "read-B"}
	f.runWithoutMaintenance(func() {
		f.measureCosts(result, "scan", 1, func() {
			for _, v := range f.volumes {
				f.scanChanges(v, starts[v], len(changedBlocks[v]))
			}
		}, units...)
		f.measureCosts(result, "full-digest", 1, func() {
			for _, v := range f.volumes {
				f.digestVolume(v, len(v.tags), func(cursor store.Cursor) (store.Digest, error) {
					return f.store.ComputeDigest(v.group, v.end, cursor, false)
				})
			}
		}, units...)
	})
}

func (f *fixture) measureOverwrites(result figures, name string, count int) {
	f.measureCosts(result, name, count, func() { f.overwriteBlocks(count) },
		"us", "cpu-us", "written-B", "relocated-B", "index-B", "read-B", "reads", "index-reads")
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
	f.measureOverwrites(result, "block", overwrittenCount)
	result["index-memory-B/stored"] = float64(f.maxIndexMemoryBytes) / float64(f.blockCount)
	result["index-size-B/stored"] = float64(f.store.GetUsage().IndexBytes) / float64(f.blockCount)
	f.measureResynchronization(result)
	count := min(readCount, overwrittenCount)
	f.runWithoutMaintenance(func() {
		f.measureCosts(result, "read", count, func() { f.verifyRandomBlocks(count) }, "us", "reads")
	})
	for index := range restartCount {
		// The kill is at a random distance from the last checkpoint.
		f.overwriteBlocks(f.random.IntN(min(overwrittenCount, checkpointBlockCount)))
		f.measureCosts(result, "restart", restartCount, func() {
			seconds := f.restartStore().Seconds()
			result["s/restart"] += seconds / restartCount
			result["max-s/restart"] = max(result["max-s/restart"], seconds)
		}, "cpu-us", "reads", "read-B")
		if index == 0 { // These writes exceed the restart reserve, so they cover the whole rebuild.
			f.measureOverwrites(result, "block-after-restart", 2*overwrittenCount)
		}
	}
	f.measureOverwrites(result, "block-after-restarts", overwrittenCount/4)
	f.measureOverwrites(result, "later-block-after-restarts", 2*overwrittenCount-overwrittenCount/4)
	f.verifyRandomBlocks(count)
	return result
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
