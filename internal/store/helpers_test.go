package store

import (
	"bytes"
	"math"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const testDirectory = "/store"

func makeTestOptions(filesystem vfs.Filesystem) Options {
	return Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 64 << 20}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	s, err := OpenStore(options)
	requireNoError(t, err)
	return s
}

func commitStore(t testing.TB, s *Store) {
	t.Helper()
	_, err := s.CommitMutations()
	requireNoError(t, err)
}

func reopenStore(t testing.TB, s *Store) *Store {
	t.Helper()
	requireNoError(t, s.Close())
	return openStore(t, s.options)
}

// runMaintenanceSteps runs both steps until neither has more work.
func runMaintenanceSteps(s *Store) error {
	for {
		hasIndexWork, err := s.RunIndexStep()
		if err != nil {
			return err
		}
		hasCollectionWork, err := s.RunGarbageCollectionStep()
		if err != nil || !hasIndexWork && !hasCollectionWork {
			return err
		}
	}
}

func settleStore(t testing.TB, s *Store) {
	t.Helper()
	commitStore(t, s)
	requireNoError(t, runMaintenanceSteps(s))
}

// pollUntilIdle polls long enough for the store to consider itself idle.
func pollUntilIdle(t testing.TB, s *Store) {
	t.Helper()
	for range 3 * idleWindowPollCount {
		requireNoError(t, runMaintenanceSteps(s))
	}
}

// makeData returns blocks that each repeat one 8-byte value, counting up from firstValue.
func makeData(firstValue, blockCount uint64) []byte {
	var data []byte
	for index := range blockCount {
		data = append(data, bytes.Repeat(codec.ByteOrder.AppendUint64(nil, firstValue+index), BlockSizeBytes/8)...)
	}
	return data
}

// fillRecord gives record the data that its range needs.
func fillRecord(record Record, firstValue uint64) *Record {
	if blockCount := record.CountDataBlocks(); blockCount > 0 {
		record.Data = makeData(firstValue, blockCount)
		record.Checksums = ComputeBlockChecksums(record.Data)
	}
	return &record
}

func getEnd(s *Store, group GroupID) Sequence {
	ranges := s.GetReplica(group).Ranges
	return ranges[len(ranges)-1].End
}

// appendRecord appends a record for whole blocks of volume 1.
func appendRecord(s *Store, group GroupID, kind RecordKind, block, blockCount uint64) *Record {
	sequence := getEnd(s, group) + 1
	record := fillRecord(Record{
		Sequence: sequence, Epoch: 1, Kind: kind, Volume: 1, Offset: block * BlockSizeBytes, Length: blockCount * BlockSizeBytes,
	}, uint64(group)<<56|uint64(sequence)<<20)
	s.AppendRecord(group, record)
	return record
}

// foldRecord is appendRecord for group 1, and raises the horizon to the record.
func foldRecord(s *Store, kind RecordKind, block, blockCount uint64) *Record {
	record := appendRecord(s, 1, kind, block, blockCount)
	s.SetHorizon(1, record.Sequence)
	return record
}

// requireBlocks reads volume 1 of group 1.
func requireBlocks(t testing.TB, s *Store, block uint64, expected []byte) {
	t.Helper()
	actual, err := s.ReadBlocks(1, 1, block, uint64(len(expected)/BlockSizeBytes), maxSequence)
	requireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("block=%d: data starts with %x, expected %x, or differs later", block, actual[:8], expected[:8])
	}
}

func scrubStore(s *Store) (corruptions []*CorruptionError, err error) {
	for {
		result, err := s.RunScrubStep()
		if corruptions = append(corruptions, result.Corruptions...); err != nil || result.IsPassComplete {
			return corruptions, err
		}
	}
}

