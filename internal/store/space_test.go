package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// overwriteRandomly writes single blocks like a caller that obeys SpaceThrottled.
func overwriteRandomly(t *testing.T, s *Store, blockCount, writeCount uint64, checkUsage func(Usage)) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 1))
	for index := range writeCount {
		for pollCount := 0; s.GetSpaceState() != SpaceAvailable; pollCount++ {
			if settleStore(t, s); pollCount == 3 {
				t.Fatalf("write %d: spaceState=%d persists, usage=%+v", index, s.GetSpaceState(), s.GetUsage())
			}
		}
		if foldRecord(s, KindWrite, random.Uint64N(blockCount), 1); index%32 == 0 {
			settleStore(t, s)
			checkUsage(s.GetUsage())
		}
	}
}

func fillStore(t *testing.T, s *Store, blockCount uint64) {
	t.Helper()
	for block := uint64(0); block < blockCount; block += 8 {
		foldRecord(s, KindWrite, block, min(8, blockCount-block))
		settleStore(t, s)
	}
}

func TestWritingTenTimesCapacityStaysFlat(t *testing.T) {
	t.Parallel()
	for _, livePercent := range []uint64{10, 75} {
		t.Run(fmt.Sprintf("livePercent=%d", livePercent), func(t *testing.T) {
			t.Parallel()
			filesystem := vfs.NewMemory()
			options := makeTestOptions(filesystem)
			options.IndexMemoryBytes = 256 << 10
			s := openStore(t, options)
			blockCount := options.CapacityBytes * livePercent / 100 / BlockSizeBytes
			fillStore(t, s, blockCount)
			overwriteRandomly(t, s, blockCount, 10*options.CapacityBytes/BlockSizeBytes/getWorkloadDivisor(), func(usage Usage) {
				maxDiskBytes := min(options.CapacityBytes, 2*usage.LiveBytes+5*s.options.CheckpointIntervalBytes)
				if filesystem.GetAllocatedBytes() != usage.DiskBytes || usage.DiskBytes > maxDiskBytes || usage.IndexMemoryBytes > 4*options.IndexMemoryBytes {
					t.Fatalf("allocatedBytes=%d usage=%+v, expected at most %d bytes on disk", filesystem.GetAllocatedBytes(), usage, maxDiskBytes)
				}
			})
			settleStore(t, s)
			if actual := countMergedBlocks(t, s); actual != blockCount {
				t.Fatalf("the index holds %d blocks, expected %d", actual, blockCount)
			}
			t.Logf("usage=%+v", s.GetUsage())
		})
	}
}

func TestFullStoreKeepsWorkingAndRecovers(t *testing.T) {
	t.Parallel()
	// The smallest store ends with a log segment that is half full, for which it keeps a third spare file.
	for capacityBytes, maxSegmentCount := range map[uint64]uint64{2 << 20: 7, 4 << 20: 6, 16 << 20: 6} {
		options := makeTestOptions(vfs.NewMemory())
		options.CapacityBytes = capacityBytes
		s := openStore(t, options)
		// Just below the limit, overwrites must still make progress.
		blockCount := s.GetUsage().UsableBytes * 96 / 100 / BlockSizeBytes
		fillStore(t, s, blockCount)
		overwriteRandomly(t, s, blockCount, 2*blockCount, func(Usage) {})
		for ; s.GetSpaceState() != SpaceFull; blockCount++ {
			foldRecord(s, KindWrite, blockCount, 1)
			settleStore(t, s)
		}
		if usage := s.GetUsage(); usage.LiveBytes < usage.UsableBytes*98/100 || s.CanFit(capacityBytes/8) {
			t.Fatalf("full with usage=%+v, or a large record still fits", usage)
		}
		overshoot := foldRecord(s, KindWrite, blockCount, capacityBytes/32/BlockSizeBytes)
		for range capacityBytes / BlockSizeBytes {
			s.SetMetadata(1, makeData(1, 1)[:500])
			commitStore(t, s) // Without maintenance, CommitMutations must reclaim space itself.
		}
		s = reopenStore(t, s)
		requireBlocks(t, s, blockCount, overshoot.Data)
		foldRecord(s, KindZero, 0, blockCount/2)
		if settleStore(t, s); s.GetSpaceState() != SpaceAvailable {
			t.Fatalf("spaceState=%d after a trim, usage=%+v", s.GetSpaceState(), s.GetUsage())
		}
		s.DeleteReplica(1)
		if pollUntilIdle(t, s); s.GetUsage().DiskBytes > maxSegmentCount*s.options.SegmentBytes {
			t.Fatalf("usage=%+v after deleting everything", s.GetUsage())
		}
	}
}

func TestLargestRecordFitsSmallestStore(t *testing.T) {
	const blockCount = 32 << 20 / BlockSizeBytes
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	fillStore(t, s, 4000)
	overwriteRandomly(t, s, 4000, 8000, func(Usage) {})
	if !s.CanFit(32 << 20) {
		t.Fatalf("32 MiB does not fit, usage=%+v", s.GetUsage())
	}
	record := appendRecord(s, 1, KindWrite, 5000, blockCount)
	commitStore(t, s)
	if s.CanFit(32 << 20) {
		t.Fatal("a second record of 32 MiB fits")
	}
	requireBlocks(t, openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0))), 5000, record.Data)
}

