package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

// conversionFileName is the incomplete copy of the file that ConvertStore is rewriting.
const conversionFileName = "conversion"

// ConvertStore turns copy-on-write off for each file of the stopped node's store in directoryPath,
// and returns how many files it has rewritten. The store stays valid if it is interrupted.
func ConvertStore(ctx context.Context, directoryPath string) (fileCount int, _ error) {
	filesystem, storePath := vfs.NewOS(), (&dataDirectory{path: directoryPath}).getStorePath()
	superblockPath := store.GetSuperblockPath(storePath)
	if err := filesystem.CheckExistence(superblockPath); err != nil {
		return 0, fmt.Errorf("find the store on this host: %w", err)
	}
	directory, err := lockDataDirectory(directoryPath)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	if err := filesystem.DisableCopyOnWrite(storePath); err != nil {
		return 0, err
	}
	names, err := filesystem.ListDirectory(storePath)
	if err != nil {
		return 0, err
	}
	marker, superblockName := directory.getRunMarker(), filepath.Base(superblockPath)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == superblockName || name == conversionFileName || name == filepath.Base(string(marker))
	})
	// The superblock is last, so that warnOfCopyOnWrite needs to check no other file.
	for _, name := range append(names, superblockName) {
		path := filepath.Join(storePath, name)
		isCopied, err := vfs.IsCopiedOnWrite(path)
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return fileCount, err
		}
		if !isCopied {
			continue
		}
		if name == superblockName {
			if err := marker.removeUnlessCopied(); err != nil {
				return fileCount, err
			}
		}
		if err := filesystem.RewriteFile(path, filepath.Join(storePath, conversionFileName)); err != nil {
			return fileCount, err
		}
		fileCount++
	}
	return fileCount, nil
}

// removeUnlessCopied removes the marker that a crash has left, since it names the superblock's inode.
// The marker of a copy stays, so that the next start still detects the copy.
func (m runMarker) removeUnlessCopied() error {
	if isCopy, err := m.detectCopy(); isCopy || err != nil {
		return err
	}
	if err := os.Remove(string(m)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.NewOS().SyncDirectory(filepath.Dir(string(m)))
}

// warnOfCopyOnWrite logs that an existing store needs ConvertStore.
func (p *process) warnOfCopyOnWrite() {
	// An error means that the store is new, or that opening it will fail.
	if isCopied, _ := vfs.IsCopiedOnWrite(store.GetSuperblockPath(p.directory.getStorePath())); isCopied {
		p.Logger.Warn("the filesystem copies the store's overwrites, which can fill it; stop the node, and run " +
			"`epochvol node convert " + p.Name + "` on its host")
	}
}