// checkAccounting recomputes the live bytes of the segments, and checks the exact bitmaps. It returns
// the number of blocks of data in the index, with those that buffered updates overwrite.
func checkAccounting(t testing.TB, s *Store) (indexedBlockCount uint64) {
	t.Helper()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	liveBytes := map[uint32]uint64{}
	addBlock := func(block log.BlockReference) {
		number := block.Location.GetSegmentNumber()
		liveBytes[number] += BlockSizeBytes
		if found := s.pool.GetSegment(number); found != nil && found.HasExactBitmap() && !found.LiveBlocks.IsLive(block.Location) {
			t.Fatalf("the bitmap lacks location=%#x", block.Location)
		}
	}
	for _, listed := range s.index.ListTrees() {
		walk := makeLiveBlockWalk(func(version *index.Version) {
			addBlock(version.GetReference())
			indexedBlockCount++
		})
		walk.MaxLeafCount = math.MaxInt
		walk.VisitPage = func(page index.PageReference) { liveBytes[page.Location.GetSegmentNumber()] += uint64(page.Length) }
		requireNoError(t, s.index.WalkTree(listed, &walk))
	}
	for _, r := range s.applied.replicas {
		for _, e := range r.listEntries() {
			for _, block := range e.blocks {
				addBlock(block)
			}
		}
	}
	for _, page := range s.applied.manifestPages {
		liveBytes[page.Location.GetSegmentNumber()] += uint64(page.Length)
	}
	var emptyCount, sealedCount int64
	for listed := range s.pool.IterateSegments {
		if listed.LiveBytes != liveBytes[listed.Number] {
			t.Fatalf("segment %d has liveBytes=%d, expected %d", listed.Number, listed.LiveBytes, liveBytes[listed.Number])
		}
		delete(liveBytes, listed.Number)
		emptyCount += int64(codec.ConvertToInteger(listed.IsEmpty()))
		sealedCount += int64(codec.ConvertToInteger(listed.SealNumber != 0))
	}
	if len(liveBytes) > 0 || emptyCount != s.applied.emptyCount || sealedCount != s.applied.sealedCount {
		t.Fatalf("live bytes in released segments: %v; emptyCount=%d, expected %d; sealedCount=%d, expected %d",
			liveBytes, s.applied.emptyCount, emptyCount, s.applied.sealedCount, sealedCount)
	}
	return indexedBlockCount
}

// countMergedBlocks merges the buffered writes and trims, as an idle store does, and then calls checkAccounting.
func countMergedBlocks(t testing.TB, s *Store) uint64 {
	t.Helper()
	checkAccounting(t, s)
	for s.index.GetCounts().PendingBlockCount > 0 {
		requireNoError(t, s.runMaintenance(s.index.MergePendingBlocks))
	}
	return checkAccounting(t, s)
}

// findLeafPage returns the leaf of the first blocks of volume 1 of group 1.
func findLeafPage(t testing.TB, s *Store) (leaf index.PageReference) {
	t.Helper()
	walk := makeLiveBlockWalk(func(*index.Version) {})
	walk.MaxLeafCount, walk.VisitPage = 1, func(page index.PageReference) { leaf = page }
	requireNoError(t, s.index.WalkTree(s.applied.replicas[1].findTree(1), &walk))
	return leaf
}

// findIndexedBlock returns the newest version of a block of volume 1 of group 1 in the index.
func findIndexedBlock(t testing.TB, s *Store, block uint64) blockSource {
	window := blockWindow{volume: 1, blocks: index.MakeRange(block, block+1), sources: make([]blockSource, 1)}
	reader := s.index.NewReader()
	reader.IsBlocking = true
	requireNoError(t, window.mergeIndex(reader, s.applied.replicas[1].findTree(1), maxSequence))
	return window.sources[0]
}

// findBlockLocation returns where the newest version of a block of volume 1 of group 1 is in the index.
func findBlockLocation(t testing.TB, s *Store, block uint64) segment.Location {
	t.Helper()
	return findIndexedBlock(t, s, block).Location
}

func flipBit(t testing.TB, s *Store, address segment.Location) {
	t.Helper()
	path := s.pool.GetFile(address.GetSegmentNumber()).GetPath()
	requireNoError(t, s.options.Filesystem.(*vfs.Memory).FlipBit(path, int64(address.GetOffset()), 3))
}
