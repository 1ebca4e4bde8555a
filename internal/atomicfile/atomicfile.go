// Package atomicfile replaces small files so that a reader sees the old or the new content, never a mix.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteFile replaces the file at path. After a power loss it has the old or the new content,
// and the new content once WriteFile has returned nil. If root replaces a file, it keeps its owner.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, copyOwner(file, path), file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	// fsync(2) of a file does not cover its directory entry.
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync the directory of %s: %w", path, err)
	}
	return nil
}

// copyOwner gives file the owner of the file at path, so that the process which reads that one can still do so.
func copyOwner(file *os.File, path string) error {
	var status syscall.Stat_t
	err := syscall.Stat(path, &status)
	switch {
	case os.Geteuid() != 0 || errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return file.Chown(int(status.Uid), int(status.Gid))
}
