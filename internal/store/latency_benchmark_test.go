package store

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	latencyBlockRate   = flag.Float64("block-rate", 15000, "blocks/s of each store in BenchmarkCommitLatency")
	latencyLivePercent = flag.Uint64("live-percent", 25, "fill level in BenchmarkCommitLatency")
)

// latencyStore is one of the stores that share the disk.
type latencyStore struct {
	*Store
	generator *requestGenerator
	ends      []Sequence
	template  *Record
	latencies []time.Duration
}

// writeBlocks writes the database mix in an open loop, and records each request's time from its
// intended start to its commit. If blockRate is 0 it fills the store's blocks once instead.
func (s *latencyStore) writeBlocks(blockRate float64, blockCount uint64) error {
	var startTimes []time.Time
	s.latencies = nil
	start, fillGroup := time.Now(), 0
	for writtenCount := uint64(0); writtenCount < blockCount; {
		for batchEnd := writtenCount + 512; writtenCount < min(batchEnd, blockCount) && s.GetSpaceState() == SpaceAvailable; {
			startTime := start.Add(time.Duration(float64(writtenCount) / max(blockRate, 1) * float64(time.Second)))
			if blockRate > 0 && time.Now().Before(startTime) {
				break
			}
			group, block, count := s.generator.drawDatabaseRequest()
			if blockRate == 0 {
				fillGroup += int(encodeBoolean(writtenCount == s.generator.firstIndexes[fillGroup+1]))
				group, block, count = fillGroup, writtenCount-s.generator.firstIndexes[fillGroup], 32
			}
			s.ends[group]++
			s.AppendRecord(GroupID(group+1), &Record{
				Sequence: s.ends[group], Kind: KindWrite, Volume: 1, Offset: block * BlockSizeBytes, Length: count * BlockSizeBytes,
				Data: s.template.Data[:count*BlockSizeBytes], Checksums: s.template.Checksums[:count],
			})
			s.SetHorizon(GroupID(group+1), s.ends[group])
			startTimes, writtenCount = append(startTimes, startTime), writtenCount+count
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
	var stores []*latencyStore
	for range 4 {
		s := openStore(b, Options{Filesystem: vfs.NewOS(), Directory: b.TempDir(), CapacityBytes: *benchmarkCapacityBytes})
		b.Cleanup(func() { requireNoError(b, s.Close()) })
		b.Cleanup(startMaintenance(s))
		generator := newRequestGenerator(*benchmarkCapacityBytes**latencyLivePercent/100/BlockSizeBytes, 500)
		stores = append(stores, &latencyStore{
			Store: s, generator: generator, ends: make([]Sequence, 500), template: fillRecord(Record{Kind: KindWrite, Length: 256 * BlockSizeBytes}, 1),
		})
	}
	runPhase := func(blockRate float64, blockCount uint64) (latencies []time.Duration) {
		var writers sync.WaitGroup
		errs := make([]error, len(stores))
		for index, s := range stores {
			writers.Go(func() { errs[index] = s.writeBlocks(blockRate, blockCount) })
		}
		writers.Wait()
		for index, s := range stores {
			requireNoError(b, errs[index])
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
	runPhase(0, stores[0].generator.firstIndexes[500])
	for b.Loop() {
		measurePhase("growing")
		runPhase(2**latencyBlockRate, *benchmarkCapacityBytes/BlockSizeBytes*2/3)
		measurePhase("steady")
	}
}
