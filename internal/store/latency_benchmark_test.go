package store

import (
	"errors"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	latencyBlockRate   = flag.Float64("block-rate", 15000, "blocks/s of each store in BenchmarkCommitLatency")
	latencyLivePercent = flag.Uint64("live-percent", 25, "fill level in BenchmarkCommitLatency and BenchmarkSaturation")
	latencyIndexBytes  = flag.Uint64("index-memory-bytes", 0, "index memory of each store in those benchmarks; 0 selects the default")
)

// latencyStore is one of the stores that share the disk.
type latencyStore struct {
	*Store
	generator *requestGenerator
	ends      []Sequence
	template  *Record
	latencies []time.Duration
}

// openLatencyStores returns stores that are filled to -live-percent, and that poll their maintenance steps.
func openLatencyStores(b *testing.B, filesystem vfs.Filesystem, storeCount int) (stores []*latencyStore) {
	const groupCount, fillBlockCount = 500, 32
	for range storeCount {
		s := openStore(b, Options{
			Filesystem: filesystem, Directory: b.TempDir(), CapacityBytes: *benchmarkCapacityBytes, IndexMemoryBytes: *latencyIndexBytes,
		})
		b.Cleanup(func() { requireNoError(b, s.Close()) })
		b.Cleanup(startMaintenance(s))
		generator := newRequestGenerator(*benchmarkCapacityBytes**latencyLivePercent/100/BlockSizeBytes, groupCount)
		stores = append(stores, &latencyStore{
			Store: s, generator: generator, ends: make([]Sequence, groupCount), template: fillRecord(Record{Kind: KindWrite, Length: 256 * BlockSizeBytes}, 1),
		})
	}
	runOnStores(b, stores, func(s *latencyStore) (err error) {
		for group := 0; group < groupCount && err == nil; group++ {
			for block := uint64(0); block < s.generator.firstIndexes[group+1]-s.generator.firstIndexes[group]; block += fillBlockCount {
				s.appendRequest(group, block, fillBlockCount)
			}
			_, err = s.CommitMutations()
		}
		return err
	})
	return stores
}

// runOnStores calls write for all stores concurrently.
func runOnStores(b *testing.B, stores []*latencyStore, write func(*latencyStore) error) {
	var writers sync.WaitGroup
	errs := make([]error, len(stores))
	for index, s := range stores {
		writers.Go(func() { errs[index] = write(s) })
	}
	writers.Wait()
	requireNoError(b, errors.Join(errs...))
}

// appendRequest returns blockCount.
func (s *latencyStore) appendRequest(group int, block, blockCount uint64) uint64 {
	s.ends[group]++
	s.AppendRecord(GroupID(group+1), &Record{
		Sequence: s.ends[group], Kind: KindWrite, Volume: 1, Offset: block * BlockSizeBytes, Length: blockCount * BlockSizeBytes,
		Data: s.template.Data[:blockCount*BlockSizeBytes], Checksums: s.template.Checksums[:blockCount],
	})
	s.SetHorizon(GroupID(group+1), s.ends[group])
	return blockCount
}

// writeBlocks writes the database mix in an open loop, and records each request's time from its
// intended start to its commit.
func (s *latencyStore) writeBlocks(blockRate float64, blockCount uint64) error {
	var startTimes []time.Time
	s.latencies = nil
	start := time.Now()
	for writtenCount := uint64(0); writtenCount < blockCount; {
		for batchEnd := writtenCount + 512; writtenCount < min(batchEnd, blockCount) && s.GetSpaceState() == SpaceAvailable; {
			startTime := start.Add(time.Duration(float64(writtenCount) / blockRate * float64(time.Second)))
			if time.Now().Before(startTime) {
				break
			}
			startTimes, writtenCount = append(startTimes, startTime), writtenCount+s.appendRequest(s.generator.drawDatabaseRequest())
		}
		if _, err := s.CommitMutations(); err != nil {
			return err
		}
		for _, startTime := range startTimes {
			s.latencies = append(s.latencies, time.Since(startTime))
		}
		if len(startTimes) == 0 {
			time.Sleep(50 * time.Microsecond)
		}
		startTimes = startTimes[:0]
	}
	return nil
}

// BenchmarkCommitLatency loads four stores on one disk for 4 s while they create files, and for 4 s
// in steady state.
func BenchmarkCommitLatency(b *testing.B) {
	stores := openLatencyStores(b, vfs.NewOS(), 4)
	runPhase := func(blockRate float64, blockCount uint64) (latencies []time.Duration) {
		runOnStores(b, stores, func(s *latencyStore) error { return s.writeBlocks(blockRate, blockCount) })
		for _, s := range stores {
			latencies = append(latencies, s.latencies...)
		}
		return latencies
	}
	measurePhase := func(phase string) {
		runPhase(*latencyBlockRate, uint64(*latencyBlockRate))
		latencies := runPhase(*latencyBlockRate, uint64(4**latencyBlockRate))
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), phase+"-p50-us")
		b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), phase+"-p99-us")
	}
	for b.Loop() {
		measurePhase("growing")
		runPhase(2**latencyBlockRate, *benchmarkCapacityBytes/BlockSizeBytes*2/3)
		measurePhase("steady")
	}
}
