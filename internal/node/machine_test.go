package node

import (
	"context"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
)

// A renamed directory has vanished like an unmounted one.
func TestNodeWithoutFilesAcknowledgesAndConfirmsNothing(t *testing.T) {
	for index, role := range []string{"owner", "standby"} {
		t.Run(role, func(t *testing.T) {
			cluster := createCluster(t)
			uri, node := cluster.startVolume(), cluster.Nodes[index]
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			tlsConfig := cluster.createNetwork(tenantIdentity).GetNBDClientTLSConfig("east-1")
			client, err := nbd.DialExport(ctx, uri, nbd.DialOptions{TLSConfig: tlsConfig})
			requireSuccess(t, err)
			defer client.Close()
			writeDurably := func() error {
				if err := client.WriteData(ctx, make([]byte, 4096), 0); err != nil {
					return err
				}
				return client.FlushWrites(ctx)
			}
			requireSuccess(t, writeDurably())

			movedPath := node.DataDirectory + ".moved"
			requireSuccess(t, os.Rename(node.DataDirectory, movedPath))
			// As under a mount point, the store can still create files.
			requireSuccess(t, os.MkdirAll(node.DataDirectory+"/store", 0o700))
			results := make(chan error, 1)
			go func() { results <- writeDurably() }()
			select {
			case err := <-results:
				t.Fatalf("a synchronous flush ended without the %s's files: err=%v", role, err)
			case <-time.After(time.Second):
			}
			waitUntil(t, func() error {
				return cluster.checkResponse(nodeIdentity, node, "/readyz", http.StatusServiceUnavailable, "files_missing")
			})
		})
	}
}

// recordingFile records the operations of a probe.
type recordingFile struct {
	vfs.File
	operations []string
}

func (f *recordingFile) recordOperation(name string) error {
	f.operations = append(f.operations, name)
	return nil
}

func (f *recordingFile) ReadRange([]byte, int64) error     { return f.recordOperation("read") }
func (f *recordingFile) WriteRange(int64, ...[]byte) error { return f.recordOperation("write") }
func (f *recordingFile) SyncData() error                   { return f.recordOperation("sync") }

// Clients that wait for slow reads stop writing, after which commits and writes are fast.
func TestDiskProbeWritesAndReads(t *testing.T) {
	file := &recordingFile{}
	(&machine{probeFile: file}).ProbeDisk()
	if expected := []string{"write", "sync", "read"}; !slices.Equal(file.operations, expected) {
		t.Errorf("the probe performed %v, expected %v", file.operations, expected)
	}
}
