package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

// A saved store is a corrupt one that was replaced: store.corrupt, store.corrupt.2 and so on.
// It can hold the only copy of a write, so only an operator deletes it.
const savedStorePrefix = "store.corrupt"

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
	if p.savedStoreCount > 0 {
		p.Logger.Warn("saved stores occupy the disk; delete them or move them to another disk once every "+
			"volume is protected, and restart the node", "saved_stores", savedNames)
	}
	p.warnOfCopyOnWrite()
	return store.OpenStore(options)
}
