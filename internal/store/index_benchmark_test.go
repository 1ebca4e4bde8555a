package store

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	indexBlockCount  = flag.Uint64("index-blocks", 3<<20, "blocks in BenchmarkIndex, a multiple of 256 times -index-volumes")
	indexVolumeCount = flag.Uint64("index-volumes", 96, "volumes in BenchmarkIndex")
	indexCacheBytes  = flag.Uint64("index-cache-bytes", 0, "IndexMemoryBytes in BenchmarkIndex")
	indexInsertCount = flag.Uint64("index-inserts", 1<<20, "overwrites of each distribution in BenchmarkIndex")
)

const (
	// indexCheckpointCount is the default checkpoint interval, in blocks.
	indexCheckpointCount = 512 << 20 / BlockSizeBytes
	indexLookupCount     = 20000
	// firstDataSegmentNumber leaves the lower numbers to the index's files.
	firstDataSegmentNumber = 1024
)

// indexWorkload drives the index without data: its locations are in segments that have no file.
type indexWorkload struct {
	store *Store
	// insertedCount counts the blocks, and sequence the records.
	insertedCount uint64
	sequence      Sequence
}

func computeExpectedChecksum(group GroupID, block uint64, sequence Sequence) uint32 {
	return uint32(hashBlock(1, block, sequence, uint32(group)))
}

func (w *indexWorkload) queueRecord(group GroupID, block, blockCount uint64) {
	s := w.store
	w.sequence++
	e := &entry{sequence: w.sequence, kind: KindWrite, volume: 1, offset: block * BlockSizeBytes, length: blockCount * BlockSizeBytes}
	e.allocateBlocks(blockCount)
	for index := range e.blocks {
		logOffset := w.insertedCount * BlockSizeBytes
		number, offset := uint32(firstDataSegmentNumber+logOffset/s.options.SegmentBytes), logOffset%s.options.SegmentBytes
		if offset == 0 {
			s.pool.AddSyntheticSegment(number)
		}
		e.blocks[index] = log.BlockReference{Location: segment.MakeLocation(number, offset), Checksum: computeExpectedChecksum(group, block+uint64(index), w.sequence)}
		w.insertedCount++
	}
	s.addEntryLiveBytes(e, BlockSizeBytes)
	s.applied.foldQueue = append(s.applied.foldQueue, foldedEntry{entry: e, applied: s.applied.replicas[group]})
}

// insertRecord folds 256 blocks at a time, and writes a checkpoint after each checkpointCount blocks.
func (w *indexWorkload) insertRecord(b *testing.B, group GroupID, block, blockCount, checkpointCount uint64) {
	if w.queueRecord(group, block, blockCount); w.insertedCount%foldChunkBlockCount == 0 {
		requireNoError(b, w.store.foldEntries())
	}
	if w.insertedCount%checkpointCount == 0 {
		requireNoError(b, w.store.writeCheckpoint())
	}
}

// BenchmarkIndex loads -index-blocks sequentially. It then overwrites and looks up single
// blocks, whose rank is a uniform variate or its fourth power. journal/index.md has the results.
func BenchmarkIndex(b *testing.B) {
	s := openStore(b, Options{Filesystem: vfs.NewOS(), Directory: b.TempDir(), CapacityBytes: 8 << 40, IndexMemoryBytes: *indexCacheBytes})
	w, volumeBlockCount := &indexWorkload{store: s}, *indexBlockCount / *indexVolumeCount
	start := time.Now()
	for group := range GroupID(*indexVolumeCount) {
		s.applied.replicas[group] = newReplica(group)
		for block := uint64(0); block < volumeBlockCount; block += foldChunkBlockCount {
			w.insertRecord(b, group, block, foldChunkBlockCount, 64*indexCheckpointCount)
		}
	}
	requireNoError(b, s.writeCheckpoint())
	b.Logf("load: %.0f ns and %.1f bytes a block", float64(time.Since(start))/float64(w.insertedCount), float64(s.applied.indexBytes)/float64(w.insertedCount))
	random := rand.New(rand.NewPCG(1, 1))
	for exponent, name := range []string{1: "uniform", 4: "skewed"} {
		if name == "" {
			continue
		}
		drawBlock := func() (GroupID, uint64) {
			index := uint64(math.Pow(random.Float64(), float64(exponent))*float64(*indexBlockCount)) * 2654435761 % *indexBlockCount
			return GroupID(index / volumeBlockCount), index % volumeBlockCount
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w.measureOperations(b, drawBlock)
			}
		})
	}
	b.Run("status-and-trim", func(b *testing.B) {
		for group := GroupID(0); b.Loop(); group++ {
			w.measureStatusAndTrim(b, group, volumeBlockCount)
		}
	})
	requireNoError(b, s.closeFiles())
}

