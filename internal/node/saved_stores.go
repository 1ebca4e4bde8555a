package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// A saved store is a corrupt one that was replaced: store.corrupt, store.corrupt.2 and so on.
	// It can hold the only copy of a write, so only an operator deletes it.
	savedStorePrefix = "store.corrupt"
	// offeredSpacePercent leaves the rest of the available space to the filesystem's metadata.
	offeredSpacePercent = 98
)

func (d *dataDirectory) listSavedStores() (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), savedStorePrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// saveStore renames the store, and returns its new path.
func (d *dataDirectory) saveStore() (string, error) {
	usedNames, err := d.listSavedStores()
	name := savedStorePrefix
	for number := 2; slices.Contains(usedNames, name); number++ {
		name = fmt.Sprintf("%s.%d", savedStorePrefix, number)
	}
	path := filepath.Join(d.path, name)
	if err == nil {
		err = os.Rename(d.getStorePath(), path)
	}
	if err == nil {
		err = vfs.NewOS().SyncDirectory(d.path)
	}
	if err != nil {
		return "", fmt.Errorf("move the corrupt store aside: %w", err)
	}
	return path, nil
}

// measureAvailableBytes returns the free space of the filesystem plus what the store occupies.
func (d *dataDirectory) measureAvailableBytes() (uint64, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(d.path, &filesystem); err != nil {
		return 0, err
	}
	availableBytes := filesystem.Bavail * uint64(filesystem.Frsize)
	entries, err := os.ReadDir(d.getStorePath())
	if err != nil && !os.IsNotExist(err) {
		return 0, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, err
		}
		availableBytes += uint64(info.Size())
	}
	return availableBytes, nil
}

// openStore limits the store to the space that the saved stores leave. The node reports that
// capacity, so the cluster places on it only what fits.
func (p *process) openStore() (*store.Store, error) {
	options := store.Options{
		Filesystem: vfs.NewThrottled(p.slowdown), Directory: p.directory.getStorePath(),
		CapacityBytes:      uint64(p.settings.Capacity),
		IndexMemoryBytes:   p.IndexMemoryBytes,
		MaxTailCacheBytes:  p.scaleToMemoryLimit(store.DefaultMaxTailCacheBytes),
		MaxDescriptorCount: int(getDescriptorShares().segmentCount),
		CheckMetadata: func(value []byte) error {
			_, err := replication.DecodeNodeMetadata(value, p.Cluster.ClusterID, p.Name)
			return err
		},
	}
	savedNames, err := p.directory.listSavedStores()
	if err != nil {
		return nil, err
	}
	p.savedStoreCount = len(savedNames)
	if p.savedStoreCount == 0 {
		return store.OpenStore(options)
	}
	availableBytes, err := p.directory.measureAvailableBytes()
	if err != nil {
		return nil, fmt.Errorf("measure the free space of %s: %w", p.directory.path, err)
	}
	options.AvailableBytes = max(availableBytes/100*offeredSpacePercent, 1)
	p.Logger.Warn("saved stores occupy the disk; delete them or move them to another disk once every "+
		"volume is protected, and restart the node", "saved_stores", savedNames,
		"capacity_bytes", options.CapacityBytes, "available_bytes", options.AvailableBytes)
	opened, err := store.OpenStore(options)
	if err != nil {
		return nil, fmt.Errorf("with availableBytes=%d beside the saved stores %v: %w",
			options.AvailableBytes, savedNames, err)
	}
	return opened, nil
}
