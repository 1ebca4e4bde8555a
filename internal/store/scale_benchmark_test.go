package store

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

var benchmarkStoredBytes = flag.Uint64("stored-bytes", 1<<30, "live data in BenchmarkScale")

func reportHeapBytes(b *testing.B, unit string) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), unit)
}

func reportDuration(b *testing.B, unit string, run func()) {
	start := time.Now()
	run()
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

// BenchmarkScale stores -stored-bytes in 4,000 volumes, and measures memory, restarts and idle polls.
// The store is killed just before a checkpoint, with uniformly random writes to replay.
func BenchmarkScale(b *testing.B) {
	options := Options{Filesystem: vfs.NewOS(), Directory: b.TempDir(), CapacityBytes: max(*benchmarkStoredBytes*2, 16<<30)}
	w := &workload{store: openStore(b, options), blockCount: *benchmarkStoredBytes / BlockSizeBytes, ends: make([]Sequence, workloadGroupCount)}
	w.blocks = []*Record{fillRecord(Record{Kind: KindWrite, Volume: 1, Length: BlockSizeBytes}, 0)}
	w.writeBlocks(b, int(w.blockCount), func(index int) uint64 { return uint64(index) })
	for b.Loop() {
		requireNoError(b, w.store.Close())
		reportDuration(b, "restart-s", func() { w.store = openStore(b, options) })
		const roundBlockCount = 2048
		for applied := &w.store.applied; applied.uncheckpointedBytes+2*roundBlockCount*BlockSizeBytes < w.store.options.CheckpointIntervalBytes; {
			w.writeBlocks(b, roundBlockCount, func(int) uint64 { return rand.Uint64N(w.blockCount) })
			settleStore(b, w.store)
		}
		reportHeapBytes(b, "heap-MiB")
		requireNoError(b, w.store.closeFiles())
		reportDuration(b, "restart-killed-s", func() { w.store = openStore(b, options) })
		for range 1000 {
			w.readBlocks(b, rand.Uint64N(w.blockCount), 1)
		}
		pollUntilIdle(b, w.store)
		const pollCount = 100000
		start := time.Now()
		for range pollCount {
			requireNoError(b, runMaintenanceSteps(w.store))
		}
		b.ReportMetric(float64(time.Since(start))/pollCount, "idle-poll-ns")
		b.ReportMetric(float64(w.store.GetUsage().IndexBytes)/float64(w.blockCount), "index-B/block")
	}
	requireNoError(b, w.store.Close())
}
