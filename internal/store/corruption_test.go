package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const superblockPath = testDirectory + "/" + superblockFileName

func requireCorruption(t *testing.T, s *Store, expected CorruptionError) {
	t.Helper()
	var actual *CorruptionError
	if _, err := s.ReadBlocks(expected.Group, expected.Volume, expected.Block, 1, maxSequence); !errors.As(err, &actual) || *actual != expected {
		t.Fatalf("read returned %v, expected %v", err, &expected)
	}
	if corruptions, err := scrubStore(s); err != nil || len(corruptions) != 1 || *corruptions[0] != expected {
		t.Fatalf("scrub returned %v, %v, expected %v", corruptions, err, &expected)
	}
}

// collectSegment empties a segment in which only block 3 is to stay live.
func collectSegment(t *testing.T, s *Store, address segment.Location) {
	t.Helper()
	victim := s.pool.GetSegment(address.GetSegmentNumber())
	foldRecord(s, KindZero, 4, 1000)
	if pollUntilIdle(t, s); !victim.IsReleased.Load() {
		t.Fatalf("segment %d was not collected, usage=%+v", victim.Number, s.GetUsage())
	}
}

// createSparseSegments writes several segments that each keep a few live blocks after collectSegment.
func createSparseSegments(t *testing.T, filesystem *vfs.Memory) (*Store, *Record) {
	t.Helper()
	s := openStore(t, makeTestOptions(filesystem))
	record := foldRecord(s, KindWrite, 3, 1)
	for block := uint64(4); block < 1000; block += 100 {
		foldRecord(s, KindWrite, block, 60)
		foldRecord(s, KindWrite, 2000+block, 1)
	}
	settleStore(t, s)
	return s, record
}

func TestCorruptBlockSurvivesCollectionAndIsRepaired(t *testing.T) {
	filesystem := vfs.NewMemory()
	s, record := createSparseSegments(t, filesystem)
	address := findBlockLocation(t, s, 3)
	flipBit(t, s, address+100)
	expected := CorruptionError{1, 1, 3, record.Sequence, findIndexedBlock(t, s, 3).Checksum}
	requireCorruption(t, s, expected)
	collectSegment(t, s, address)
	requireCorruption(t, s, expected)
	s.RepairBlock(1, record.AppendVersions(nil)[0])
	requireBlocks(t, s, 3, record.Data)
	requireBlocks(t, openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0))), 3, record.Data)
}

func TestCorruptSummaryDoesNotStopCollection(t *testing.T) {
	s, record := createSparseSegments(t, vfs.NewMemory())
	s = reopenStore(t, s)
	address := findBlockLocation(t, s, 3)
	flipBit(t, s, segment.MakeLocation(address.GetSegmentNumber(), log.FrameFixedBytes))
	collectSegment(t, s, address)
	requireBlocks(t, s, 3, record.Data)
}

func TestRepairDistinguishesArchiveFromTail(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	archived := appendRecord(s, 1, KindWrite, 0, 1)
	s.CutReplica(1, 0, 7)
	current := fillRecord(Record{Sequence: 1, Kind: KindWrite, Volume: 1, Length: BlockSizeBytes}, 99)
	s.AppendRecord(1, current)
	s = reopenStore(t, s)
	for _, e := range s.applied.replicas[1].listEntries() {
		flipBit(t, s, e.blocks[0].Location)
	}
	s.RepairBlock(1, archived.AppendVersions(nil)[0])
	checkRecords(t, []*Record{archived}, 0, nil, func(after Sequence) ([]*Record, error) { return s.ReadArchive(1, 7, after, 1) })
	requireCorruption(t, s, CorruptionError{1, 1, 0, 1, current.Checksums[0]})
	s.RepairBlock(1, current.AppendVersions(nil)[0])
	requireBlocks(t, s, 0, current.Data)
}

func TestCorruptLogIsDistinguishedFromTornWrite(t *testing.T) {
	// Each commit is 8 KiB, and 32 fill a segment.
	const commitCount = 70
	for _, hasLogMark := range []bool{false, true} {
		for corruptIndex := range commitCount {
			filesystem := vfs.NewMemory()
			s := openStore(t, makeTestOptions(filesystem))
			var header segment.Location
			for index := range commitCount {
				appendRecord(s, 1, KindWrite, 0, 1)
				if commitStore(t, s); index == corruptIndex {
					header = segment.MakeLocation(s.log.writer.Segment.Number, s.log.writer.Offset-2*BlockSizeBytes)
				}
			}
			if !hasLogMark {
				requireNoError(t, s.superblockFile.WriteRange(superblockFileBytes, vfs.AllocateBuffer(logMarkBytes)))
			}
			flipBit(t, s, header+20)
			expectsLoss := hasLogMark || corruptIndex < commitCount-1
			s = openStore(t, makeTestOptions(filesystem.Clone()))
			for range 2 { // The loss is reported until a mutation is committed.
				if s.HasLostData() != expectsLoss || getEnd(s, 1) != Sequence(corruptIndex) || expectsLoss && s.GetPosition() < commitCount {
					t.Fatalf("corruptIndex=%d hasLogMark=%t: hasLostData=%t end=%d position=%d", corruptIndex, hasLogMark, s.HasLostData(), getEnd(s, 1), s.GetPosition())
				}
				s = reopenStore(t, s)
			}
			if s.SetMetadata(0, []byte("loss recorded")); reopenStore(t, s).HasLostData() {
				t.Fatal("the loss is reported after a commit")
			}
		}
	}
}

