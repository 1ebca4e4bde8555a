package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func openNodeStore(node config.Node) (*store.Store, error) {
	directory := filepath.Join(node.DataDirectory, "store")
	return store.OpenStore(store.Options{
		Filesystem: vfs.NewOS(), Directory: directory, CapacityBytes: uint64(node.Capacity),
	})
}

func writeNodeMetadata(t *testing.T, node config.Node, metadata []byte) {
	t.Helper()
	s, err := openNodeStore(node)
	requireSuccess(t, err)
	s.SetMetadata(0, metadata)
	requireSuccess(t, s.Close())
}

func getSuperblockPath(node config.Node) string {
	return filepath.Join(node.DataDirectory, "store", "superblock")
}

func fillSuperblock(t *testing.T, node config.Node, value byte) {
	t.Helper()
	content := bytes.Repeat([]byte{value}, 2*store.BlockSizeBytes)
	requireSuccess(t, os.WriteFile(getSuperblockPath(node), content, 0o600))
}

// requireSavedStores checks the first byte of each saved store's superblock.
func requireSavedStores(t *testing.T, node config.Node, expected ...byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store.corrupt*", "superblock"))
	requireSuccess(t, err)
	var actual []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		actual = append(actual, content[0])
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the saved stores are %v, expected %v", actual, expected)
	}
}

func TestEveryCorruptStoreIsReplacedAndSaved(t *testing.T) {
	c := createCluster(t)
	node := c.Nodes[0]
	var expected []byte
	for _, number := range []byte{1, 2} {
		writeNodeMetadata(t, node, nil)
		fillSuperblock(t, node, number)
		stop := c.startNode(node)
		expected = append(expected, number)
		requireSavedStores(t, node, expected...)
		for _, line := range []string{
			"\nepochvol_store_replacements_total 1\n", fmt.Sprintf("\nepochvol_saved_stores %d\n", number),
		} {
			if err := c.checkResponse(administratorIdentity, node, "/metrics", http.StatusOK, line); err != nil {
				t.Error(err)
			}
		}
		c.registerNode(node, 1)
		stop()
	}
}

func TestUndecodableMetadataWithAValidChecksumIsNotCorruption(t *testing.T) {
	c := createCluster(t)
	writeNodeMetadata(t, c.Nodes[0], []byte{0xff})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	expectError(t, c.runNode(ctx, "east-1"), "decode node metadata")
	requireSavedStores(t, c.Nodes[0])
}

func TestReplacementStoreOffersOnlyTheFreeSpace(t *testing.T) {
	c := createCluster(t)
	var filesystem unix.Statfs_t
	requireSuccess(t, unix.Statfs(t.TempDir(), &filesystem))
	filesystemBytes := filesystem.Blocks * uint64(filesystem.Frsize)
	writeNodeMetadata(t, c.Nodes[0], nil)
	fillSuperblock(t, c.Nodes[0], 1)
	c.Nodes[0].Capacity = config.ByteSize(2 * filesystemBytes)
	for range 2 { // The limit also applies after a restart.
		stop := c.startNode(c.Nodes[0])
		status, err := c.synchronizeNode(controllerIdentity, c.Nodes[0], &wire.SynchronizeRequest{})
		requireSuccess(t, err)
		if usableBytes := status.GetCapacityBytes(); usableBytes == 0 || usableBytes > filesystemBytes {
			t.Fatalf("usableBytes=%d, expected from 1 to %d", usableBytes, filesystemBytes)
		}
		stop()
	}
}

func TestStoreIsKeptUnlessItsChecksumFailsAgain(t *testing.T) {
	c := createCluster(t)
	c.Timeouts.NodeTimeout = time.Millisecond
	node := c.Nodes[0]
	p := &process{
		Options:  Options{Cluster: c.Cluster, Logger: slog.New(slog.DiscardHandler)},
		settings: node, directory: &dataDirectory{path: node.DataDirectory},
	}
	writeNodeMetadata(t, node, nil)
	path := getSuperblockPath(node)
	intact, err := os.ReadFile(path)
	requireSuccess(t, err)
	fillSuperblock(t, node, 1)
	_, err = openNodeStore(node)
	cause, isReadError := errors.AsType[*store.ReadError](err)
	if !isReadError || !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("OpenStore returned %v, expected a ReadError with ErrCorrupt", err)
	}

	requireSuccess(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700))) // Every access now fails.
	expectError(t, p.resolveReadError(t.Context(), cause), "its store was kept")

	requireSuccess(t, errors.Join(os.Remove(path), os.WriteFile(path, intact, 0o600)))
	requireSuccess(t, p.resolveReadError(t.Context(), cause))
	// A second temporary failure within minFailureInterval ends the process.
	expectError(t, p.resolveReadError(t.Context(), cause), "its store was kept")
	requireSavedStores(t, node)
}
