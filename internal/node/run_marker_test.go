package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRunMarkerExposesOnlyCopiesOfOpenStores(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run-marker")
	marker := runMarker(path)
	expectCopy := func(description string, expected bool) {
		t.Helper()
		if actual, err := marker.detectCopy(); actual != expected || err != nil {
			t.Errorf("%s: detectCopy returned %t, %v, expected %t", description, actual, err, expected)
		}
	}
	expectCopy("no marker", false)
	requireSuccess(t, marker.markRunning())
	expectCopy("after a crash", false)
	running, err := os.ReadFile(path)
	if requireSuccess(t, err); strings.HasSuffix(string(running), " 0 0\n") {
		t.Skip("the filesystem has no inode generations")
	}
	requireSuccess(t, marker.markStopped())
	expectCopy("after a stop", false)
	requireSuccess(t, os.WriteFile(path, running, 0o600))
	expectCopy("restored in place after a stop", true)

	requireSuccess(t, marker.markRunning())
	expectCopy("after a crash of the restored store", false)
	running, err = os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(path))
	requireSuccess(t, os.WriteFile(path, running, 0o600)) // ext4 and XFS reuse the inode number.
	expectCopy("removed and restored", true)
}

func TestRunningMarkerIsConstantOnlyIfTheIoctlIsUnsupported(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	defer writer.Close()
	if content, err := formatRunningMarker(reader); content != "running 0 0\n" || err != nil {
		t.Errorf("the marker of a pipe is %q (err=%v), expected the constant", content, err)
	}

	// Every ioctl fails with EBADF on an O_PATH descriptor, while fstat succeeds.
	file, err := os.OpenFile(t.TempDir(), unix.O_PATH, 0)
	requireSuccess(t, err)
	defer file.Close()
	if content, err := formatRunningMarker(file); !errors.Is(err, unix.EBADF) {
		t.Errorf("the marker is %q (err=%v), expected %v", content, err, unix.EBADF)
	}
}
