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

	"github.com/epochvol/epochvol/internal/store"
)

const (
	// While a process uses the store, its marker is "running INODE GENERATION" with the marker's own values.
	runningPrefix = "running "
	// A second line says that reservedBytes are allocated beyond the marker's end. A copy over the
	// marker keeps its inode, but truncates it, which frees them. A change of owner or mode does not.
	reservedLine  = "reserved\n"
	reservedBytes = 256 << 10
	// superblockHeading precedes the same lines for the superblock's file. Every commit changes that
	// file, so a restore that skips unchanged files, and with them the marker, replaces or truncates it.
	superblockHeading = "superblock\n"
	// statBlockBytes is the unit of st_blocks in stat(2).
	statBlockBytes = 512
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
	content := fmt.Sprintf("%s%d %d\n", runningPrefix, status.Ino, generation)
	if status.Blocks*statBlockBytes >= reservedBytes {
		content += reservedLine
	}
	return content, nil
}

// isIoctlUnsupported accepts ENOTTY, and the ENOSYS and EINVAL that some subsystems return instead (Linux,
// Documentation/driver-api/ioctl.rst). errors.ErrUnsupported matches ENOSYS and EOPNOTSUPP.
func isIoctlUnsupported(err error) bool {
	return errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

// detectCopy reports whether the marker of an open store records an inode, a generation or a reservation that its file lacks.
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
	markerLines, superblockLines, hasSuperblock := strings.Cut(string(content), superblockHeading)
	if isMismatch, err := isOtherFile(file, markerLines); isMismatch || err != nil || !hasSuperblock {
		return isMismatch, err
	}
	superblock, err := os.Open(m.getSuperblockPath())
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer superblock.Close()
	return isOtherFile(superblock, superblockLines)
}

// isOtherFile reports whether lines, a result of formatRunningMarker, do not describe file.
func isOtherFile(file *os.File, lines string) (bool, error) {
	expected, err := formatRunningMarker(file)
	return lines != expected && lines+reservedLine != expected, err
}

func (m runMarker) getSuperblockPath() string {
	return store.GetSuperblockPath(filepath.Dir(string(m)))
}

// markRunning is called after a detected copy has lost its store ID, and before the node serves.
func (m runMarker) markRunning() (*runningMarker, error) {
	directory, err := os.Open(filepath.Dir(string(m)))
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(m.writeRunningMarker(file), file.Close(), directory.Sync())
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return &runningMarker{m, directory}, nil
}

func (m runMarker) writeRunningMarker(file *os.File) error {
	superblock, err := os.OpenFile(m.getSuperblockPath(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer superblock.Close()
	markerLines, markerErr := reserveSpace(file)
	superblockLines, err := reserveSpace(superblock)
	if err = errors.Join(markerErr, err); err == nil {
		_, err = file.WriteString(markerLines + superblockHeading + superblockLines)
	}
	return errors.Join(err, file.Sync())
}

// reserveSpace returns the lines that describe file with its reservation.
func reserveSpace(file *os.File) (string, error) {
	// If the filesystem cannot reserve space, the content has no reservedLine.
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, reservedBytes, reservedBytes)
	if err := file.Sync(); err != nil {
		return "", err
	}
	return formatRunningMarker(file)
}

// runningMarker is the marker of an open store. Its directory stays open, since a copy may take the path.
type runningMarker struct {
	runMarker
	directory *os.File
}

// markStopped removes the marker, so that an earlier one does not match even if it is restored in place.
// If a copy has replaced the marker, or checkFiles fails, the marker stays for the next start to judge.
func (m *runningMarker) markStopped(checkFiles func() error) error {
	defer m.directory.Close()
	if isCopy, err := m.detectCopy(); isCopy || err != nil || checkFiles() != nil {
		return err
	}
	err := unix.Unlinkat(int(m.directory.Fd()), filepath.Base(string(m.runMarker)), 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", m.runMarker, err)
	}
	return m.directory.Sync()
}