// measureStatusAndTrim lists the allocation of one full volume, then trims it. Use -benchtime 1x.
func (w *indexWorkload) measureStatusAndTrim(b *testing.B, group GroupID, blockCount uint64) {
	s := w.store
	s.replicas[group] = newReplica(group)
	reportDuration(b, "status-s", func() {
		for block := uint64(0); block < blockCount; {
			runs, err := s.GetAllocation(group, 1, block, blockCount-block, maxSequence)
			if err != nil || len(runs) != 1 || !runs[0].HasData {
				b.Fatalf("block=%d: runs=%v, %v", block, runs, err)
			}
			block += runs[0].BlockCount
			requireNoError(b, s.limitIndexMemory())
		}
	})
	w.sequence++
	r, trim := s.applied.replicas[group], &entry{sequence: w.sequence, kind: KindZero, volume: 1, length: blockCount * BlockSizeBytes}
	s.applied.foldQueue = append(s.applied.foldQueue, foldedEntry{entry: trim, applied: r})
	reportDuration(b, "trim-visible-s", func() { requireNoError(b, s.foldEntries()) })
	reportDuration(b, "trim-freed-s", func() {
		for len(s.applied.queuedTrees) > 0 {
			requireNoError(b, s.runDeferredTreeWork())
		}
	})
	if dataCount := r.trees[0].root.dataCount; dataCount != 0 {
		b.Fatalf("dataCount=%d after the trim", dataCount)
	}
}

func (w *indexWorkload) measureOperations(b *testing.B, drawBlock func() (GroupID, uint64)) {
	s, count := w.store, float64(*indexInsertCount)
	start, processorTime, writtenBytes := time.Now(), getProcessorTime(b), s.GetUsage().WrittenBytes
	for range *indexInsertCount {
		group, block := drawBlock()
		w.insertRecord(b, group, block, 1, indexCheckpointCount)
	}
	requireNoError(b, s.foldEntries())
	requireNoError(b, s.writeCheckpoint())
	b.ReportMetric(float64(time.Since(start))/count, "insert-ns")
	b.ReportMetric(float64(getProcessorTime(b)-processorTime)/count, "insert-cpu-ns")
	b.ReportMetric(float64(s.GetUsage().WrittenBytes-writtenBytes)/count, "written-B/insert")
	b.ReportMetric(float64(s.applied.indexBytes)/float64(*indexBlockCount), "size-B/block")
	start = time.Now()
	for index := range indexLookupCount {
		group, block := drawBlock()
		window := blockWindow{volume: 1, blocks: blockRange{block, block + 1}, sources: make([]blockSource, 1)}
		err := s.mergeIndex(&window, s.applied.replicas[group].findTree(1), maxSequence)
		if found := window.sources[0]; err != nil || found.Checksum != computeExpectedChecksum(group, block, found.sequence) {
			b.Fatalf("group=%d block=%d: found %+v, %v", group, block, found, err)
		}
		if index%foldChunkBlockCount == 0 {
			requireNoError(b, s.limitIndexMemory())
		}
	}
	b.ReportMetric(float64(time.Since(start))/indexLookupCount, "lookup-ns")
	reportHeapBytes(b, "heap-MiB")
}
