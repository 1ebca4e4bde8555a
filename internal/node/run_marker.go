package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/atomicfile"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// While a process uses the store, its marker is "running INODE GENERATION" with the marker's own values.
	runningPrefix = "running "
	stoppedMarker = "stopped\n"
	// ioctlGetGeneration is FS_IOC_GETVERSION of linux/fs.h.
	ioctlGetGeneration = 0x80087601
)

// runMarker is the path of a file that identifies a file-level copy of a store that was not closed. Such a copy looks like
// a crash, but may lack later writes. A copy of a closed store needs no marker, since the quorum records every start.
type runMarker string

func (d *dataDirectory) getRunMarker() runMarker {
	return runMarker(filepath.Join(d.getStorePath(), "run-marker"))
}

// formatRunningMarker returns the content of file while the store is open. On a filesystem without inode generations it is
// a constant, because such inode numbers need not survive a restart.
func formatRunningMarker(file *os.File) (string, error) {
	generation, err := unix.IoctlGetInt(int(file.Fd()), ioctlGetGeneration)
	if isIoctlUnsupported(err) {
		return runningPrefix + "0 0\n", nil
	} else if err != nil {
		return "", fmt.Errorf("read the inode generation of %s, which distinguishes a crashed store from a copy: %w", file.Name(), err)
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", file.Name(), err)
	}
	return fmt.Sprintf("%s%d %d\n", runningPrefix, status.Ino, generation), nil
}

// isIoctlUnsupported accepts ENOTTY, and the ENOSYS and EINVAL that some subsystems return instead (Linux,
// Documentation/driver-api/ioctl.rst). errors.ErrUnsupported matches ENOSYS and EOPNOTSUPP.
func isIoctlUnsupported(err error) bool {
	return errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

// detectCopy reports whether the marker of an open store records another inode or generation than its file has.
// A copy loses its store ID, so a second read must confirm it.
func (m runMarker) detectCopy() (bool, error) {
	if isMismatch, err := m.readMismatch(); !isMismatch || err != nil {
		return false, err
	}
	return m.readMismatch()
}

func (m runMarker) readMismatch() (bool, error) {
	file, err := os.Open(string(m))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	// The page cache would repeat a faulty read. This is only advice, so its failure is ignored.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	content, err := io.ReadAll(file)
	if err != nil || !strings.HasPrefix(string(content), runningPrefix) {
		return false, err
	}
	expected, err := formatRunningMarker(file)
	return string(content) != expected, err
}

// markRunning is called after a detected copy has lost its store ID, and before the node serves.
func (m runMarker) markRunning() error {
	file, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	content, err := formatRunningMarker(file)
	if err == nil {
		_, err = file.WriteString(content)
	}
	return errors.Join(err, file.Sync(), file.Close(), vfs.NewOS().SyncDirectory(filepath.Dir(string(m))))
}

// markStopped uses a new inode, so that an earlier marker does not match even if it is restored in place.
func (m runMarker) markStopped() error {
	return atomicfile.WriteFile(string(m), []byte(stoppedMarker), 0o600)
}
