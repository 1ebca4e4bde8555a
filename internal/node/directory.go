package node

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/epochvol/epochvol/internal/vfs"
)

// dataDirectory is a node's locked data directory. It holds the store, and the saved stores.
// The lock is separate from the store's own, because it must also be held while the store is replaced.
type dataDirectory struct {
	io.Closer
	path string
}

func lockDataDirectory(path string) (*dataDirectory, error) {
	lock, err := vfs.NewOS().LockDirectory(path)
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("data directory %s is in use by another process", path)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	return &dataDirectory{Closer: lock, path: path}, nil
}

func (d *dataDirectory) getStorePath() string { return filepath.Join(d.path, "store") }
