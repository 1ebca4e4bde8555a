// Package pebbleindex runs the workload of internal/store's BenchmarkIndex on Pebble, for journal/index.md.
// A key is (group, block), and a value is (sequence, location, checksum). It keeps only the newest
// version, so it does less than the store's index, which also retains pinned versions and zeroed runs.
package pebbleindex

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

var (
	indexBlockCount  = flag.Uint64("index-blocks", 3<<20, "blocks in the index, a multiple of 24,576")
	indexInsertCount = flag.Uint64("index-inserts", 1<<20, "overwrites of each distribution")
	readsOldVersion  = flag.Bool("read-old", true, "look up the overwritten version, which the accounting of live bytes needs")
)

const (
	volumeCount       = 96
	batchCount        = 256
	checkpointCount   = 131072
	lookupCount       = 20000
	segmentBlockCount = 65536
)

type workload struct {
	database                *pebble.DB
	batch                   *pebble.Batch
	insertedCount, sequence uint64
}

func requireNoError(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

func computeChecksum(group, block, sequence uint64) uint32 {
	return uint32((group<<40 ^ block ^ sequence*0xbf58476d1ce4e5b9) * 0x9e3779b97f4a7c15 >> 32)
}

func encodeKey(group, block uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), group<<40|block)
}

func (w *workload) verifyBlock(b *testing.B, group, block uint64) {
	value, closer, err := w.database.Get(encodeKey(group, block))
	requireNoError(b, err)
	if sequence, _ := binary.Uvarint(value[4:]); binary.LittleEndian.Uint32(value) != computeChecksum(group, block, sequence) {
		b.Fatalf("group=%d block=%d: found %x", group, block, value)
	}
	requireNoError(b, closer.Close())
}

func (w *workload) insertRecord(b *testing.B, group, block, blockCount, flushCount uint64) {
	w.sequence++
	for index := range blockCount {
		value := binary.LittleEndian.AppendUint32(make([]byte, 0, 24), computeChecksum(group, block+index, w.sequence))
		slot := (1024+w.insertedCount/segmentBlockCount)<<18 | w.insertedCount%segmentBlockCount
		requireNoError(b, w.batch.Set(encodeKey(group, block+index), binary.AppendUvarint(binary.AppendUvarint(value, w.sequence), slot), nil))
		w.insertedCount++
	}
	if w.insertedCount%batchCount == 0 {
		requireNoError(b, w.batch.Commit(pebble.NoSync))
		w.batch.Reset()
	}
	if w.insertedCount%flushCount == 0 {
		requireNoError(b, w.database.Flush())
	}
}

// waitForCompactions returns the bytes of tables that were written, and that are live.
func (w *workload) waitForCompactions(b *testing.B) (writtenBytes, sizeBytes float64) {
	requireNoError(b, w.database.Flush())
	for w.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Millisecond)
	}
	for _, level := range w.database.Metrics().Levels {
		writtenBytes += float64(level.TableBytesFlushed + level.TableBytesCompacted)
		sizeBytes += float64(level.TablesSize)
	}
	return writtenBytes, sizeBytes
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkIndex(b *testing.B) {
	options := &pebble.Options{DisableWAL: true, CacheSize: 256 << 20, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	requireNoError(b, err)
	w, volumeBlockCount := &workload{database: database, batch: database.NewBatch()}, *indexBlockCount/volumeCount
	start := time.Now()
	for group := range uint64(volumeCount) {
		for block := uint64(0); block < volumeBlockCount; block += batchCount {
			w.insertRecord(b, group, block, batchCount, 64*checkpointCount)
		}
	}
	_, sizeBytes := w.waitForCompactions(b)
	b.Logf("load: %.0f ns and %.1f bytes a block", float64(time.Since(start))/float64(w.insertedCount), sizeBytes/float64(w.insertedCount))
	random := rand.New(rand.NewPCG(1, 1))
	for exponent, name := range []string{1: "uniform", 4: "skewed"} {
		if name == "" {
			continue
		}
		drawBlock := func() (uint64, uint64) {
			index := uint64(math.Pow(random.Float64(), float64(exponent))*float64(*indexBlockCount)) * 2654435761 % *indexBlockCount
			return index / volumeBlockCount, index % volumeBlockCount
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w.measureOperations(b, drawBlock)
			}
		})
	}
	requireNoError(b, database.Close())
}

func (w *workload) measureOperations(b *testing.B, drawBlock func() (uint64, uint64)) {
	count := float64(*indexInsertCount)
	oldWrittenBytes, _ := w.waitForCompactions(b)
	start, processorTime := time.Now(), getProcessorTime(b)
	for range *indexInsertCount {
		group, block := drawBlock()
		if *readsOldVersion {
			w.verifyBlock(b, group, block)
		}
		w.insertRecord(b, group, block, 1, checkpointCount)
	}
	writtenBytes, sizeBytes := w.waitForCompactions(b)
	b.ReportMetric(float64(time.Since(start))/count, "insert-ns")
	b.ReportMetric(float64(getProcessorTime(b)-processorTime)/count, "insert-cpu-ns")
	b.ReportMetric((writtenBytes-oldWrittenBytes)/count, "written-B/insert")
	b.ReportMetric(sizeBytes/float64(*indexBlockCount), "size-B/block")
	start = time.Now()
	for range lookupCount {
		group, block := drawBlock()
		w.verifyBlock(b, group, block)
	}
	b.ReportMetric(float64(time.Since(start))/lookupCount, "lookup-ns")
}
