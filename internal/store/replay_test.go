package store

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

func TestReplayNeedsNoFreeSegmentsAfterTheCapacityIsLowered(t *testing.T) {
	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	s := openStore(t, options)
	const blockCount = 16 << 20 / BlockSizeBytes
	fillStore(t, s, blockCount)
	overwriteRandomly(t, s, blockCount, 2*blockCount, func(Usage) {})
	record := foldRecord(s, KindWrite, 0, 1)
	pinZeroRuns(s, 32)
	appendScatteredZeroRuns(s, rand.New(rand.NewPCG(1, 1)), 10000)
	commitStore(t, s)
	options.Filesystem, options.CapacityBytes = filesystem.CloneAfterCrash(0, 0), 32<<20
	s = openStore(t, options)
	requireBlocks(t, s, 0, record.Data)
	requireRecoveryByDeletion(t, s)
}

func makeLargeStoreOptions(filesystem vfs.Filesystem) Options {
	return Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 16 << 30, SegmentBytes: 1 << 20}
}

func appendRepeatedZeroRuns(t *testing.T, s *Store, count int) {
	for range count {
		appendRecord(s, 1, KindZero, 0, 1)
	}
	s.SetHorizon(1, maxSequence)
	commitStore(t, s)
}

func TestRecordsWithoutDataBoundTheBacklogAndTheReplay(t *testing.T) {
	t.Parallel()
	s := openStore(t, makeLargeStoreOptions(vfs.NewMemory()))
	appendRepeatedZeroRuns(t, s, 140000)
	if state := s.GetSpaceState(); state != SpaceThrottled {
		t.Errorf("spaceState=%d, expected SpaceThrottled", state)
	}
	settleStore(t, s)
	if state, usage := s.GetSpaceState(), s.GetUsage(); state != SpaceAvailable || usage.CheckpointCount == 0 {
		t.Errorf("spaceState=%d usage=%+v, expected SpaceAvailable and a checkpoint", state, usage)
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// A store of format version 2 can have a log of 12 million records. The test measures the process's
// heap, so it is not parallel.
func TestReplayOfALongLogHasBoundedMemory(t *testing.T) {
	const commitCount, recordCount, maxHeapBytes = 100, 8000, 100 << 20
	filesystem := vfs.NewMemory()
	s := openStore(t, makeLargeStoreOptions(filesystem))
	for range commitCount {
		appendRepeatedZeroRuns(t, s, recordCount)
		s.committedBatches, s.replicas[1].tail = nil, nil
	}
	filesystem = filesystem.CloneAfterCrash(0, 0)
	startBytes, peakBytes := measureHeapBytes(), int64(0)
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		if o.Index%16 == 0 {
			peakBytes = max(peakBytes, measureHeapBytes()-startBytes)
		}
		return nil
	})
	s = openStore(t, makeLargeStoreOptions(filesystem))
	if end := getEnd(s, 1); end != commitCount*recordCount || peakBytes > maxHeapBytes {
		t.Fatalf("end=%d peakBytes=%d, expected %d and at most %d", end, peakBytes, commitCount*recordCount, maxHeapBytes)
	}
}
