package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// descriptorCounter counts the open files of one goroutine.
type descriptorCounter struct {
	*vfs.Memory
	openCount, maxOpenCount int
}

type countedDescriptor struct {
	vfs.File
	counter *descriptorCounter
}

func (c *descriptorCounter) OpenFile(path string) (vfs.File, error) {
	file, err := c.Memory.OpenFile(path)
	c.openCount++
	c.maxOpenCount = max(c.maxOpenCount, c.openCount)
	return countedDescriptor{file, c}, err
}

func (f countedDescriptor) Close() error {
	f.counter.openCount--
	return f.File.Close()
}

func TestDescriptorsDoNotGrowWithSegments(t *testing.T) {
	const recordBlockCount = 64 // About one segment.
	filesystem := &descriptorCounter{Memory: vfs.NewMemory()}
	options := makeTestOptions(filesystem)
	options.MaxDescriptorCount, options.CheckpointIntervalBytes = 4, 512<<10
	s := openStore(t, options)
	var records []*Record
	for index := range uint64(60) {
		records = append(records, foldRecord(s, KindWrite, index*recordBlockCount, recordBlockCount))
		settleStore(t, s)
	}
	for _, record := range records {
		requireBlocks(t, s, record.Offset/BlockSizeBytes, record.Data)
	}
	requireNoError(t, s.Close())
	if filesystem.maxOpenCount > 8 || filesystem.openCount != 0 {
		t.Fatalf("maxOpenCount=%d and openCount=%d after Close, expected at most 8 and 0",
			filesystem.maxOpenCount, filesystem.openCount)
	}
}

func TestDeletedSegmentFileFailsTheStore(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	foldRecord(s, KindWrite, 0, 200)
	settleStore(t, s)
	requireNoError(t, filesystem.RemoveFile(s.pool.GetFile(1).GetPath()))
	var err error
	for pollCount := 0; pollCount < 4096 && err == nil; pollCount++ {
		err = runMaintenanceSteps(s)
	}
	if !errors.Is(err, ErrInconsistent) || !errors.Is(err, ErrFailed) {
		t.Fatalf("maintenance returned %v, expected ErrFailed with ErrInconsistent", err)
	}
}

func TestReadDoesNotRecreateDeletedSegmentFile(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	foldRecord(s, KindWrite, 0, 200)
	s = reopenStore(t, s)
	requireNoError(t, filesystem.RemoveFile(s.pool.GetFile(1).GetPath()))
	if _, err := s.ReadBlocks(1, 1, 0, 1, maxSequence); !errors.Is(err, ErrInconsistent) {
		t.Errorf("ReadBlocks returned %v, expected ErrInconsistent", err)
	}
	if _, err := OpenStore(makeTestOptions(filesystem.Clone())); !errors.Is(err, ErrInconsistent) {
		t.Errorf("OpenStore returned %v, expected ErrInconsistent", err)
	}
}
