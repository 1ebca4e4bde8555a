package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

// discardedImage reads as zeros.
type discardedImage struct{}

func (discardedImage) ReadAt(data []byte, _ int64) (int, error) {
	clear(data)
	return len(data), nil
}
func (discardedImage) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardedImage) orderWrites() error                        { return nil }

// VerifyBackup reads, decodes and checks every object of the backup id, as a restore would.
func (t *Target) VerifyBackup(ctx context.Context, id string) (*Summary, error) {
	b, err := t.openBackup(ctx, id)
	if err != nil {
		return nil, err
	}
	t.Progress.startPhase(sumLayerBytes(b.segments...))
	for index := range b.Volumes {
		if err := b.extractVolume(ctx, &b.Volumes[index], discardedImage{}); err != nil {
			return nil, err
		}
	}
	return &b.Summary, nil
}

// fileImage serializes its writes, which would otherwise spin on the kernel's lock of the file.
type fileImage struct {
	*os.File
	mutex sync.Mutex
}

func (f *fileImage) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.File.WriteAt(data, offset)
}

func (f *fileImage) orderWrites() error { return f.Sync() }

// ExportVolume writes one volume of the backup id as a sparse raw image. volumeName may be empty if
// the backup has one volume. The file gets the name path once it is complete, unless that exists.
// After an interruption, another call continues.
func (t *Target) ExportVolume(ctx context.Context, id, volumeName, path string) (*Volume, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s already exists, and an export overwrites no file", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	b, err := t.openBackup(ctx, id)
	if err != nil {
		return nil, err
	}
	names := b.ListVolumeNames()
	index := slices.Index(names, volumeName)
	if volumeName == "" && len(names) == 1 {
		index = 0
	} else if index < 0 {
		return nil, fmt.Errorf("pass --volume with one of the backup's volumes: %s", strings.Join(names, ", "))
	}
	volume := &b.Volumes[index]
	file, err := os.OpenFile(fmt.Sprintf("%s.partial-%s-%d", path, id, index), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	t.Progress.startPhase(sumLayerBytes(b.listSegments(volume)...))
	if err = file.Truncate(volume.SizeBytes); err == nil {
		err = b.extractVolume(ctx, volume, &fileImage{File: file})
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nRepeat the command to continue, or delete %s", err, file.Name())
	}
	return volume, objectstore.PublishFile(file, path)
}
