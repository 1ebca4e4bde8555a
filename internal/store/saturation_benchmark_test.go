package store

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/diskmodel"
)

var (
	saturationStoreCount = flag.Int("store-count", 6, "stores on one disk in BenchmarkSaturation")
	modelledDiskRate     = flag.Float64("disk-bytes-per-second", 0, "if not 0, BenchmarkSaturation models a disk of this rate; set TMPDIR to a tmpfs")
	modelledLatency      = flag.Duration("disk-latency", 0, "time that each batch of the modelled disk takes beyond its queue")
)

// BenchmarkSaturation writes the database mix to several stores on one disk in a closed loop, with
// garbage collection in steady state. A stall is the time between two commits of a store.
func BenchmarkSaturation(b *testing.B) {
	const commitBlockCount, phaseDuration = 1024, 5 * time.Second
	var filesystem vfs.Filesystem = vfs.NewOS()
	disk := &diskmodel.Disk{Filesystem: filesystem}
	if *modelledDiskRate > 0 {
		disk.SetSpeed(*modelledDiskRate, *modelledLatency)
		filesystem = disk
	}
	stores := openLatencyStores(b, filesystem, *saturationStoreCount)
	var mutex sync.Mutex
	var stalls []time.Duration
	var blockCount uint64
	writeWhile := func(shouldContinue func(s *latencyStore) bool) {
		stalls, blockCount = nil, 0
		runOnStores(b, stores, func(s *latencyStore) (err error) {
			for err == nil && shouldContinue(s) {
				start, writtenCount := time.Now(), uint64(0)
				for s.GetSpaceState() != SpaceAvailable && s.getFailure() == nil {
					time.Sleep(2 * time.Millisecond)
				}
				for writtenCount < commitBlockCount {
					writtenCount += s.appendRequest(s.generator.drawDatabaseRequest())
				}
				_, err = s.CommitMutations()
				mutex.Lock()
				stalls, blockCount = append(stalls, time.Since(start)), blockCount+writtenCount
				mutex.Unlock()
			}
			return err
		})
	}
	sumUsage := func() (sum Usage) {
		for _, s := range stores {
			usage := s.GetUsage()
			sum.WrittenBytes += usage.WrittenBytes
			sum.CheckpointBytes += usage.CheckpointBytes
		}
		return sum
	}
	writeWhile(func(s *latencyStore) bool { return s.GetUsage().WrittenBytes < 2**benchmarkCapacityBytes })
	for b.Loop() {
		start, before, busyTime, processorTime := time.Now(), sumUsage(), disk.GetCounts().BusyTime, getProcessorTime(b)
		writeWhile(func(*latencyStore) bool { return time.Since(start) < phaseDuration })
		after, elapsed := sumUsage(), time.Since(start)
		slices.Sort(stalls)
		b.ReportMetric(float64(blockCount)/elapsed.Seconds(), "blocks/s")
		b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(blockCount*BlockSizeBytes), "write-amplification")
		b.ReportMetric(float64(after.CheckpointBytes-before.CheckpointBytes)/float64(blockCount), "index-B/block")
		b.ReportMetric(float64(getProcessorTime(b)-processorTime)/float64(blockCount), "cpu-ns/block")
		b.ReportMetric(float64(stalls[len(stalls)*99/100].Milliseconds()), "stall-p99-ms")
		b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "stall-max-ms")
		b.ReportMetric(100*(disk.GetCounts().BusyTime-busyTime).Seconds()/elapsed.Seconds(), "modelled-busy-%")
	}
}
