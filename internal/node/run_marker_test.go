package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestRunMarkerExposesOnlyCopiesOfOpenStores(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run-marker")
	marker := runMarker(path)
	requireSuccess(t, os.WriteFile(marker.getSuperblockPath(), []byte("later"), 0o600))
	expectCopy := func(description string, expected bool) {
		t.Helper()
		if actual, err := marker.detectCopy(); actual != expected || err != nil {
			t.Errorf("%s: detectCopy returned %t, %v, expected %t", description, actual, err, expected)
		}
	}
	markRunning := func() *runningMarker {
		opened, err := marker.markRunning()
		requireSuccess(t, err)
		return opened
	}
	expectCopy("no marker", false)
	opened := markRunning()
	expectCopy("after a crash", false)
	running := readMarkerWithGeneration(t, path)
	requireSuccess(t, opened.markStopped(func() error { return nil }))
	expectCopy("after a stop", false)
	requireSuccess(t, os.WriteFile(path, running, 0o600))
	expectCopy("restored in place after a stop", true)

	markRunning()
	expectCopy("after a crash of the restored store", false)
	running = readMarkerWithGeneration(t, path)
	requireSuccess(t, os.Chmod(path, 0o640))
	expectCopy("after a change of mode", false)
	requireSuccess(t, os.WriteFile(path, running, 0o600))
	expectCopy("restored in place after a crash", true)
	requireSuccess(t, os.WriteFile(path, []byte(strings.Split(string(running), reservedLine)[0]), 0o600))
	expectCopy("after a crash of a release that reserves nothing", false)
	requireSuccess(t, os.Remove(path))
	requireSuccess(t, os.WriteFile(path, running, 0o600)) // ext4 and XFS reuse the inode number.
	expectCopy("removed and restored", true)

	markRunning()
	superblockPath := marker.getSuperblockPath()
	requireSuccess(t, os.Chmod(superblockPath, 0o640))
	expectCopy("after a change of the superblock's mode", false)
	requireSuccess(t, os.WriteFile(superblockPath, []byte("older"), 0o600))
	expectCopy("only the changed files restored in place", true)
	markRunning()
	requireSuccess(t, os.WriteFile(superblockPath+".copy", []byte("older"), 0o600))
	requireSuccess(t, os.Rename(superblockPath+".copy", superblockPath))
	expectCopy("only the changed files replaced", true)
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

func readMarkerWithGeneration(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if requireSuccess(t, err); strings.HasSuffix(string(content), " 0 0\n") {
		t.Skip("the filesystem has no inode generations")
	}
	return content
}

func TestCopyThatReplacesARunningStoreLosesItsStoreID(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		cluster := createCluster(t)
		node := cluster.Nodes[0]
		stopNode := cluster.startNode(node)
		record := cluster.registerNode(node, 7)
		cluster.sendAssignment(&wire.Assignment{QuorumId: 1, Revision: 1, Nodes: []*wire.NodeRecord{record}}, node)
		expectedID := record.StoreId
		if directory := node.DataDirectory; isReplaced {
			readMarkerWithGeneration(t, filepath.Join(directory, "store", "run-marker"))
			requireSuccess(t, os.CopyFS(directory+".copy", os.DirFS(directory)))
			requireSuccess(t, os.Rename(directory, directory+".original"))
			requireSuccess(t, os.Rename(directory+".copy", directory))
			waitUntil(t, func() error {
				return cluster.checkResponse(nodeIdentity, node, "/readyz", http.StatusServiceUnavailable, "files_missing")
			})
			expectedID = 0
		}
		stopNode()
		cluster.startNode(node)
		status, err := cluster.synchronizeNode(controllerIdentity, node, &wire.SynchronizeRequest{})
		if requireSuccess(t, err); status.Found.StoreId != expectedID {
			t.Errorf("isReplaced=%t: the node found storeID=%d, expected %d", isReplaced, status.Found.StoreId, expectedID)
		}
	}
}
