package fullsize

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

var (
	burstCapacityGiB = flag.Uint64("capacity-gib", 12, "capacity of the store in BenchmarkBurst")
	burstBlockRate   = flag.Float64("block-rate", 100000, "offered blocks/s in BenchmarkBurst")
	burstDuration    = flag.Duration("burst-duration", 20*time.Second, "duration of the burst in BenchmarkBurst")
	warmupFraction   = flag.Float64("warmup", 1.5, "writes before the burst, relative to the capacity")
	diskRate         = flag.Float64("disk-bytes-per-second", 2e9, "rate of the modelled disk during the burst")
	diskLatency      = flag.Duration("disk-latency", time.Millisecond, "latency of the modelled disk during the burst")
)

const (
	// burstVolumeCount is the number of copies on one node of the fleet.
	burstVolumeCount = 250
	// maxBurstCommitBlockCount bounds a commit that takes all due writes.
	maxBurstCommitBlockCount = 4096
)

// appendDatabaseWrite approximates the database mix: a circular log in the first 1/64 of each volume,
// and skewed pages in the rest.
func (f *fixture) appendDatabaseWrite() {
	v := f.volumes[f.random.IntN(len(f.volumes))]
	logBlockCount := len(v.tags) / 256 * 4
	if f.random.IntN(100) < 44 {
		f.appendBlocks(v, int(v.end)/2%logBlockCount, 1+f.random.IntN(2))
		return
	}
	pageCount := (len(v.tags) - logBlockCount) / 4
	block := logBlockCount + int(math.Pow(f.random.Float64(), 4)*float64(pageCount))*2654435761%pageCount*4
	if half := f.random.IntN(3); half < 2 {
		f.appendBlocks(v, block+2*half, 2)
	} else {
		f.appendBlocks(v, block, 4)
	}
}

// runBurst offers burstBlockRate, and returns the sorted durations for which the store throttled.
func (f *fixture) runBurst() (stalls []time.Duration) {
	startTime, startCount := time.Now(), f.writtenCount
	for time.Since(startTime) < *burstDuration {
		dueCount := startCount + int(time.Since(startTime).Seconds()**burstBlockRate)
		endCount := min(dueCount, f.writtenCount+maxBurstCommitBlockCount)
		for f.writtenCount < endCount && f.store.GetSpaceState() == store.SpaceAvailable {
			f.appendDatabaseWrite()
		}
		f.commitWrites()
		stallTime := time.Now()
		for f.store.GetSpaceState() != store.SpaceAvailable {
			time.Sleep(time.Millisecond)
		}
		stalls = append(stalls, time.Since(stallTime))
	}
	slices.Sort(stalls)
	return stalls
}

// BenchmarkBurst measures how much of a burst one store carries on a modelled disk, with garbage
// collection in steady state. It needs TMPDIR on a tmpfs.
func BenchmarkBurst(b *testing.B) {
	capacityBytes := *burstCapacityGiB << 30
	f := newFixture(b, slices.Repeat([]uint64{capacityBytes * fillPercent / 100 / burstVolumeCount}, burstVolumeCount)...)
	for endCount := f.writtenCount + int(*warmupFraction*float64(capacityBytes/blockBytes)); f.writtenCount < endCount; {
		if f.appendDatabaseWrite(); f.writtenCount-f.committedCount >= commitBlockCount {
			f.commitWrites()
		}
	}
	for b.Loop() {
		for f.commitWrites(); f.store.IsCollectionBehind(); {
			time.Sleep(maintenanceInterval)
		}
		f.disk.SetSpeed(*diskRate, *diskLatency)
		startCount, startCounts, startUsage, startProcessorTime := f.writtenCount, f.disk.GetCounts(), f.store.GetUsage(), f.getCosts()["cpu-us"]
		stalls := f.runBurst()
		blockCount, counts, usage := float64(f.writtenCount-startCount), f.disk.GetCounts(), f.store.GetUsage()
		f.disk.SetSpeed(0, 0)
		var throttledTime time.Duration
		for _, stall := range stalls {
			throttledTime += stall
		}
		b.ReportMetric(blockCount/burstDuration.Seconds(), "blocks/s")
		b.ReportMetric(100*throttledTime.Seconds()/burstDuration.Seconds(), "throttled-%")
		b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "stall-max-ms")
		b.ReportMetric(100*(counts.BusyTime-startCounts.BusyTime).Seconds()/burstDuration.Seconds(), "disk-busy-%")
		b.ReportMetric(float64(counts.SizeBytes-startCounts.SizeBytes)/blockCount, "disk-B/block")
		b.ReportMetric(float64(counts.RequestCount-startCounts.RequestCount)/blockCount, "requests/block")
		b.ReportMetric(float64(usage.RelocatedBytes-startUsage.RelocatedBytes)/blockCount, "relocated-B/block")
		b.ReportMetric(float64(usage.CheckpointBytes-startUsage.CheckpointBytes)/blockCount, "index-B/block")
		b.ReportMetric((f.getCosts()["cpu-us"]-startProcessorTime)/blockCount, "cpu-us/block")
	}
	f.verifyRandomBlocks(10000)
}
