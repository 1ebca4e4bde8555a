package vfs

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	zeroChunkBytes = 256 << 10
	// maxParallelSyncCount bounds the threads that SyncFiles blocks.
	maxParallelSyncCount = 16
)

// OS is the kernel's filesystem.
type OS struct{}

// NewOS returns the kernel's filesystem.
func NewOS() *OS { return &OS{} }

// LockDirectory implements Filesystem with flock(2), which the kernel releases when the process ends.
func (o *OS) LockDirectory(directory string) (io.Closer, error) {
	if err := o.createDirectory(filepath.Clean(directory)); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return file, nil
}

// createDirectory is os.MkdirAll with a sync of each parent that gains an entry.
func (o *OS) createDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := o.createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

// ListDirectory implements Filesystem.
func (*OS) ListDirectory(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements Filesystem.
func (*OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// OpenFile implements Filesystem. It uses the page cache only if the filesystem refuses O_DIRECT.
// It waits until any File of path that has started a durable write is closed.
func (*OS) OpenFile(path string) (File, error) {
	// RWF_NOWAIT does not cover the update of the access time, which can wait for the filesystem's journal.
	flags := os.O_RDWR | os.O_CREATE | unix.O_NOATIME
	file, err := os.OpenFile(path, flags|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EPERM) { // Only the file's owner may pass O_NOATIME.
		flags &^= unix.O_NOATIME
		file, err = os.OpenFile(path, flags|unix.O_DIRECT, 0o600)
	}
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, flags, 0o600)
	}
	if err != nil {
		return nil, err
	}
	opened := &osFile{File: file, descriptor: int(file.Fd()), isInMemory: isOnTmpfs(file)}
	opened.awaitEarlierWriter()
	// A failed writeback leaves clean pages that the disk lacks, and a restart would take them for durable.
	// Some filesystems use the page cache although they accept O_DIRECT.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe.
	return opened, nil
}

func isOnTmpfs(file *os.File) bool {
	var filesystem unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &filesystem) == nil && filesystem.Type == unix.TMPFS_MAGIC
}

// CheckExistence implements Filesystem.
func (*OS) CheckExistence(path string) error {
	_, err := os.Stat(path)
	return err
}

// RemoveFile implements Filesystem.
func (*OS) RemoveFile(path string) error { return os.Remove(path) }

// SyncFiles implements Filesystem. The kernel merges concurrent requests to flush the disk's cache.
func (*OS) SyncFiles(files []File) error {
	errs := make([]error, len(files))
	for start := 0; start < len(files); start += maxParallelSyncCount {
		var syncs sync.WaitGroup
		for index := start; index < min(start+maxParallelSyncCount, len(files)); index++ {
			syncs.Go(func() { errs[index] = files[index].SyncData() })
		}
		syncs.Wait()
	}
	return errors.Join(errs...)
}

// GenerateNonce implements Filesystem.
func (*OS) GenerateNonce() uint64 {
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // It never returns an error.
	return binary.LittleEndian.Uint64(nonce[:])
}

type osFile struct {
	*os.File
	descriptor          int
	isLockedExclusively atomic.Bool
	// isInMemory means that a read waits for no disk. tmpfs nevertheless refuses RWF_NOWAIT.
	isInMemory bool
}

func (f *osFile) Close() error {
	f.descriptor = -1
	return f.File.Close()
}

func (f *osFile) ReadRange(buffer []byte, offset int64) error {
	readBytes, err := f.ReadAt(buffer, offset)
	countRead(readBytes)
	if errors.Is(err, io.EOF) {
		clear(buffer[readBytes:])
		return nil
	}
	return err
}

func (f *osFile) WriteRange(offset int64, buffers ...[]byte) error {
	return f.callWithDescriptor("write", func(descriptor int) error { return writeVector(descriptor, offset, buffers) })
}

func (f *osFile) AllocateSpace(sizeBytes int64, writesZeros bool) error {
	err := f.callWithDescriptor("fallocate", func(descriptor int) error {
		// A full XFS refuses even a range that is already allocated. Stat_t.Blocks counts units of 512 bytes.
		var status unix.Stat_t
		if err := unix.Fstat(descriptor, &status); err != nil || min(status.Size, status.Blocks*512) >= sizeBytes {
			return err
		}
		return unix.Fallocate(descriptor, 0, 0, sizeBytes)
	})
	if err != nil || !writesZeros {
		return err
	}
	zeros := AllocateBuffer(zeroChunkBytes)
	for offset := int64(0); offset < sizeBytes; offset += zeroChunkBytes {
		if err := f.WriteRange(offset, zeros[:min(zeroChunkBytes, sizeBytes-offset)]); err != nil {
			return err
		}
	}
	return f.SyncData()
}

func (f *osFile) SyncData() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

// callWithDescriptor keeps the descriptor open during call, and repeats call after EINTR.
func (f *osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = unix.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err == nil {
		err = callErr
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}
