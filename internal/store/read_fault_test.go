package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// readFault changes the result of a read, and not the file.
type readFault func(buffer []byte) error

var readFaults = map[string]readFault{
	"EIO": func([]byte) error { return syscall.EIO },
	"zeros": func(buffer []byte) error {
		clear(buffer)
		return nil
	},
	"flipped bits": func(buffer []byte) error {
		flipSectorBits(buffer, 1)
		return nil
	},
}

func flipSectorBits(buffer []byte, mask byte) {
	for offset := 20; offset < len(buffer); offset += 512 {
		buffer[offset] ^= mask
	}
}

// faultyFilesystem applies fault, unless it is nil, to every read.
type faultyFilesystem struct {
	*vfs.Memory
	fault readFault
}

func (f *faultyFilesystem) OpenFile(path string) (vfs.File, error) {
	file, err := f.Memory.OpenFile(path)
	return faultyFile{file, f}, err
}

type faultyFile struct {
	vfs.File
	filesystem *faultyFilesystem
}

func (f faultyFile) ReadRange(buffer []byte, offset int64) error {
	if err := f.File.ReadRange(buffer, offset); err != nil || f.filesystem.fault == nil {
		return err
	}
	return f.filesystem.fault(buffer)
}

// failReadsAt makes every read that includes address fail with EIO.
func failReadsAt(s *Store, filesystem *vfs.Memory, address segment.Location) {
	path, offset := s.pool.GetFile(address.GetSegmentNumber()).GetPath(), int64(address.GetOffset())
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		isIncluded := o.Path == path && o.Offset <= offset && offset < o.Offset+int64(o.Length)
		if o.Kind == vfs.OperationRead && isIncluded {
			return syscall.EIO
		}
		return nil
	})
}

// Each read of a recovery, of client reads, of garbage collection and of a scrub is faulty in turn.
func TestOneFaultyReadHasNoEffect(t *testing.T) {
	original := vfs.NewMemory()
	s, first := createSparseSegments(t, original)
	s = reopenStore(t, s)
	records := []*Record{first}
	for block := range uint64(3) { // The log continues in a second segment.
		records = append(records, foldRecord(s, KindWrite, 5000+30*block, 30))
		commitStore(t, s)
	}
	runScenario := func(t *testing.T, fault readFault, faultIndex int) (readCount int) {
		filesystem := &faultyFilesystem{original.CloneAfterCrash(0, 0), func(buffer []byte) error {
			readCount++
			if readCount-1 != faultIndex {
				return nil
			}
			return fault(buffer)
		}}
		s := openStore(t, makeTestOptions(filesystem))
		if s.HasLostData() {
			t.Fatal("the store reports lost data")
		}
		for _, record := range records {
			requireBlocks(t, s, record.Offset/BlockSizeBytes, record.Data)
		}
		collectSegment(t, s, findBlockLocation(t, s, 3))
		if corruptions, err := scrubStore(s); err != nil || len(corruptions) > 0 {
			t.Fatalf("scrub returned corruptionCount=%d and error %v", len(corruptions), err)
		}
		return readCount
	}
	for faultIndex := range runScenario(t, nil, -1) {
		for name, fault := range readFaults {
			t.Run(fmt.Sprintf("%s/%d", name, faultIndex), func(t *testing.T) {
				runScenario(t, fault, faultIndex)
			})
		}
	}
}

// From each read on, the disk fails every read, or returns other bytes each time.
func TestFailingDiskIsNotCorruption(t *testing.T) {
	original := vfs.NewMemory()
	s, first := createSparseSegments(t, original)
	s = reopenStore(t, s)
	last := foldRecord(s, KindWrite, 5000, 1)
	commitStore(t, s)
	for _, isEIO := range []bool{true, false} {
		for goodCount, readCount := 0, 1; readCount >= goodCount; goodCount++ {
			readCount = 0
			filesystem := &faultyFilesystem{original.Clone(), func(buffer []byte) error {
				readCount++
				if readCount > goodCount && isEIO {
					return syscall.EIO
				} else if readCount > goodCount {
					flipSectorBits(buffer, byte(1+readCount%255))
				}
				return nil
			}}
			s, err := OpenStore(makeTestOptions(filesystem))
			if err == nil {
				_, err = s.ReadBlocks(1, 1, 3, 1, maxSequence)
			}
			if errors.Is(err, ErrCorrupt) {
				t.Fatalf("isEIO=%t goodCount=%d: %v", isEIO, goodCount, err)
			}
			s = openStore(t, makeTestOptions(filesystem.Clone()))
			requireBlocks(t, s, 3, first.Data)
			requireBlocks(t, s, 5000, last.Data)
		}
	}
}

