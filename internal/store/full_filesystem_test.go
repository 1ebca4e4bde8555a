package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// sizedFilesystem leaves sizeBytes to the store. With hasQuota it reports no limit.
type sizedFilesystem struct {
	*vfs.Memory
	sizeBytes      uint64
	hasQuota       bool
	allocatedPaths map[string]bool
}

func newSizedFilesystem(sizeBytes uint64) *sizedFilesystem {
	f := &sizedFilesystem{Memory: vfs.NewMemory(), sizeBytes: sizeBytes, allocatedPaths: map[string]bool{}}
	f.SetFaultInjector(f.checkSpace)
	return f
}

func (f *sizedFilesystem) checkSpace(o vfs.Operation) error {
	switch {
	case o.Kind == vfs.OperationRemove:
		delete(f.allocatedPaths, o.Path)
	case o.Kind != vfs.OperationAllocate || f.allocatedPaths[o.Path]:
	case f.GetAllocatedBytes()+uint64(o.Offset) > f.sizeBytes:
		return syscall.ENOSPC
	default:
		f.allocatedPaths[o.Path] = true
	}
	return nil
}

func (f *sizedFilesystem) GetAvailableBytes(directory string) (uint64, error) {
	if f.hasQuota {
		return f.Memory.GetAvailableBytes(directory)
	}
	return f.sizeBytes - min(f.sizeBytes, f.GetAllocatedBytes()), nil
}

func (f *sizedFilesystem) restartStore(t *testing.T, s *Store) *Store {
	t.Helper()
	f.Memory = f.Clone()
	f.SetFaultInjector(f.checkSpace)
	return openStore(t, s.options)
}

// writeUntilFull adds up to maxBlockCount blocks, and overwrites as many at random.
func writeUntilFull(t *testing.T, s *Store, maxBlockCount uint64) (blockCount uint64) {
	const runBlockCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	for ; blockCount < maxBlockCount && waitForSpace(t, s); blockCount += runBlockCount {
		foldRecord(s, KindWrite, blockCount, runBlockCount)
		foldRecord(s, KindWrite, random.Uint64N(blockCount+1), runBlockCount)
		settleStore(t, s)
	}
	return blockCount
}

// requireDeletionFreesSpace also requires that the store starts and serves a read.
func requireDeletionFreesSpace(t *testing.T, f *sizedFilesystem, s *Store) {
	t.Helper()
	s = f.restartStore(t, s)
	_, err := s.ReadBlocks(1, 1, 0, 1, maxSequence)
	requireNoError(t, err)
	s.DeleteReplica(1)
	settleStore(t, s)
	if blockCount := writeUntilFull(t, s, 1024); blockCount < 1024 {
		t.Fatalf("blockCount=%d after the deletion, expected 1024", blockCount)
	}
}

func TestFullFilesystemIsAFullStore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isSudden, hasQuota bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newSizedFilesystem(32 << 20)
			f.hasQuota = test.hasQuota
			s := openStore(t, makeTestOptions(f))
			if test.isSudden {
				writeUntilFull(t, s, 3000)
				pollUntilIdle(t, s)
				f.sizeBytes = f.GetAllocatedBytes()
			}
			writeUntilFull(t, s, 1<<20)
			if usage := s.GetUsage(); usage.CapacityBytes > f.sizeBytes || usage.LiveBytes < f.sizeBytes/2 {
				t.Fatalf("usage=%+v, expected a store that has filled sizeBytes=%d", usage, f.sizeBytes)
			}
			requireDeletionFreesSpace(t, f, s)
		})
	}
}

func TestCapacityReturnsWithTheFreeSpace(t *testing.T) {
	for _, hasQuota := range []bool{false, true} {
		f := newSizedFilesystem(8 << 20)
		f.hasQuota = hasQuota
		s := openStore(t, makeTestOptions(f))
		writeUntilFull(t, s, 1<<20)
		f.sizeBytes = 1 << 30
		pollUntilIdle(t, s)
		if usage := s.GetUsage(); usage.CapacityBytes != s.options.CapacityBytes || s.GetSpaceState() != SpaceAvailable {
			t.Errorf("hasQuota=%t: usage=%+v, expected the configured capacity", hasQuota, usage)
		}
	}
}

// The records were admitted before other files took their space.
func TestCommitBeyondAFullFilesystemLeavesAStoreThatStarts(t *testing.T) {
	for recordBlockCount := uint64(1); recordBlockCount < 1024; recordBlockCount *= 5 {
		f := newSizedFilesystem(1 << 30)
		s := openStore(t, makeTestOptions(f))
		for block := uint64(0); block < 3072; block += 256 {
			foldRecord(s, KindWrite, block, 256)
			settleStore(t, s)
		}
		f.sizeBytes = f.GetAllocatedBytes()
		var err error
		for block := uint64(3072); err == nil; block += recordBlockCount {
			foldRecord(s, KindWrite, block, recordBlockCount)
			_, err = s.CommitMutations()
		}
		if !errors.Is(err, ErrNoSpace) {
			t.Fatalf("recordBlockCount=%d: the commit returned %v, expected ErrNoSpace", recordBlockCount, err)
		}
		requireDeletionFreesSpace(t, f, s)
	}
}
