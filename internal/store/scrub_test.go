package store

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// corruptStoredBlock flips a bit of each block on disk that equals data.
func corruptStoredBlock(t *testing.T, s *Store, filesystem *vfs.Memory, data []byte) {
	content := vfs.AllocateBuffer(int(s.options.SegmentBytes))
	for stored := range s.pool.IterateSegments {
		requireNoError(t, stored.ReadRange(content, 0))
		for offset := 0; offset < len(content); offset += BlockSizeBytes {
			if bytes.HasPrefix(content[offset:], data) {
				requireNoError(t, filesystem.FlipBit(stored.GetPath(), int64(offset), 0))
			}
		}
	}
}

func TestScrubCoversEveryVersionWithPowerLossAfterEachStep(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	snapshot := foldRecord(s, KindWrite, 0, 400)
	s.SetPins(1, []Sequence{snapshot.Sequence})
	settleStore(t, s)
	current := foldRecord(s, KindWrite, 0, 400)
	archived := appendRecord(s, 2, KindWrite, 0, 2)
	s.CutReplica(2, 0, 2)
	tail := appendRecord(s, 3, KindWrite, 0, 2)
	s = reopenStore(t, s)
	var expected []CorruptionError
	for group, records := range [][]*Record{1: {snapshot, current}, 2: {archived}, 3: {tail}} {
		for _, record := range records {
			for _, block := range []int{0, len(record.Checksums) - 1} {
				corruptStoredBlock(t, s, filesystem, getBlockData(record.Data, block))
				expected = append(expected, CorruptionError{GroupID(group), 1, uint64(block), record.Sequence, record.Checksums[block]})
			}
		}
	}
	saved, stepCount := ScrubProgress{StartUnixNanoseconds: 5}, 0
	for ; !saved.IsComplete && stepCount < 100; stepCount++ {
		result, err := s.RunScrubStep()
		requireNoError(t, err)
		for _, found := range result.Corruptions {
			expected = slices.DeleteFunc(expected, func(other CorruptionError) bool { return other == *found })
		}
		saved.ReadBytes += result.ReadBytes
		saved.IsComplete = result.IsPassComplete
		requireNoError(t, s.SaveScrubProgress(saved))
		filesystem = filesystem.CloneAfterCrash(1, 0)
		s = openStore(t, makeTestOptions(filesystem))
		if actual, err := s.ResumeScrub(); err != nil || actual != saved {
			t.Fatalf("ResumeScrub returned %+v, %v, expected %+v", actual, err, saved)
		}
	}
	if !saved.IsComplete || stepCount < 2 || len(expected) > 0 {
		t.Fatalf("after stepCount=%d the pass is %+v, and has missed %v", stepCount, saved, expected)
	}
}

func TestCorruptScrubProgressBeginsNewPass(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	requireNoError(t, s.SaveScrubProgress(ScrubProgress{StartUnixNanoseconds: 5, IsComplete: true}))
	requireNoError(t, filesystem.FlipBit(filepath.Join(testDirectory, scrubFileName), 5, 1))
	if actual, err := s.ResumeScrub(); err != nil || actual != (ScrubProgress{}) {
		t.Fatalf("ResumeScrub returned %+v, %v, expected no progress", actual, err)
	}
}

// BenchmarkColdScrub scrubs 1 GiB that was written in random order, after a restart.
func BenchmarkColdScrub(b *testing.B) {
	const blockCount = 1 << 18
	s := openStore(b, Options{Filesystem: vfs.NewOS(), Directory: b.TempDir(), CapacityBytes: 4 << 30})
	for index, block := range rand.Perm(blockCount) {
		foldRecord(s, KindWrite, uint64(block), 1)
		if index%4096 == 0 {
			settleStore(b, s)
		}
	}
	requireNoError(b, s.Close())
	s = openStore(b, Options{
		Filesystem: vfs.NewOS(), Directory: s.options.Directory, CapacityBytes: 4 << 30,
		IndexMemoryBytes: blockCount,
	})
	b.SetBytes(blockCount * BlockSizeBytes)
	for b.Loop() {
		if corruptions, err := scrubStore(s); err != nil || len(corruptions) > 0 {
			b.Fatalf("the scrub returned %v, %v", corruptions, err)
		}
	}
	requireNoError(b, s.Close())
}
