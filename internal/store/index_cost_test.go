package store

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// pageReadCounter counts the reads of a store, and those of index segments among them.
type pageReadCounter struct{ readCount, pageReadCount, pageReadBytes int }

func countPageReads(s *Store) *pageReadCounter {
	counter := &pageReadCounter{}
	s.options.Filesystem.(*vfs.Memory).SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind != vfs.OperationRead {
			return nil
		}
		counter.readCount++
		if s.pool.GetSegment(segment.ParseNumbers([]string{filepath.Base(o.Path)})[0]).HoldsPages {
			counter.pageReadCount++
			counter.pageReadBytes += o.Length
		}
		return nil
	})
	return counter
}

const uncachedBlockCount = 11000

// openUncachedStore returns a store that is 67% full, with about 1 byte of index memory for each block.
func openUncachedStore(t *testing.T) *Store {
	options := makeTestOptions(vfs.NewMemory())
	options.SegmentBytes, options.IndexMemoryBytes = 512<<10, 14<<10
	s := openStore(t, options)
	for block := uint64(0); block < uncachedBlockCount; block += 100 {
		foldRecord(s, KindWrite, block, 100)
		settleStore(t, s)
	}
	pollUntilIdle(t, s)
	return s
}

func TestColdReadTakesTwoDiskReads(t *testing.T) {
	t.Parallel()
	s := openUncachedStore(t)
	counter := countPageReads(s)
	for block := uint64(0); block < uncachedBlockCount; block += 1000 {
		*counter = pageReadCounter{}
		var started []byte
		s.StartRead(1, 1, block, 1, maxSequence, func(result *pool.Buffer) { started = takeData(result) })
		requireBlocks(t, s, block+500, makeData(1<<56|(block/100+6)<<20, 1))
		if !bytes.Equal(started, makeData(1<<56|(block/100+1)<<20, 1)) || counter.readCount > 4 {
			t.Fatalf("block=%d: two reads took %+v, or StartRead gave wrong data", block, *counter)
		}
	}
	if counter.pageReadCount != 2 {
		t.Fatalf("pageReadCount=%d, expected two uncached leaves", counter.pageReadCount)
	}
}

func TestNoDiskOperationHoldsTheIndexLock(t *testing.T) {
	t.Parallel()
	s := reopenStore(t, openUncachedStore(t))
	s.options.Filesystem.(*vfs.Memory).SetFaultInjector(func(o vfs.Operation) error {
		if !s.indexMutex.TryLock() {
			t.Fatalf("operation %+v runs under indexMutex", o)
		}
		s.indexMutex.Unlock()
		return nil
	})
	describeStore(t, s)
	overwriteRandomly(t, s, uncachedBlockCount, 4000, func(Usage) {})
	foldRecord(s, KindZero, 100, 5000)
	settleStore(t, s)
	s.DeleteReplica(1)
	settleStore(t, s)
}

func TestWritesAndCollectionShareLeafReadsAfterARestart(t *testing.T) {
	t.Parallel()
	const writeCount = 8000
	s := reopenStore(t, openUncachedStore(t))
	pollUntilIdle(t, s)
	counter := countPageReads(s)
	overwriteRandomly(t, s, uncachedBlockCount, writeCount, func(usage Usage) {
		if usage.IndexMemoryBytes > s.options.IndexMemoryBytes {
			t.Fatalf("indexMemoryBytes=%d exceeds %d", usage.IndexMemoryBytes, s.options.IndexMemoryBytes)
		}
	})
	relocatedCount := int(s.GetUsage().RelocatedBytes / BlockSizeBytes)
	if relocatedCount < writeCount/2 || counter.pageReadCount > (writeCount+relocatedCount)/20 {
		t.Fatalf("relocatedCount=%d reads=%+v, expected one page read for 20 updates", relocatedCount, *counter)
	}
}