func TestCorruptDataOfEarlierCommitIsNotALoss(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	for block := range uint64(2) {
		appendRecord(s, 1, KindWrite, block, 1)
		commitStore(t, s)
	}
	flipBit(t, s, s.replicas[1].tail[0].blocks[0].Location)
	if s = openStore(t, makeTestOptions(filesystem.Clone())); s.HasLostData() || getEnd(s, 1) != 2 {
		t.Fatalf("hasLostData=%t end=%d", s.HasLostData(), getEnd(s, 1))
	}
	requireCorruption(t, s, CorruptionError{1, 1, 0, 1, s.replicas[1].tail[0].blocks[0].Checksum})
}

func TestPlaceholderIsCopiedAndNeverRead(t *testing.T) {
	source := openStore(t, makeTestOptions(vfs.NewMemory()))
	original := appendRecord(source, 1, KindWrite, 0, 2)
	commitStore(t, source)
	flipBit(t, source, source.replicas[1].tail[0].blocks[1].Location)
	source.replicas[1].tail[0].record.Store(nil)
	records, err := source.ReadRecords(1, 0, 1, 1)
	if len(records) != 1 || len(ListCorruptions(err)) != 1 {
		t.Fatalf("read returned %d records and error %v, expected one record and one corrupt block", len(records), err)
	}

	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	options.TailCacheBytes = 1 << 20
	target := openStore(t, options)
	target.AppendRecord(1, records[0])
	target.StartRead(1, 1, 1, 1, maxSequence, func(data *pool.Buffer) {
		if data != nil {
			t.Error("StartRead returned the placeholder as data")
		}
	})
	commitStore(t, target)
	// The last commit before a power loss is not mistaken for a torn write.
	reopened := openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0)))
	for _, s := range []*Store{target, reopened} {
		requireCorruption(t, s, CorruptionError{1, 1, 1, 1, original.Checksums[1]})
		requireBlocks(t, s, 0, original.Data[:BlockSizeBytes])
	}
	// target still has the record with the placeholder in its tail cache.
	for _, s := range []*Store{target, reopened} {
		s.RepairBlock(1, Version{Volume: 1, Block: 1, BlockCount: 1, Sequence: 1, Data: original.Data[BlockSizeBytes:], Checksums: original.Checksums[1:]})
		requireBlocks(t, s, 0, original.Data)
	}

	// A client may write the same bytes.
	target.AppendRecord(1, &Record{Sequence: 2, Kind: KindWrite, Volume: 1, Length: 2 * BlockSizeBytes, Data: records[0].Data, Checksums: ComputeBlockChecksums(records[0].Data)})
	requireBlocks(t, target, 0, records[0].Data)
}

func TestCorruptIndexPageIsNeverUsed(t *testing.T) {
	s, _ := createSparseSegments(t, vfs.NewMemory())
	s = reopenStore(t, s)
	findBlockLocation(t, s, 3) // The scrub must check a page that is cached, too.
	flipBit(t, s, findLeafPage(t, s).Location+index.PageHeaderBytes)
	if _, err := scrubStore(s); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("scrub returned %v, expected ErrCorrupt", err)
	}
	if _, err := reopenStore(t, s).ReadBlocks(1, 1, 3, 1, maxSequence); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read returned %v, expected ErrCorrupt", err)
	}
}

func TestCorruptMetadata(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt  func(t *testing.T, s *Store, filesystem *vfs.Memory)
		expected error
	}{
		"one superblock slot": {func(t *testing.T, _ *Store, filesystem *vfs.Memory) {
			requireNoError(t, filesystem.FlipBit(superblockPath, 16, 0))
		}, nil},
		"both superblock slots": {func(t *testing.T, _ *Store, filesystem *vfs.Memory) {
			requireNoError(t, errors.Join(filesystem.FlipBit(superblockPath, 16, 0), filesystem.FlipBit(superblockPath, 5000, 0)))
		}, ErrCorrupt},
		"manifest": {func(t *testing.T, s *Store, _ *vfs.Memory) {
			flipBit(t, s, s.applied.superblock.manifest.Location+50)
		}, ErrCorrupt},
		"manifest that a scrub has rewritten": {func(t *testing.T, s *Store, _ *vfs.Memory) {
			flipBit(t, s, s.applied.superblock.manifest.Location+50)
			_, err := scrubStore(s)
			requireNoError(t, err)
		}, nil},
		"missing segment": {func(t *testing.T, s *Store, filesystem *vfs.Memory) {
			requireNoError(t, filesystem.RemoveFile(s.pool.GetFile(1).GetPath()))
		}, ErrInconsistent},
		"newer format": {func(t *testing.T, s *Store, _ *vfs.Memory) {
			slot := s.applied.superblock.encodeSlot()
			codec.ByteOrder.PutUint32(slot[12:], formatVersion+1)
			codec.ByteOrder.PutUint32(slot, ComputeChecksum(slot[4:]))
			requireNoError(t, s.writeSuperblockSlot(slot, 0))
		}, ErrUnsupportedFormat},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem := vfs.NewMemory()
			s, record := createSparseSegments(t, filesystem)
			test.corrupt(t, reopenStore(t, s), filesystem)
			s, err := OpenStore(makeTestOptions(filesystem.Clone()))
			if !errors.Is(err, test.expected) {
				t.Fatalf("OpenStore returned %v, expected %v", err, test.expected)
			}
			if err == nil {
				requireBlocks(t, s, 3, record.Data)
			}
		})
	}
}
