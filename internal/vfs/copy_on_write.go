package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The inode flags FS_COMPR_FL, FS_NOCOMP_FL and FS_NOCOW_FL of linux/fs.h.
const (
	flagCompression   = 0x4
	flagNoCompression = 0x400
	flagNoCopyOnWrite = 0x800000
)

const copyBufferBytes = 1 << 20

// zfsSuperMagic is the statfs(2) type of OpenZFS, which linux/magic.h omits.
const zfsSuperMagic = 0x2fc12fc1

// copyOnWriteFilesystems names, by statfs(2) type, the filesystems on which an overwrite of an
// allocated file takes new space.
var copyOnWriteFilesystems = map[uint32]string{
	unix.BTRFS_SUPER_MAGIC: "Btrfs", unix.BCACHEFS_SUPER_MAGIC: "bcachefs", zfsSuperMagic: "ZFS",
}

// ErrCopyOnWrite reports that the overwrites of new files in a directory would take new space.
var ErrCopyOnWrite = errors.New("copy-on-write cannot be turned off, so overwrites could fill the filesystem")

// DisableCopyOnWrite implements Filesystem.
func (*OS) DisableCopyOnWrite(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	// The flag is set on every filesystem, because overlayfs hides the type of the one below it.
	flagError := setNoCopyOnWriteFlag(int(file.Fd()))
	filesystemName, err := findCopyingFilesystem(file)
	if err != nil || filesystemName == "" {
		return err
	}
	if flagError == nil {
		flagError = errors.ErrUnsupported
	}
	return fmt.Errorf("%w: set FS_NOCOW_FL on %s: %w; use ext4 or XFS", ErrCopyOnWrite, filesystemName, flagError)
}

// DisableCopyOnWrite implements Filesystem. Memory overwrites in place.
func (*Memory) DisableCopyOnWrite(string) error { return nil }

func setNoCopyOnWriteFlag(descriptor int) error {
	flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
	if err != nil || flags&flagNoCopyOnWrite != 0 {
		return err
	}
	// Btrfs refuses FS_NOCOW_FL unless an earlier call has cleared both flags of compression.
	if cleared := flags &^ (flagCompression | flagNoCompression); cleared != flags {
		flags = cleared
		if err := unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags)); err != nil {
			return err
		}
	}
	return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|flagNoCopyOnWrite))
}

// findCopyingFilesystem returns the name of file's filesystem if that copies the overwrites of
// file, and otherwise an empty string.
func findCopyingFilesystem(file *os.File) (string, error) {
	var filesystem unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &filesystem); err != nil {
		return "", fmt.Errorf("statfs %s: %w", file.Name(), err)
	}
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil && flags&flagNoCopyOnWrite != 0 {
		return "", nil
	}
	return copyOnWriteFilesystems[uint32(filesystem.Type)], nil
}

// IsCopiedOnWrite reports whether an overwrite of the file at path takes new space.
func IsCopiedOnWrite(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	filesystemName, err := findCopyingFilesystem(file)
	return filesystemName != "", err
}

// RewriteFile atomically replaces the file at path with a copy that has the same owner and mode, and
// the present flags of its directory. It builds the copy at temporaryPath, in the same directory.
func (o *OS) RewriteFile(path, temporaryPath string) error {
	// A write of a killed process can still be in progress, and OpenFile waits for it.
	awaited, err := o.OpenFile(path)
	if err != nil {
		return err
	}
	if err := errors.Join(awaited.Close(), os.RemoveAll(temporaryPath)); err != nil {
		return err
	}
	if err = copyFile(path, temporaryPath); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("rewrite %s: %w", path, err), os.RemoveAll(temporaryPath))
	}
	return o.SyncDirectory(filepath.Dir(path))
}

func copyFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(source.Fd()), &status); err != nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	// The wrappers prevent copy_file_range(2), which would share the source's extents.
	_, err = io.CopyBuffer(struct{ io.Writer }{target}, struct{ io.Reader }{source}, make([]byte, copyBufferBytes))
	return errors.Join(err, target.Chown(int(status.Uid), int(status.Gid)),
		target.Chmod(os.FileMode(status.Mode).Perm()), target.Sync(), target.Close())
}
