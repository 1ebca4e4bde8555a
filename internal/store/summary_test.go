package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Garbage collection reads a victim's summary and its live blocks, and nothing else. If the summary
// is corrupt it reads the frame headers. After a restart it also works without the bitmaps.
func TestCollectionUsesSegmentSummary(t *testing.T) {
	for _, condition := range []string{"intact", "reopened", "corrupt"} {
		t.Run(condition, func(t *testing.T) {
			filesystem := vfs.NewMemory()
			options := makeTestOptions(filesystem)
			options.SegmentBytes = 1 << 20
			s := openStore(t, options)
			record := foldRecord(s, KindWrite, 3, 1)
			for block := uint64(4); block < 1000; block++ {
				foldRecord(s, KindWrite, block, 1)
				if commitStore(t, s); block%100 == 0 {
					foldRecord(s, KindWrite, 2000+block, 1)
				}
			}
			if settleStore(t, s); condition != "intact" {
				s = reopenStore(t, s)
			}
			address := segment.MakeLocation(1, 0) // The first segment holds block 3.
			if condition == "corrupt" {
				flipBit(t, s, segment.MakeLocation(address.GetSegmentNumber(), s.limits.frameAreaBytes+2))
			}
			path, readBytes := s.pool.GetFile(address.GetSegmentNumber()).GetPath(), 0
			filesystem.SetFaultInjector(func(o vfs.Operation) error {
				if o.Kind == vfs.OperationRead && o.Path == path {
					readBytes += o.Length
				}
				return nil
			})
			collectSegment(t, s, address)
			if hasReadHeaders := readBytes > 3*BlockSizeBytes; hasReadHeaders != (condition == "corrupt") {
				t.Fatalf("collection read %d bytes of a segment with two live blocks", readBytes)
			}
			requireBlocks(t, s, 3, record.Data)
			checkAccounting(t, s)
		})
	}
}

// newBusyHistory's segments are too small for summaries.
func TestSummarizedSegmentsMatchModel(t *testing.T) {
	runSeeds(t, max(getSeedCount()/2, 1), func(t *testing.T, seed uint64) {
		h := newBusyHistory(seed)
		h.options.SegmentBytes, h.options.CapacityBytes, h.options.garbagePercent = log.MinSummarizedSegmentBytes, 32<<20, 1
		h.store = openStore(t, h.options)
		relocatedBytes := uint64(0)
		for round := 0; round < 6 || relocatedBytes == 0; round++ {
			for range 500 {
				requireNoError(t, h.runStep())
			}
			checkBitmaps(t, h.store)
			relocatedBytes += h.store.GetUsage().RelocatedBytes
			h = h.checkRecovery(t, h.filesystem.CloneAfterCrash(seed, 50), h.committedPosition)
		}
	})
}

// checkBitmaps compares each bitmap with its segment's live bytes, which checkAccounting verifies.
func checkBitmaps(t *testing.T, s *Store) {
	t.Helper()
	checkAccounting(t, s)
	for listed := range s.pool.IterateSegments {
		liveBytes := uint64(0)
		for offset := uint64(0); offset < listed.LengthBytes; offset += BlockSizeBytes {
			liveBytes += BlockSizeBytes * codec.ConvertToInteger(listed.LiveBlocks != nil && listed.LiveBlocks.IsLive(segment.MakeLocation(listed.Number, offset)))
		}
		if liveBytes > listed.LiveBytes || listed.HasExactBitmap() && liveBytes != listed.LiveBytes {
			t.Fatalf("the bitmap of segment %d has liveBytes=%d, expected %d", listed.Number, liveBytes, listed.LiveBytes)
		}
	}
}

func TestMaintenanceRequestsAreSmallAndFilesAreRecycled(t *testing.T) {
	t.Parallel()
	for _, livePercent := range []uint64{10, 60} {
		t.Run(fmt.Sprintf("livePercent=%d", livePercent), func(t *testing.T) {
			t.Parallel()
			filesystem := vfs.NewMemory()
			options := makeTestOptions(filesystem)
			options.CapacityBytes, options.SegmentBytes, options.CheckpointIntervalBytes = 128<<20, 1<<20, 4<<20
			s := openStore(t, options)
			blockCount := options.CapacityBytes * livePercent / 100 / BlockSizeBytes
			fillStore(t, s, blockCount)
			filesystem.SetFaultInjector(func(o vfs.Operation) error {
				isTransfer := o.Kind == vfs.OperationRead || o.Kind == vfs.OperationWrite
				if o.Kind == vfs.OperationRemove || isTransfer && o.Length > segment.BackgroundRequestBytes+index.MaxPageBytes && s.getMaintenanceRequestBytes() == segment.BackgroundRequestBytes {
					t.Errorf("unexpected operation %+v", o)
				}
				return nil
			})
			overwriteRandomly(t, s, blockCount, options.CapacityBytes/BlockSizeBytes, func(Usage) {})
			if checkBitmaps(t, s); s.GetUsage().RelocatedBytes == 0 {
				t.Fatal("no block was relocated")
			}
		})
	}
}

func TestAllocationOfDenseVolumeReadsFewPages(t *testing.T) {
	const blockCount = 8000
	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	options.LeafVersionCount = 8
	s := openStore(t, options)
	fillStore(t, s, blockCount)
	s = reopenStore(t, s)
	readCount := 0
	filesystem.SetFaultInjector(func(vfs.Operation) error { readCount++; return nil })
	requireRuns := func(at Sequence, expected ...AllocationRun) {
		t.Helper()
		if runs, err := s.GetAllocation(1, 1, 5, blockCount, at); err != nil || len(runs) < len(expected) || !slices.Equal(runs[:len(expected)], expected) {
			t.Fatalf("at=%d: runs=%v err=%v, expected them to start with %v", at, runs, err, expected)
		}
	}
	if requireRuns(maxSequence, AllocationRun{blockCount - 5, true}, AllocationRun{5, false}); readCount > 10 {
		t.Fatalf("readCount=%d, expected one path of the tree", readCount)
	}
	trim := appendRecord(s, 1, KindZero, 4000, 3)
	requireRuns(trim.Sequence-1, AllocationRun{blockCount - 5, true})
	requireRuns(trim.Sequence, AllocationRun{3995, true}, AllocationRun{3, false})
	s.SetHorizon(1, trim.Sequence)
	settleStore(t, s)
	requireRuns(trim.Sequence, AllocationRun{3995, true}, AllocationRun{3, false})
}