func TestCollectionKeepsAnUnreadableBlock(t *testing.T) {
	filesystem := vfs.NewMemory()
	s, record := createSparseSegments(t, filesystem)
	address := findBlockLocation(t, s, 3)
	victim := s.pool.GetSegment(address.GetSegmentNumber())
	failReadsAt(s, filesystem, address)
	expected := CorruptionError{1, 1, 3, record.Sequence, findIndexedBlock(t, s, 3).Checksum}
	requireCorruption(t, s, expected)
	foldRecord(s, KindZero, 4, 1000)
	pollUntilIdle(t, s)
	isInProgress := slices.Contains([]*segment.Segment{s.collection.victim, s.copying.victim, s.applied.victim}, victim)
	if isRetained := slices.Contains(s.copying.unreadableSegments, victim); isInProgress || !isRetained {
		t.Fatalf("segment %d was not collected: isInProgress=%t isRetained=%t", victim.Number, isInProgress, isRetained)
	}
	requireCorruption(t, s, expected)

	filesystem.SetFaultInjector(nil)
	requireBlocks(t, s, 3, record.Data)

	failReadsAt(s, filesystem, address)
	s.RepairBlock(1, record.AppendVersions(nil)[0])
	requireBlocks(t, s, 3, record.Data)
	pollUntilIdle(t, s)
	if !victim.IsReleased.Load() {
		t.Fatalf("segment %d was not released after the repair", victim.Number)
	}
	requireBlocks(t, openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0))), 3, record.Data)
}

func TestAccountingErrorPanicsAndLeavesTheFilesIntact(t *testing.T) {
	filesystem := vfs.NewMemory()
	s, record := createSparseSegments(t, filesystem)
	address := findBlockLocation(t, s, 3)
	defer func() {
		cause, failure := recover(), s.getFailure()
		if cause == nil || failure == nil || errors.Is(failure, ErrCorrupt) {
			t.Fatalf("panic=%v failure=%v, expected a panic and no ErrCorrupt", cause, failure)
		}
		requireBlocks(t, openStore(t, makeTestOptions(filesystem.Clone())), 3, record.Data)
	}()
	s.addLiveBytes(address, -1<<40)
}

func TestIndexReadErrorFailsTheStoreAndCanBeRepeated(t *testing.T) {
	for name, fault := range readFaults {
		filesystem := &faultyFilesystem{Memory: vfs.NewMemory()}
		s, _ := createSparseSegments(t, filesystem.Memory)
		requireNoError(t, s.Close())
		s = openStore(t, makeTestOptions(filesystem))
		filesystem.fault = fault
		_, err := s.ReadBlocks(1, 1, 3, 1, maxSequence)
		cause, isReadError := errors.AsType[*ReadError](err)
		if !isReadError || !errors.Is(err, ErrFailed) {
			t.Fatalf("%s: read returned %v, expected a ReadError with ErrFailed", name, err)
		}
		for laterName, laterFault := range readFaults {
			filesystem.fault = laterFault
			expected := name != "EIO" && laterName != "EIO"
			if err := cause.RepeatRead(filesystem); err == nil || errors.Is(err, ErrCorrupt) != expected {
				t.Errorf("%s, then %s: error is %v, expected isCorrupt=%t", name, laterName, err, expected)
			}
		}
		filesystem.fault = nil
		requireNoError(t, cause.RepeatRead(filesystem))
	}
}

func TestManyUnreadableSegmentsFailTheStoreWithoutLoss(t *testing.T) {
	filesystem := vfs.NewMemory()
	s, _ := createSparseSegments(t, filesystem)
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind == vfs.OperationRead { // The index is cached, so only data is read.
			return syscall.EIO
		}
		return nil
	})
	foldRecord(s, KindZero, 4, 1000)
	commitStore(t, s)
	for range 3 * idleWindowPollCount {
		_ = runMaintenanceSteps(s) // The first error is permanent.
	}
	if err := s.getFailure(); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the store's failure is %v, expected ErrUnreadable", err)
	}
	corruptions, err := scrubStore(openStore(t, makeTestOptions(filesystem.Clone())))
	if err != nil || len(corruptions) > 0 {
		t.Fatalf("scrub returned corruptionCount=%d and error %v", len(corruptions), err)
	}
}
