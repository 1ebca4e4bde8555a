package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

var benchmarkCapacityBytes = flag.Uint64("capacity-bytes", 4<<30, "capacity of the store in the disk benchmarks")

// workload drives a store on the kernel's filesystem as a node does: one goroutine mutates, one
// commits, and two poll the maintenance steps.
type workload struct {
	store      *Store
	blockCount uint64
	ends       []Sequence
	blocks     []*Record
	// commitDurations is from the last call of writeBlocks.
	commitDurations []time.Duration
}

const (
	workloadGroupCount = 4000
	// workloadStride scatters each group's blocks over a thin volume.
	workloadStride = 1009
)

func newWorkload(b *testing.B, livePercent uint64, groupCount int) *workload {
	s := openStore(b, Options{Filesystem: vfs.NewOS(), Directory: b.TempDir(), CapacityBytes: *benchmarkCapacityBytes})
	w := &workload{store: s, blockCount: *benchmarkCapacityBytes * livePercent / 100 / BlockSizeBytes, ends: make([]Sequence, groupCount)}
	b.Cleanup(func() { requireNoError(b, w.store.Close()) })
	for value := range uint64(4096) {
		w.blocks = append(w.blocks, fillRecord(Record{Kind: KindWrite, Volume: 1, Length: BlockSizeBytes}, value))
	}
	order := rand.Perm(int(w.blockCount))
	w.writeBlocks(b, len(order), func(index int) uint64 { return uint64(order[index]) })
	return w
}

// locateBlock maps an index below blockCount to a block of a group.
func (w *workload) locateBlock(index uint64) (GroupID, uint64) {
	if len(w.ends) == 1 {
		return 0, index
	}
	return GroupID(index % uint64(len(w.ends))), index / uint64(len(w.ends)) * workloadStride
}

