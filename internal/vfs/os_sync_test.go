package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only a power loss shows a missing sync of a real file. The kernel refuses to sync a FIFO, which shows that it was asked.
func TestSyncReachesKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	if err := unix.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	filesystem := NewOS()
	file, err := filesystem.OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := file.SyncData(); !errors.Is(err, unix.EINVAL) {
		t.Errorf("SyncData returned %v, expected EINVAL", err)
	}
	if err := filesystem.SyncDirectory(path); !errors.Is(err, unix.EINVAL) {
		t.Errorf("SyncDirectory returned %v, expected EINVAL", err)
	}
}

func isFirstPageCached(t *testing.T, file *os.File) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	var residency byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency))); errno != 0 {
		t.Fatal(errno)
	}
	return residency&1 != 0
}

// After a failed fdatasync, a clean page can hold data that the disk lacks.
func TestOpenDropsCleanPages(t *testing.T) {
	buffered, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	if err != nil {
		t.Fatal(err)
	}
	defer buffered.Close()
	var status unix.Statfs_t
	_, err = buffered.Write(make([]byte, os.Getpagesize()))
	if err = errors.Join(err, buffered.Sync(), unix.Fstatfs(int(buffered.Fd()), &status)); err != nil {
		t.Fatal(err)
	}
	if status.Type == unix.TMPFS_MAGIC || !isFirstPageCached(t, buffered) {
		t.Skip("the filesystem has no page cache in front of a disk")
	}
	file, err := NewOS().OpenFile(buffered.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if isFirstPageCached(t, buffered) {
		t.Error("the page is still cached after OpenFile")
	}
}

// An update of the access time can wait for the filesystem's journal, inside the reactor's io_submit.
func TestReadDoesNotUpdateAccessTime(t *testing.T) {
	path, filesystem := filepath.Join(t.TempDir(), "segment"), NewOS()
	file := openFile(t, filesystem, path)
	requireNoError(t, file.WriteRange(0, makePage(1)), os.Chtimes(path, time.Unix(1, 0), time.Time{}))
	requests := []Request{{Source: openedFile{file}, Buffer: makePage(0)}}
	AwaitReads(filesystem, requests)
	var status unix.Stat_t
	if requireNoError(t, requests[0].Err, unix.Stat(path, &status)); status.Atim.Sec != 1 {
		t.Errorf("the access time is %d, expected 1", status.Atim.Sec)
	}
}
