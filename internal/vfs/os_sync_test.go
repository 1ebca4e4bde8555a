package vfs

import (
	"errors"
	"path/filepath"
	"testing"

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