// startMaintenance polls the store as a node does, until the result is called.
func startMaintenance(s *Store) (stopMaintenance func()) {
	var workers sync.WaitGroup
	var isDone atomic.Bool
	runExtraStep := func() (bool, error) {
		if !s.IsCollectionBehind() {
			return false, nil
		}
		return s.RunGarbageCollectionStep()
	}
	for _, runStep := range []func() (bool, error){s.RunIndexStep, s.RunGarbageCollectionStep, runExtraStep, runExtraStep, runExtraStep} {
		workers.Go(func() {
			for !isDone.Load() {
				if hasMoreWork, _ := runStep(); !hasMoreWork { // The next CommitMutations reports any failure.
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	return func() {
		isDone.Store(true)
		workers.Wait()
	}
}

// writeBlocks keeps at most two commits of 256 blocks in progress.
func (w *workload) writeBlocks(b *testing.B, writeCount int, pickIndex func(int) uint64) {
	s, commitRequests := w.store, make(chan struct{})
	defer startMaintenance(s)()
	var workers sync.WaitGroup
	w.commitDurations = nil
	workers.Go(func() {
		for range commitRequests {
			start := time.Now()
			_, _ = s.CommitMutations()
			w.commitDurations = append(w.commitDurations, time.Since(start))
		}
	})
	for count := range writeCount {
		for s.GetSpaceState() != SpaceAvailable && s.getFailure() == nil {
			time.Sleep(time.Millisecond)
		}
		index := pickIndex(count)
		group, block := w.locateBlock(index)
		record := *w.blocks[index%uint64(len(w.blocks))]
		w.ends[group]++
		record.Sequence, record.Offset, record.UnixNanoseconds = w.ends[group], block*BlockSizeBytes, 1<<60
		s.AppendRecord(group, &record)
		if s.SetHorizon(group, record.Sequence-1); count%256 == 255 {
			commitRequests <- struct{}{}
		}
	}
	close(commitRequests)
	workers.Wait()
	commitStore(b, s)
}

func (w *workload) readBlocks(b *testing.B, index, blockCount uint64) {
	group, block := w.locateBlock(index)
	data, err := w.store.ReadBlocks(group, 1, block, blockCount, maxSequence)
	if err != nil || codec.ByteOrder.Uint64(data) != index%uint64(len(w.blocks)) {
		b.Errorf("group=%d block=%d: wrong data, or error %v", group, block, err)
	}
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOverwrite measures single-block writes with garbage collection in steady state.
// Under the skewed distribution, 90% of the writes go to 10% of the blocks.
func BenchmarkOverwrite(b *testing.B) {
	for _, livePercent := range []uint64{25, 75} {
		for _, distribution := range []string{"skewed", "uniform"} {
			b.Run(fmt.Sprintf("live=%d/%s", livePercent, distribution), func(b *testing.B) {
				w := newWorkload(b, livePercent, workloadGroupCount)
				pickIndex := func(int) uint64 {
					if distribution == "skewed" && rand.IntN(10) > 0 {
						return rand.Uint64N(w.blockCount/10) * 7
					}
					return rand.Uint64N(w.blockCount)
				}
				writeCount := int(*benchmarkCapacityBytes / BlockSizeBytes)
				w.writeBlocks(b, writeCount, pickIndex)
				before, processorTime := w.store.GetUsage(), getProcessorTime(b)
				for b.Loop() {
					w.writeBlocks(b, writeCount, pickIndex)
				}
				after, blockCount := w.store.GetUsage(), float64(b.N*writeCount)
				slices.Sort(w.commitDurations)
				b.ReportMetric(blockCount/b.Elapsed().Seconds(), "blocks/s")
				b.ReportMetric(float64(getProcessorTime(b)-processorTime)/blockCount, "cpu-ns/block")
				b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/blockCount/BlockSizeBytes, "write-amplification")
				b.ReportMetric(float64(after.CheckpointBytes-before.CheckpointBytes)/blockCount, "index-B/block")
				b.ReportMetric(float64(after.DiskBytes)/float64(after.LiveBytes), "disk/live")
				b.ReportMetric(float64(w.commitDurations[len(w.commitDurations)*99/100].Microseconds()), "commit-p99-us")
			})
		}
	}
}

// BenchmarkRead reads a volume that was written in random order.
func BenchmarkRead(b *testing.B) {
	w := newWorkload(b, 25, 1)
	settleStore(b, w.store)
	b.Run("random", func(b *testing.B) {
		b.SetBytes(BlockSizeBytes)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				w.readBlocks(b, rand.Uint64N(w.blockCount), 1)
			}
		})
	})
	b.Run("sequential", func(b *testing.B) {
		b.SetBytes(256 * BlockSizeBytes)
		for index := uint64(0); b.Loop(); index += 256 {
			w.readBlocks(b, index%(w.blockCount-256), 256)
		}
	})
	b.Run("scan", func(b *testing.B) {
		b.SetBytes(int64(w.blockCount-1) * BlockSizeBytes)
		for b.Loop() {
			for cursor, isDone := (Cursor{}), false; !isDone; {
				var err error
				_, cursor, isDone, err = w.store.ScanVersions(0, Range{0, w.ends[0] - 1}, cursor, 4<<20)
				requireNoError(b, err)
			}
		}
	})
}

// BenchmarkRestart opens a store that was killed with a whole checkpoint interval to replay.
func BenchmarkRestart(b *testing.B) {
	w := newWorkload(b, 50, workloadGroupCount)
	for b.Loop() {
		b.StopTimer()
		requireNoError(b, w.store.Close())
		options := w.store.options
		options.CheckpointIntervalBytes = 1 << 40
		w.store = openStore(b, options)
		w.writeBlocks(b, 512<<20/BlockSizeBytes, func(int) uint64 { return rand.Uint64N(w.blockCount) })
		requireNoError(b, w.store.closeFiles())
		b.StartTimer()
		w.store = openStore(b, options)
	}
}

// BenchmarkSmallCommit commits one block at a time.
func BenchmarkSmallCommit(b *testing.B) {
	for name, filesystem := range map[string]vfs.Filesystem{"disk": vfs.NewOS(), "memory": vfs.NewMemory()} {
		b.Run(name, func(b *testing.B) {
			s := openStore(b, Options{Filesystem: filesystem, Directory: b.TempDir(), CapacityBytes: 64 << 20})
			b.ReportAllocs()
			for count := 0; b.Loop(); count++ {
				foldRecord(s, KindWrite, 0, 1)
				if commitStore(b, s); count%32 == 0 {
					requireNoError(b, runMaintenanceSteps(s))
				}
			}
			requireNoError(b, s.Close())
		})
	}
}

// BenchmarkMutation measures what a write costs the event loop: one AppendRecord and one SetHorizon.
func BenchmarkMutation(b *testing.B) {
	const batchCount = 1024
	s := openStore(b, makeTestOptions(vfs.NewMemory()))
	records := make([]Record, batchCount)
	for count := 0; b.Loop(); count++ {
		record := &records[count%batchCount]
		*record = Record{Sequence: Sequence(count + 1), Kind: KindMarker}
		s.AppendRecord(1, record)
		if s.SetHorizon(1, record.Sequence); count%batchCount == batchCount-1 {
			b.StopTimer()
			settleStore(b, s)
			b.StartTimer()
		}
	}
}

func BenchmarkOpenEmptyStoreInMemory(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		openStore(b, Options{Filesystem: vfs.NewMemory(), Directory: testDirectory, CapacityBytes: 4 << 20})
	}
}
