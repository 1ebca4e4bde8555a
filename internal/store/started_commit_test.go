package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// deferringFilesystem hands each durable write to the test, which completes it or fails it.
type deferringFilesystem struct {
	*vfs.Memory
	writes chan func(failure error)
}

type deferringFile struct {
	vfs.File
	writes chan func(failure error)
}

func (f deferringFilesystem) OpenFile(path string) (vfs.File, error) {
	file, err := f.Memory.OpenFile(path)
	return deferringFile{file, f.writes}, err
}

func (f deferringFile) StartDurableWrite(data vfs.Vector, offset int64, done func(error)) {
	f.writes <- func(err error) {
		if err == nil {
			syncer := f.File.(vfs.RangeSyncer)
			err = errors.Join(f.WriteRange(offset, data...), syncer.SyncRange(offset, data.CountBytes()))
		}
		done(err)
	}
}

func (f deferringFilesystem) completeWrites() {
	for len(f.writes) > 0 {
		(<-f.writes)(nil)
	}
}

func openDeferringStore(t *testing.T) (*Store, deferringFilesystem) {
	filesystem := deferringFilesystem{vfs.NewMemory(), make(chan func(error), 2)}
	options := makeTestOptions(filesystem)
	options.SegmentBytes = 512 << 10
	s := openStore(t, options)
	s.SetMetadata(1, []byte("group"))
	commitStore(t, s)
	return s, filesystem
}

func TestStartedCommitsSurvivePowerLossAcrossSegments(t *testing.T) {
	const commitCount = 150
	s, filesystem := openDeferringStore(t)
	random := rand.New(rand.NewPCG(1, 1))
	var expected []byte
	deferredCount := 0
	for range commitCount {
		for range 1 + random.IntN(4) {
			record := appendRecord(s, 1, KindWrite, uint64(len(expected)/BlockSizeBytes), 1+random.Uint64N(6))
			expected = append(expected, record.Data...)
		}
		positions := make(chan Position, 1)
		isStarted := s.StartCommit(func(position Position, err error) {
			if err != nil {
				t.Error(err)
			}
			positions <- position
		})
		if !isStarted {
			lastSegment := s.log.writer.Segment
			commitStore(t, s)
			if s.log.writer.Segment == lastSegment && s.log.writer.HasFrameRoom(BlockSizeBytes) {
				t.Fatal("StartCommit refused a small commit that does not fill its segment")
			}
			continue
		}
		(<-filesystem.writes)(nil)
		if Position(s.durablePosition.Load()) == s.GetPosition() {
			t.Fatal("the commit is durable before its write and its log mark or frame copy have completed")
		}
		(<-filesystem.writes)(nil)
		deferredCount++
		if position := <-positions; position != s.GetPosition() {
			t.Fatalf("position=%d, expected %d", position, s.GetPosition())
		}
	}
	if deferredCount < commitCount/2 || deferredCount == commitCount {
		t.Errorf("deferredCount=%d, expected most of %d commits", deferredCount, commitCount)
	}
	options := s.options
	options.Filesystem = filesystem.CloneAfterCrash(0, 0)
	requireBlocks(t, openStore(t, options), 0, expected)
	settleStore(t, s)
	checkAccounting(t, s)
}

func TestStartCommitLeavesLargeAndOverlappingCommitsPending(t *testing.T) {
	s, filesystem := openDeferringStore(t)
	ignoreResult := func(Position, error) {}
	appendRecord(s, 1, KindWrite, 0, 1)
	isFirstStarted := s.StartCommit(ignoreResult)
	appendRecord(s, 1, KindWrite, 0, 1)
	if !isFirstStarted || s.StartCommit(ignoreResult) {
		t.Fatal("expected only the first of two overlapping commits to start")
	}
	filesystem.completeWrites()
	large := appendRecord(s, 1, KindWrite, 0, maxStartedCommitBytes/BlockSizeBytes)
	if s.StartCommit(ignoreResult) {
		t.Fatal("a commit above maxStartedCommitBytes started")
	}
	requireBlocks(t, reopenStore(t, s), 0, large.Data)
}

func TestFailedDurableWriteFailsTheStore(t *testing.T) {
	for failedIndex := range 2 { // The commit's frame, and its log mark.
		s, filesystem := openDeferringStore(t)
		appendRecord(s, 1, KindWrite, 0, 1)
		var firstErr error
		s.StartCommit(func(_ Position, err error) { firstErr = err })
		for range failedIndex {
			(<-filesystem.writes)(nil)
		}
		(<-filesystem.writes)(syscall.EIO)
		if _, err := s.CommitMutations(); !errors.Is(firstErr, ErrFailed) || !errors.Is(err, ErrFailed) {
			t.Errorf("the commits returned %v and %v, expected ErrFailed", firstErr, err)
		}
	}
}
