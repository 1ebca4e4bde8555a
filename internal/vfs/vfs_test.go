package vfs

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func makePage(value byte) []byte {
	buffer := AllocateBuffer(AlignmentBytes)
	copy(buffer, bytes.Repeat([]byte{value}, len(buffer)))
	return buffer
}

func openFile(t *testing.T, filesystem Filesystem, path string) File {
	t.Helper()
	file, err := filesystem.OpenFile(path)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	return file
}

func readPage(t *testing.T, filesystem Filesystem, path string) []byte {
	t.Helper()
	page := makePage(0xff)
	requireNoError(t, openFile(t, filesystem, path).ReadRange(page, 0))
	return page
}

func TestFilesystemContract(t *testing.T) {
	for name, filesystem := range map[string]Filesystem{"os": NewOS(), "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir() + "/parent/child"
			lock, err := filesystem.LockDirectory(directory)
			requireNoError(t, err)
			if _, err := filesystem.LockDirectory(directory); !errors.Is(err, ErrLocked) {
				t.Fatalf("second lock returned %v, expected ErrLocked", err)
			}
			file := openFile(t, filesystem, directory+"/b")
			openFile(t, filesystem, directory+"/a")
			openFile(t, filesystem, directory+"/c")
			requireNoError(t, file.AllocateSpace(3*AlignmentBytes, true), file.WriteRange(AlignmentBytes, makePage(7)), file.SyncData(),
				filesystem.RemoveFile(directory+"/c"), filesystem.SyncDirectory(directory), lock.Close())
			startAndWait := func(requests []Request) { AwaitReads(filesystem, requests) }
			closed, err := filesystem.OpenFile(directory + "/a")
			requireNoError(t, err, closed.Close())
			for _, readBatch := range []func([]Request){filesystem.ReadBatch, startAndWait} {
				requests := make([]Request, 3*maxInFlightCount) // Most are beyond the end of the file.
				for index := range requests {
					requests[index] = Request{Source: openedFile{file}, Buffer: makePage(0xff), Offset: int64(index) * AlignmentBytes}
				}
				readBatch(requests)
				for index, request := range requests {
					if expected := makePage(map[int]byte{1: 7}[index]); request.Err != nil || !bytes.Equal(request.Buffer, expected) {
						t.Fatalf("page %d starts with %d, %v, expected %d", index, request.Buffer[0], request.Err, expected[0])
					}
				}
				requests[0].Source, requests[2].Source = openedFile{closed}, openedFile{}
				if readBatch(requests[:3]); name == "os" && requests[0].Err == nil || requests[1].Err != nil || requests[2].Err == nil {
					t.Fatalf("a closed, an open and a missing file gave %v, %v and %v", requests[0].Err, requests[1].Err, requests[2].Err)
				}
			}
			if names, err := filesystem.ListDirectory(directory); err != nil || !slices.Equal(names, []string{"a", "b"}) {
				t.Fatalf("names are %v, %v", names, err)
			}
			if first, second := filesystem.GenerateNonce(), filesystem.GenerateNonce(); first == second {
				t.Fatalf("nonce %d is repeated", first)
			}
			lock, err = filesystem.LockDirectory(directory)
			requireNoError(t, err, lock.Close())
		})
	}
}

func TestCrashDropsKeepsOrTearsUnsyncedChanges(t *testing.T) {
	memory := NewMemory()
	file := openFile(t, memory, "/d/synced")
	requireNoError(t, file.WriteRange(0, makePage(1)), file.SyncData(), memory.SyncDirectory("/d"), file.WriteRange(0, makePage(2)))
	requireNoError(t, openFile(t, memory, "/d/unsynced").SyncData())
	killed := memory.Clone()
	if names, _ := killed.CloneAfterCrash(0, 0).ListDirectory("/d"); !slices.Equal(names, []string{"synced"}) {
		t.Fatalf("names are %v after dropping every unsynced change", names)
	}
	newByteCounts := map[int]bool{}
	for seed := range uint64(100) {
		page := readPage(t, killed.CloneAfterCrash(seed, 50), "/d/synced")
		if !bytes.Equal(page, readPage(t, memory.CloneAfterCrash(seed, 50), "/d/synced")) || bytes.Contains(page, []byte{0}) {
			t.Fatalf("seed=%d: the crash is not reproducible, or lost synced data", seed)
		}
		newByteCounts[bytes.Count(page, []byte{2})] = true
	}
	if !newByteCounts[0] || !newByteCounts[AlignmentBytes] || !newByteCounts[AlignmentBytes-sectorBytes] {
		t.Fatalf("counts of new bytes are %v, expected dropped, kept and torn writes", newByteCounts)
	}
}

func TestInjectedFaults(t *testing.T) {
	memory := NewMemory()
	file := openFile(t, memory, "/d/file")
	requireNoError(t, file.WriteRange(0, makePage(0)))
	clone, failedIndex := memory.Clone(), memory.GetOperationCount()
	memory.SetFaultInjector(func(operation Operation) error {
		return map[uint64]error{failedIndex: syscall.ENOSPC}[operation.Index]
	})
	if err := file.WriteRange(0, makePage(9)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("write returned %v, expected ENOSPC", err)
	}
	if err := file.WriteRange(512, makePage(9)); !errors.Is(err, fs.ErrInvalid) {
		t.Fatalf("unaligned write returned %v, expected ErrInvalid", err)
	}
	requireNoError(t, memory.FlipBit("/d/file", 5, 2))
	if flipped, cloned := readPage(t, memory, "/d/file"), readPage(t, clone, "/d/file"); flipped[5] != 4 || flipped[0] != 0 || cloned[5] != 0 {
		t.Fatalf("file starts with %v and its clone with %v", flipped[:6], cloned[:6])
	}
}

type openedFile struct{ file File }

func (openedFile) ReleaseFile() {}

func (f openedFile) AcquireFile() (File, error) {
	if f.file == nil {
		return nil, fs.ErrNotExist
	}
	return f.file, nil
}
