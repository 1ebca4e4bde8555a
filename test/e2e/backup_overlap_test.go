package e2e_test

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/backup"
	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

// layerHookStore calls beforeLayerRead whenever a layer is opened.
type layerHookStore struct {
	objectstore.Store
	beforeLayerRead func()
}

func (s layerHookStore) OpenObject(ctx context.Context, object objectstore.Object) (io.ReadCloser, error) {
	if strings.HasPrefix(object.Name, "layers/") {
		s.beforeLayerRead()
	}
	return s.Store.OpenObject(ctx, object)
}

// A second restore completes the volume while the first is paused, and a client writes to it. The
// first must neither overwrite that data nor advise the deletion of the volume.
func TestSupersededRestoreDoesNotAdviseDeletingTheServedVolume(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms")
	c.createVolume("db", "1MiB", "east")
	model, target := make([]byte, 1<<20), createDirectoryTarget(t)
	c.writeRandomBytes("db", model, 0, 64<<10)
	id := c.createBackup(target, "db").ID

	store, err := objectstore.OpenStore(target.url, objectstore.Options{})
	requireSuccess(t, err)
	paused, result := make(chan struct{}), make(chan error, 1)
	pauseContext, resumeRestore := context.WithCancel(t.Context())
	defer resumeRestore()
	pausedTarget, err := backup.OpenTarget(layerHookStore{store, func() {
		close(paused) // The backup has one layer.
		<-pauseContext.Done()
	}}, "")
	requireSuccess(t, err)
	cluster := c.openClient()
	go func() {
		_, err := pausedTarget.RestoreBackup(t.Context(), cluster, id, backup.RestoreOptions{Region: "west", Name: "copy"})
		result <- err
	}()
	select {
	case <-paused:
	case err := <-result:
		t.Fatalf("the restore has ended before it read a layer (error: %v)", err)
	}
	c.runCommand(target.buildArguments("restore", id, "--region", "west", "--as", "copy")...)
	c.writeRandomBytes("copy", model, 0, 128<<10)
	resumeRestore()
	if err := <-result; err == nil || strings.Contains(err.Error(), "volume delete") {
		t.Errorf("the error is %q, expected one that does not advise a deletion", err)
	}
	c.expectVolumeContent("copy", model)
}
