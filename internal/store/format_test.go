package store

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

var writesFixture = flag.Bool("write-fixture", false, "write the fixture of the present format version")

// releasedFormatVersion rises when a release has the present format.
const releasedFormatVersion = 4

const fixtureCapacityBytes, fixtureBlockCount = 24 << 20, 3000

var fixtureScrubProgress = ScrubProgress{StartUnixNanoseconds: 1e18, ReadBytes: 12345}

func getFixturePath(version int) string { return fmt.Sprintf("testdata/format-%d.zip", version) }

// writeFixture saves a killed store with receipts, snapshots, zeroed blocks, reused slots, buffered
// updates, an archive, metadata, a scrub's progress, bases, a log to replay, and two overlapping
// commits of which only the frame copies remain.
func writeFixture(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	s := openStore(t, Options{Filesystem: vfs.NewOS(), Directory: directory, CapacityBytes: fixtureCapacityBytes})
	s.RaiseFormatVersion()
	appendNumberedWrites(s, 3)
	for block := uint64(0); block < fixtureBlockCount; block += 10 {
		foldRecord(s, KindWrite, block, 10)
		settleStore(t, s)
	}
	for range 400 {
		for range 10 {
			foldRecord(s, KindWrite, random.Uint64N(fixtureBlockCount-1), 2)
		}
		settleStore(t, s)
	}
	for block := range uint64(2) {
		s.SetPins(1, append(s.GetReplica(1).Pins, getEnd(s, 1)))
		foldRecord(s, KindZero, 100*block, 30)
		foldRecord(s, KindWrite, 100*block+10, 3)
		settleStore(t, s)
	}
	for block := range uint64(6) {
		appendRecord(s, 1, KindWrite, 7*block, 2)
	}
	s.CutReplica(1, getEnd(s, 1)-4, 7)
	s.SetMetadata(1, []byte("metadata"))
	writeFixtureClones(t, s, 2)
	commitStore(t, s)
	requireNoError(t, errors.Join(s.runMaintenance(s.writeCheckpoint), s.SaveScrubProgress(fixtureScrubProgress)))
	if s.index.GetCounts().UpdateCount == 0 {
		t.Fatal("the checkpoint has no buffered update")
	}
	writeFixtureClones(t, s, 6)
	foldRecord(s, KindWrite, 50, 2)
	for kind := KindZeroRedundant; kind <= MaxRecordKind; kind++ {
		offset := uint64(kind)<<20 + 512
		s.AppendRecord(1, fillRecord(Record{Sequence: getEnd(s, 1) + 1, Kind: kind, Volume: 1, Offset: offset, Length: 16 << 10}, 1))
	}
	appendRecord(s, 1, KindWrite, 5, 3)
	commitStore(t, s)
	writeOverlappingCommits(t, s)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "description"), []byte(describeStore(t, s)), 0o600))
	zeros := vfs.AllocateBuffer(4 * BlockSizeBytes)
	requireNoError(t, s.log.writer.Segment.WriteRange(zeros, s.log.writer.Offset-uint64(len(zeros)), len(zeros)))
	if formatVersion <= releasedFormatVersion {
		t.Fatalf("formatVersion=%d is released, so its fixture must not change", formatVersion)
	}
	file, err := os.Create(getFixturePath(formatVersion))
	requireNoError(t, err)
	writer := zip.NewWriter(file)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close(), s.Close()))
}

// writeOverlappingCommits ends the log with two copied commits of one block, which overlap.
func writeOverlappingCommits(t *testing.T, s *Store) {
	for isOverlapping := false; !isOverlapping; {
		// The first two commits in a new segment get a mark instead of a frame copy.
		for s.mark.hasNewSegments || !s.log.writer.HasFrameRoom(5*BlockSizeBytes) {
			appendRecord(s, 1, KindWrite, 9, 1)
			commitStore(t, s)
		}
		appendRecord(s, 1, KindWrite, 9, 1)
		first := startCommit(t, s)
		appendRecord(s, 1, KindWrite, 10, 1)
		second := startCommit(t, s)
		isOverlapping = s.durablePosition.Load()+2 == uint64(s.GetPosition())
		requireNoError(t, errors.Join(<-first, <-second))
	}
}

// writeFixtureClones uses four groups from source: a deleted source, its written clone, a clone of that
// clone, and a clone whose base is released.
func writeFixtureClones(t *testing.T, s *Store, source GroupID) {
	attachClone := func(group, source GroupID) {
		s.SetPins(source, append(s.GetReplica(source).Pins, getEnd(s, source)))
		s.SetHorizon(source, getEnd(s, source))
		requireNoError(t, s.AttachBase(group, source, getEnd(s, source), []VolumeID{1}))
		appendRecord(s, group, KindWrite, uint64(group), 1)
		commitStore(t, s)
	}
	appendRecord(s, source, KindWrite, 0, 20)
	attachClone(source+1, source)
	attachClone(source+2, source+1)
	attachClone(source+3, source)
	s.ReleaseBase(source + 3)
	s.DeleteReplica(source)
	commitStore(t, s)
}

// The fixture of a released version is never changed.
func TestFixtureOfThePresentFormatOpensWhole(t *testing.T) {
	if *writesFixture {
		writeFixture(t)
	}
	checkFixture(t, formatVersion)
}

func TestFixtureOfFormat2OpensWhole(t *testing.T) { checkFixture(t, 2) }

func TestFixtureOfFormat3OpensWhole(t *testing.T) { checkFixture(t, 3) }

func TestFixtureOfFormat4OpensWhole(t *testing.T) { checkFixture(t, 4) }

func checkFixture(t *testing.T, version int) {
	filesystem, expected := loadFixtureStore(t, version)
	s := openStore(t, Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: fixtureCapacityBytes})
	if actual := describeStore(t, s); actual != expected {
		t.Fatalf("the store has:\n%s\nexpected:\n%s", actual, expected)
	}
	s.RaiseFormatVersion()
	commitStore(t, s)
	options := s.options
	options.Filesystem = filesystem.CloneAfterCrash(0, 0)
	if actual := describeStore(t, openStore(t, options)); actual != expected {
		t.Fatalf("in the present format, the store has:\n%s\nexpected:\n%s", actual, expected)
	}
	for group, expected := range map[GroupID]bool{3: true, 4: true, 5: false, 7: true, 8: true, 9: false} {
		if actual := s.HasBase(group); version >= 4 && actual != expected {
			t.Errorf("HasBase(%d) is %t, expected %t", group, actual, expected)
		}
	}
	checkAccounting(t, s)
	requireReceipts(t, s, 1, 1, 2, 3)
	for _, reused := range listReusedSegments(t, s) {
		_, _, err := s.listDataSlots(reused)
		requireNoError(t, err)
	}
	if actual, err := s.ResumeScrub(); err != nil || actual != fixtureScrubProgress {
		t.Errorf("progress=%+v err=%v, expected %+v", actual, err, fixtureScrubProgress)
	}
	if corruptions, err := scrubStore(s); err != nil || len(corruptions) > 0 {
		t.Errorf("corruptions=%v err=%v, expected none", corruptions, err)
	}
}
