package store

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

func TestCutBelowTheHorizonAndItsReplayReadNoLeaves(t *testing.T) {
	t.Parallel()
	s := openUncachedStore(t)
	pin := getEnd(s, 1)
	s.SetPins(1, []Sequence{pin})
	overwriteRandomly(t, s, uncachedBlockCount, 1000, func(Usage) {})
	pollUntilIdle(t, s)
	s = reopenStore(t, s)
	dataCount := s.index.GetCounts().DataCount

	counter := countPageReads(s)
	s.CutReplica(1, pin, 0)
	requireNoError(t, s.waitUntilApplied(s.GetPosition()))
	if counter.readCount > 0 {
		t.Fatalf("reads=%+v, expected none for a cut", *counter)
	}
	record := foldRecord(s, KindWrite, 0, 1) // It reuses a sequence that the leaves still hold.
	commitStore(t, s)
	s.options.Filesystem = s.options.Filesystem.(*vfs.Memory).CloneAfterCrash(0, 0)
	s = openStore(t, s.options)
	if actual := s.index.GetCounts().DataCount; actual != dataCount+1 {
		t.Fatalf("dataCount=%d, expected the restart to leave %d", actual, dataCount+1)
	}
	requireBlocks(t, s, 0, record.Data)
	for block := uint64(100); block < uncachedBlockCount; block += 100 {
		requireBlocks(t, s, block, makeData(1<<56|(block/100+1)<<20, 100))
	}
	if settleStore(t, s); s.index.GetCounts().DataCount != uncachedBlockCount+1 {
		t.Fatalf("counts=%+v, expected the cut versions to be freed", s.index.GetCounts())
	}
	checkAccounting(t, s)
}

func TestCollectionWaitsForTheBitmapsAfterARestart(t *testing.T) {
	t.Parallel()
	options := makeTestOptions(vfs.NewMemory())
	options.LeafVersionCount = 4 // The rebuild then takes several steps.
	s := openStore(t, options)
	fillStore(t, s, uncachedBlockCount)
	overwriteRandomly(t, s, uncachedBlockCount, 8000, func(Usage) {})
	settleStore(t, s)
	s = reopenStore(t, s)
	writeCount := int64(0)
	for s.isRebuildingBitmaps() {
		_, err := s.RunGarbageCollectionStep()
		requireNoError(t, err)
		if s.collection.victim != nil || s.GetSpaceState() != SpaceAvailable {
			t.Fatalf("writeCount=%d spaceState=%d: collection started without bitmaps", writeCount, s.GetSpaceState())
		}
		foldRecord(s, KindWrite, uint64(writeCount), 16)
		writeCount += 16
		commitStore(t, s)
		_, err = s.RunIndexStep()
		requireNoError(t, err)
	}
	if writeCount*BlockSizeBytes > s.limits.restartBytes {
		t.Fatalf("the rebuild took writeCount=%d, more than restartBytes=%d", writeCount, s.limits.restartBytes)
	}
	overwriteRandomly(t, s, uncachedBlockCount, 500, func(Usage) {})
	if s.applied.rebuild.creditBytes != 0 || s.GetUsage().RelocatedBytes == 0 {
		t.Fatalf("creditBytes=%d usage=%+v, expected collection to restore the reserve", s.applied.rebuild.creditBytes, s.GetUsage())
	}
}

// No index step runs, so the rebuild cannot end early to fit a smaller reserve.
func TestWritesUseTheRestartReserveBeforeCollectionStarts(t *testing.T) {
	t.Parallel()
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	fillStore(t, s, uncachedBlockCount)
	overwriteRandomly(t, s, uncachedBlockCount, 8000, func(Usage) {})
	settleStore(t, s)
	s = reopenStore(t, s)
	const blockCount = 16
	for block := uint64(0); int64(block*BlockSizeBytes) < s.limits.restartBytes; block += blockCount {
		foldRecord(s, KindWrite, block, blockCount)
		commitStore(t, s)
		_, err := s.RunGarbageCollectionStep()
		requireNoError(t, err)
		if deficitBytes := s.getCollectionDeficit(); deficitBytes > 0 || s.collection.victim != nil {
			t.Fatalf("block=%d deficitBytes=%d, expected no collection within restartBytes=%d",
				block, deficitBytes, s.limits.restartBytes)
		}
	}
	if !s.isRebuildingBitmaps() {
		t.Fatal("the rebuild has ended, and the test needs a store without bitmaps")
	}
}

func TestRebuildEndsWithinAPartlyUsedReserve(t *testing.T) {
	t.Parallel()
	options := makeTestOptions(vfs.NewMemory())
	options.LeafVersionCount = 4
	s := openStore(t, options)
	fillStore(t, s, uncachedBlockCount)
	pollUntilIdle(t, s)
	s = reopenStore(t, s)
	remainingBytes := s.limits.restartBytes / 3
	s.space.freeDeficit.Store(s.limits.burstBytes - remainingBytes)
	s.setRebuildBudget()
	const blockCount = 16
	for writtenBytes := int64(0); s.isRebuildingBitmaps(); writtenBytes += blockCount * BlockSizeBytes {
		if writtenBytes > remainingBytes {
			t.Fatalf("the rebuild continues after writtenBytes=%d, with remainingBytes=%d", writtenBytes, remainingBytes)
		}
		foldRecord(s, KindWrite, 0, blockCount)
		commitStore(t, s)
		_, err := s.RunIndexStep()
		requireNoError(t, err)
	}
}

func TestSaturatedStoreRestoresTheRestartReserve(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	const stepBytes = 256 << 10
	s.applied.rebuild.creditBytes = s.limits.restartBytes
	deficitBytes := s.limits.maxDeficitBytes
	for stepCount := 0; s.applied.rebuild.creditBytes > 0; stepCount++ {
		s.addRestartReserve(deficitBytes)
		deficitBytes -= stepBytes
		writableBytes := s.limits.maxDeficitBytes - s.addRestartReserve(deficitBytes)
		if writableBytes < stepBytes*7/8 || stepCount == 100 {
			t.Fatalf("stepCount=%d writableBytes=%d creditBytes=%d", stepCount, writableBytes, s.applied.rebuild.creditBytes)
		}
		deficitBytes += writableBytes
	}
}

// BenchmarkBitmapRebuild marks random blocks in the bitmaps of 50 TiB at 70% fill, which take 3 GB.
func BenchmarkBitmapRebuild(b *testing.B) {
	const segmentCount, segmentBytes = 73000, 1 << 30
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes, options.SegmentBytes = (segmentCount+100)*segmentBytes, segmentBytes
	options.IndexMemoryBytes = 12 << 30
	s, random := openStore(b, options), rand.New(rand.NewPCG(1, 1))
	for number := uint32(1); number <= segmentCount; number++ {
		s.pool.AddSyntheticSegment(number)
		for offset := uint64(0); offset < segmentBytes; offset += 64 << 20 {
			s.restoreLiveBlocks([]log.BlockReference{{Location: segment.MakeLocation(number, offset)}})
		}
	}
	blocks := make([]log.BlockReference, 1024)
	for b.Loop() {
		for index := range blocks {
			offset := random.Uint64N(segmentBytes/BlockSizeBytes) * BlockSizeBytes
			blocks[index].Location = segment.MakeLocation(1+random.Uint32N(segmentCount), offset)
		}
		s.restoreLiveBlocks(blocks)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(blocks)), "ns/block")
}
