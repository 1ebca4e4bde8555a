// Package blockformat writes the first format of a block device, without ever overwriting data, and
// opens LUKS containers. It runs in the caller of `attachment serve`, which must not use its own devices.
package blockformat

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// A device is formatted only if its first and last probeBytes were read and are zero and no
// block between them is allocated, or if it has the marker. The marker is the first block of the
// last probeBytes. It is synced before the format starts and erased before the first use, and a
// failover keeps a prefix of the writes. So a device with the marker has an interrupted format and
// no user data. The marker names the volume's ID, so that a stored image of another volume cannot
// be mistaken for it.
const (
	blockBytes = 4096
	probeBytes = 1 << 20
	// MarkerPrefix precedes the volume's ID in the marker.
	MarkerPrefix = "epochvol is formatting "
)

// blkidUnrecognizedStatus is the exit status of blkid for a device without a signature.
const blkidUnrecognizedStatus = 2

// RunProgram returns the trimmed output. It has no timeout, since the I/O of a device waits for a failover.
func RunProgram(command ...string) (string, error) { return runWithInput(nil, command...) }

func runWithInput(input []byte, command ...string) (string, error) {
	process := exec.Command(command[0], command[1:]...)
	process.Stdin = bytes.NewReader(input)
	output, err := process.CombinedOutput()
	text := strings.TrimSpace(string(output))
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, text)
	}
	return text, nil
}

// GetExitStatus returns -1 unless err is the exit of a program.
func GetExitStatus(err error) int {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exit.ExitCode()
	}
	return -1
}

// Formatter creates the first format of one device.
type Formatter struct {
	DevicePath string
	SizeBytes  int64
	VolumeID   string
	// HasData reports whether a range of the device has an allocated block.
	HasData func(offset, length int64) (bool, error)
}

func (f Formatter) getMarkerOffset() int64 {
	return (f.SizeBytes - probeBytes) / blockBytes * blockBytes
}

func (f Formatter) createMarker() []byte {
	marker := make([]byte, blockBytes)
	copy(marker, MarkerPrefix+f.VolumeID)
	return marker
}

// probeDevice reads the device itself, because blkid reports a read error as an absent signature. It
// bypasses the page cache, which does not show the writes of a mapping above the device.
func (f Formatter) probeDevice() (isBlank, hasMarker bool, _ error) {
	information, err := os.Stat(f.DevicePath)
	if err != nil {
		return false, false, err
	}
	flags := os.O_RDONLY
	if !information.Mode().IsRegular() {
		flags |= unix.O_DIRECT
	}
	file, err := os.OpenFile(f.DevicePath, flags, 0)
	if err != nil {
		return false, false, err
	}
	defer file.Close()
	content, err := unix.Mmap(-1, 0, probeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return false, false, fmt.Errorf("allocate %d aligned bytes: %w", probeBytes, err)
	}
	defer func() { _ = unix.Munmap(content) }()
	isBlank = true
	for _, offset := range []int64{0, f.getMarkerOffset()} {
		if _, err := file.ReadAt(content, offset); err != nil {
			return false, false, fmt.Errorf("read %d bytes of %s at offset %d: %w", probeBytes, f.DevicePath, offset, err)
		}
		isBlank = isBlank && bytes.Count(content, []byte{0}) == len(content)
	}
	return isBlank, bytes.HasPrefix(content, f.createMarker()), nil
}

// writeSynced returns once content is durable.
func (f Formatter) writeSynced(content []byte, offset int64) error {
	file, err := os.OpenFile(f.DevicePath, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Close())
}

// FormatIfBlank calls writeFormat only for a device without data. writeFormat must not discard, which
// would erase the marker, and must sync its writes.
func (f Formatter) FormatIfBlank(writeFormat func() error) error {
	isBlank, hasMarker, err := f.probeDevice()
	if err != nil || !isBlank && !hasMarker {
		return err
	}
	if !hasMarker {
		// A filesystem whose first blocks were zeroed can still be repaired.
		if hasData, err := f.HasData(probeBytes, f.getMarkerOffset()-probeBytes); err != nil || hasData {
			return err
		}
	}
	if err := f.writeSynced(f.createMarker(), f.getMarkerOffset()); err != nil {
		return err
	}
	if err := writeFormat(); err != nil {
		return err
	}
	// The format may have stored its own data in the marker's block.
	if _, hasMarker, err = f.probeDevice(); err != nil || !hasMarker {
		return err
	}
	return f.writeSynced(make([]byte, blockBytes), f.getMarkerOffset())
}

// ReadContentType returns blkid's name of the device's format, or "" if it has no signature.
func (f Formatter) ReadContentType() (string, error) {
	contentType, err := RunProgram("blkid", "--probe", "--match-tag", "TYPE", "--output", "value", f.DevicePath)
	if GetExitStatus(err) == blkidUnrecognizedStatus {
		return "", nil
	}
	return contentType, err
}
