package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// writebackBytes is the step in which a file is written to the disk. Without steps, its final sync
// would stall the disk's other users.
const writebackBytes = 1 << 20

// directoryStore keeps each object in one file. An interrupted write leaves the file NAME.partial-N,
// which a listing includes.
type directoryStore struct{ root string }

func (s *directoryStore) GetLocation() string { return "file://" + s.root }

func (s *directoryStore) VisitObjects(ctx context.Context, directory string, visit func(Object)) error {
	if _, err := os.Stat(s.root); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("directory %s: %w", s.root, ErrNotFound)
	}
	// The final separator makes the walk follow a symbolic link.
	start := filepath.Join(s.root, directory) + "/"
	return filepath.WalkDir(start, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			info, err = os.Stat(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if info != nil {
			name := directory + path[len(start):]
			visit(Object{Name: name, SizeBytes: info.Size(), ModifyTime: info.ModTime()})
		}
		return context.Cause(ctx)
	})
}

func (s *directoryStore) OpenObject(_ context.Context, object Object) (io.ReadCloser, error) {
	file, err := os.Open(filepath.Join(s.root, object.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("object %s: %w", object.Name, ErrNotFound)
	}
	return file, err
}

func (s *directoryStore) PutObject(ctx context.Context, name string, data []byte) error {
	return s.UploadObject(ctx, name, bytes.NewReader(data))
}

func (s *directoryStore) UploadObject(_ context.Context, name string, content io.Reader) error {
	path := filepath.Join(s.root, name)
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := copyToFile(file, content); err != nil {
		return err
	}
	return PublishFile(file, path)
}

func copyToFile(file *os.File, content io.Reader) error {
	for offset := int64(0); ; offset += writebackBytes {
		byteCount, err := io.Copy(file, io.LimitReader(content, writebackBytes))
		if err != nil || byteCount < writebackBytes {
			return err
		}
		// This only starts the writeback. PublishFile reports its errors.
		_ = unix.SyncFileRange(int(file.Fd()), offset, writebackBytes, unix.SYNC_FILE_RANGE_WRITE)
	}
}

func (s *directoryStore) DeleteObject(_ context.Context, object Object) error {
	path := filepath.Join(s.root, object.Name)
	err := os.Remove(path)
	if err == nil {
		err = syncDirectory(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_ = os.Remove(filepath.Dir(path)) // This fails unless the directory is empty.
	return err
}

// PublishFile makes file durable, and renames it to path. It returns ErrExists instead of overwriting.
func PublishFile(file *os.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	err := unix.Renameat2(unix.AT_FDCWD, file.Name(), unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) { // NFS lacks the flag, and exFAT lacks hard links.
		if err = os.Link(file.Name(), path); err == nil {
			err = os.Remove(file.Name())
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s %w", path, ErrExists)
	} else if err != nil {
		return fmt.Errorf("rename %s to %s: %w", file.Name(), path, err)
	}
	return syncDirectory(filepath.Dir(path))
}

// createDirectory is os.MkdirAll whose result is durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