func TestIgnoringSpaceFullFailsWithoutLoss(t *testing.T) {
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes = 4 << 20
	s := openStore(t, options)
	var committed []*Record
	for {
		record := foldRecord(s, KindWrite, uint64(len(committed))*4, 4)
		if _, err := s.CommitMutations(); errors.Is(err, ErrNoSpace) && errors.Is(err, ErrFailed) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		committed = append(committed, record)
	}
	s.options.CapacityBytes *= 2
	s = reopenStore(t, s)
	for _, record := range committed {
		requireBlocks(t, s, record.Offset/BlockSizeBytes, record.Data)
	}
}

// A caller that outruns garbage collection waits for one victim at a time, not for a whole release
// batch, and collection then uses large requests.
func TestThrottledCallerWaitsForOneVictim(t *testing.T) {
	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	options.CapacityBytes, options.SegmentBytes = 256<<20/min(getWorkloadDivisor(), 2), 1<<20
	s := openStore(t, options)
	s.limits.maxDeficitBytes = s.limits.burstBytes // As in a store of 2 GiB or more.
	blockCount := options.CapacityBytes * 60 / 100 / BlockSizeBytes
	fillStore(t, s, blockCount)
	random, stallCount, maxWrittenBytes := rand.New(rand.NewPCG(1, 1)), 0, 0
	for range options.CapacityBytes / (8 * BlockSizeBytes) {
		foldRecord(s, KindWrite, random.Uint64N(blockCount/8)*8, 8)
		if s.GetSpaceState() == SpaceAvailable {
			continue
		}
		commitStore(t, s)
		filesystem.SetFaultInjector(func(o vfs.Operation) error {
			if o.Kind == vfs.OperationWrite {
				maxWrittenBytes = max(maxWrittenBytes, o.Length)
			}
			return nil
		})
		relocatedBytes := s.GetUsage().RelocatedBytes
		for stepCount := 0; s.GetSpaceState() != SpaceAvailable; stepCount++ {
			_, indexErr := s.RunIndexStep()
			_, collectionErr := s.RunGarbageCollectionStep()
			requireNoError(t, errors.Join(indexErr, collectionErr))
			if stallBytes := s.GetUsage().RelocatedBytes - relocatedBytes; stallBytes > 2*options.SegmentBytes || stepCount > 20 {
				t.Fatalf("stall %d lasts for stepCount=%d and relocatedBytes=%d", stallCount, stepCount, stallBytes)
			}
		}
		filesystem.SetFaultInjector(nil)
		stallCount++
	}
	if checkAccounting(t, s); stallCount < 50 || maxWrittenBytes <= segment.BackgroundRequestBytes {
		t.Fatalf("stallCount=%d maxWrittenBytes=%d, expected many stalls and large requests", stallCount, maxWrittenBytes)
	}
}

func TestStoreShrinksToALowerCapacity(t *testing.T) {
	t.Parallel()
	for _, lowerCapacityBytes := range []uint64{16 << 20, 24 << 20, 32 << 20} {
		filesystem := vfs.NewMemory()
		options := makeTestOptions(filesystem)
		s := openStore(t, options)
		const blockCount = 16 << 20 / BlockSizeBytes
		fillStore(t, s, blockCount)
		overwriteRandomly(t, s, blockCount, 4*blockCount, func(Usage) {})
		record := foldRecord(s, KindWrite, 0, 8)
		if commitStore(t, s); s.GetUsage().DiskBytes <= lowerCapacityBytes {
			t.Fatalf("usage=%+v, expected more than %d bytes on disk", s.GetUsage(), lowerCapacityBytes)
		}
		options.Filesystem, options.CapacityBytes = filesystem.CloneAfterCrash(0, 0), lowerCapacityBytes
		s = openStore(t, options)
		requireBlocks(t, s, 0, record.Data)
		remainingBlockCount := uint64(blockCount)
		if pollUntilIdle(t, s); s.GetUsage().LiveBytes >= s.GetUsage().UsableBytes {
			if s.GetSpaceState() != SpaceFull {
				t.Fatalf("spaceState=%d with usage=%+v, expected SpaceFull", s.GetSpaceState(), s.GetUsage())
			}
			remainingBlockCount /= 2
			foldRecord(s, KindZero, remainingBlockCount, remainingBlockCount)
			settleStore(t, s)
		}
		overwriteRandomly(t, s, remainingBlockCount, 2*remainingBlockCount, func(usage Usage) {
			if usage.DiskBytes > lowerCapacityBytes {
				t.Fatalf("usage=%+v, expected at most %d bytes on disk", usage, lowerCapacityBytes)
			}
		})
		if settleStore(t, s); countMergedBlocks(t, s) != remainingBlockCount {
			t.Fatalf("the index holds %d blocks, expected %d", checkAccounting(t, s), remainingBlockCount)
		}
	}
}