func TestTrimsAndTheirReplayReadNoLeaves(t *testing.T) {
	t.Parallel()
	s := openUncachedStore(t)
	s.options.IndexMemoryBytes = 64 << 10
	s = reopenStore(t, s)
	for block := uint64(0); block < uncachedBlockCount; block += 25 {
		foldRecord(s, KindZero, block, 25)
	}
	commitStore(t, s)
	s.options.Filesystem = s.options.Filesystem.(*vfs.Memory).CloneAfterCrash(0, 0)
	s = openStore(t, s.options)
	if dataCount := s.index.GetCounts().DataCount; dataCount != uncachedBlockCount {
		t.Fatalf("dataCount=%d, expected the restart to leave the trims buffered", dataCount)
	}
	requireBlocks(t, s, 5000, make([]byte, 100*BlockSizeBytes))
	if settleStore(t, s); checkAccounting(t, s) != 0 {
		t.Fatalf("the index holds %d blocks after the trims", checkAccounting(t, s))
	}
}

func TestDigestAndScanReadOnlyChangedLeaves(t *testing.T) {
	t.Parallel()
	s := openUncachedStore(t)
	start := getEnd(s, 1)
	foldRecord(s, KindWrite, 3000, 1)
	requireNoError(t, s.waitUntilApplied(s.GetPosition()))
	appendRecord(s, 1, KindZero, 7000, 2)
	counter := countPageReads(s)
	versions, _, isDone, err := s.ScanVersions(1, Range{start, start + 1}, Cursor{}, 1<<20)
	if err != nil || !isDone || len(versions) != 1 || counter.pageReadCount > 0 {
		t.Fatalf("isDone=%t versionCount=%d reads=%+v err=%v", isDone, len(versions), *counter, err)
	}
	actual, err := s.ComputeDigest(1, start+2, Cursor{Volume: 1}, false)
	if err != nil || !actual.IsDone || counter.pageReadBytes > 4*BlockSizeBytes {
		t.Fatalf("digest=%+v reads=%+v err=%v, expected one step with two leaves", actual, *counter, err)
	}
	expectedSum := uint64(0)
	for digest := (Digest{Next: Cursor{Volume: 1}}); !digest.IsDone; expectedSum += digest.Sum {
		digest, err = s.ComputeDigest(1, start+2, digest.Next, true)
		requireNoError(t, err)
	}
	if actual.Sum != expectedSum || actual.BlockCount != uncachedBlockCount-2 {
		t.Fatalf("digest=%+v, expected sum=%d", actual, expectedSum)
	}
}

// The bitmaps of a store that has not restarted verify the copies, instead of the index.
func TestBitmapDetectsAMisreadCopy(t *testing.T) {
	for name, fault := range readFaults {
		filesystem := &faultyFilesystem{Memory: vfs.NewMemory()}
		s := openStore(t, makeTestOptions(filesystem))
		record := foldRecord(s, KindWrite, 2, 2)
		foldRecord(s, KindWrite, 4, 200)
		foldRecord(s, KindZero, 4, 200)
		settleStore(t, s)
		victim := s.pool.GetSegment(findBlockLocation(t, s, 2).GetSegmentNumber())
		s.collection.startVictim(s.planVictim(victim))
		requireNoError(t, s.listCandidates())
		for filesystem.fault = fault; s.collection.victim != nil; filesystem.fault = nil {
			requireNoError(t, s.startRelocation(minStepBytes, minStepBytes))
		}
		requireNoError(t, s.runAfterCopies(func() error { return nil }))
		if !victim.HasExactBitmap() || !victim.IsEmpty() {
			t.Fatalf("%s: the victim has liveBytes=%d, or no exact bitmap", name, victim.LiveBytes)
		}
		requireBlocks(t, s, 2, record.Data)
	}
}

func TestScanResumesAtABufferedWriteInsideAZeroedRun(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	foldRecord(s, KindZero, 0, 100)
	settleStore(t, s)
	foldRecord(s, KindWrite, 50, 1)
	versions, _, _, err := s.ScanVersions(1, Range{0, 2}, Cursor{1, 50}, 1<<20)
	if err != nil || len(versions) != 2 || versions[0].BlockCount != 1 || versions[1].BlockCount != 49 {
		t.Fatalf("versionCount=%d err=%v, expected block 50 and the 49 zeroed blocks after it", len(versions), err)
	}
}
