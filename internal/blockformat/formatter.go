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

// A device is formatted only if each allocated block is zero, or was written by an interrupted format.
// A format first syncs a marker, from which a later call learns which blocks those can be. The marker
// alone proves nothing, since another program can have used the volume after the interruption.

// MarkerPrefix starts a marker, which is one block. That of a filesystem lies chunkBytes before the end
// of the device, and continues with the ID of the volume that got it. That of LUKS is in luks_header.go.
const MarkerPrefix = "epochvol is formatting "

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
	// HasData reports whether a range of the device has an allocated block. A negative length means the
	// rest of the volume, whose incomplete last block the device may omit.
	HasData func(offset, length int64) (bool, error)
	// isPlaintext means that the device is a mapping, whose unallocated blocks do not read as zeros.
	isPlaintext bool
}

func isMarker(block []byte) bool { return bytes.HasPrefix(block, []byte(MarkerPrefix)) }

func createMarker(suffix []byte) []byte {
	marker := make([]byte, blockBytes)
	copy(marker, append([]byte(MarkerPrefix), suffix...))
	return marker
}

func acceptNoBlock(int64, []byte) (bool, error) { return false, nil }

// FormatIfBlank calls writeFormat for the device only if that has no data. writeFormat must not
// discard, which would erase the marker, and must sync its writes. After an interruption it is first
// called for a sparse file, and must use the same sectors of every path of one size.
func (f Formatter) FormatIfBlank(writeFormat func(path string) error) error {
	err := f.runWithDevice(func(d openedDevice) error {
		previousOffset, err := d.findMarker()
		if err != nil {
			return err
		}
		if previousOffset < 0 {
			err = d.eraseFormat(acceptNoBlock)
		} else {
			err = d.eraseFilesystem(previousOffset+chunkBytes, writeFormat)
		}
		if err != nil {
			return err
		}
		markerOffset := (f.SizeBytes - chunkBytes) / blockBytes * blockBytes
		if err := d.writeSynced(deviceWrite{markerOffset, createMarker([]byte(f.VolumeID))}); err != nil {
			return err
		}
		if previousOffset >= 0 && previousOffset != markerOffset {
			if err := d.eraseMarker(previousOffset); err != nil {
				return err
			}
		}
		if err := writeFormat(f.DevicePath); err != nil {
			return err
		}
		return d.eraseMarker(markerOffset)
	})
	if errors.Is(err, errForeignData) {
		return nil
	}
	return err
}

// findMarker returns the offset of a filesystem's marker, or -1. The volume may have grown since the
// format, whose marker is then within chunkBytes of the last allocated block.
func (d openedDevice) findMarker() (int64, error) {
	end := d.SizeBytes / blockBytes * blockBytes
	for start := int64(0); end-start > chunkBytes; {
		middle := start + (end-start)/blockBytes/2*blockBytes
		hasData, err := d.HasData(middle, end-middle)
		if err != nil {
			return 0, err
		}
		if hasData {
			start = middle
		} else {
			end = middle
		}
	}
	markerOffset := int64(-1)
	for offset := max(0, end-2*chunkBytes); offset < end; offset += chunkBytes {
		content, err := d.readChunk(offset, end)
		if err != nil {
			return 0, err
		}
		for index := 0; index < len(content); index += blockBytes {
			if isMarker(content[index:]) {
				markerOffset = offset + int64(index)
			}
		}
	}
	return markerOffset, nil
}

// eraseMarker leaves the block at offset as it is if the format has stored its own data there.
func (d openedDevice) eraseMarker(offset int64) error {
	block, err := d.readChunk(offset, offset+blockBytes)
	if err != nil || !isMarker(block) {
		return err
	}
	return d.writeSynced(deviceWrite{offset, zeroChunk[:blockBytes]})
}

// eraseFilesystem is eraseFormat for the sectors that writeFormat uses on a device of sizeBytes.
func (d openedDevice) eraseFilesystem(sizeBytes int64, writeFormat func(path string) error) error {
	sample, samplePath, err := createUnlinkedFile(sizeBytes)
	if err != nil {
		return err
	}
	defer sample.Close()
	if err := writeFormat(samplePath); err != nil {
		return fmt.Errorf("find the sectors of an interrupted format: %w", err)
	}
	expected, unitBytes := make([]byte, blockBytes), sectorBytes
	if d.isPlaintext { // A write of a part of a block also stores the noise around it.
		unitBytes = blockBytes
	}
	return d.eraseFormat(func(offset int64, block []byte) (bool, error) {
		if offset >= sizeBytes {
			return false, nil
		}
		if _, err := sample.ReadAt(expected, offset); err != nil {
			return false, err
		}
		for index := 0; index < len(block); index += unitBytes {
			end := min(index+unitBytes, len(block))
			if isZero(expected[index:end]) && !isZero(block[index:end]) {
				return false, nil
			}
		}
		return true, nil
	})
}

// createUnlinkedFile returns a sparse file that no kill leaves behind, and its path for a child process.
func createUnlinkedFile(sizeBytes int64) (*os.File, string, error) {
	file, err := os.CreateTemp("", "epochvol-format-")
	if err != nil {
		return nil, "", err
	}
	err = errors.Join(os.Remove(file.Name()), file.Truncate(sizeBytes))
	if errors.Is(err, unix.EFBIG) { // A file on ext4 ends before 16 TiB. One in memory takes up to 2 GiB for a format.
		_ = file.Close() // It is empty.
		descriptor, creationErr := unix.MemfdCreate("epochvol-format", unix.MFD_CLOEXEC)
		if creationErr != nil {
			return nil, "", errors.Join(err, creationErr)
		}
		file = os.NewFile(uintptr(descriptor), "memfd:epochvol-format")
		err = file.Truncate(sizeBytes)
	}
	if err != nil {
		return nil, "", errors.Join(err, file.Close())
	}
	return file, getDescriptorPath(file), nil
}

func getDescriptorPath(file *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}

// ReadContentType returns blkid's name of the device's format, or "" if it has no signature.
func (f Formatter) ReadContentType() (string, error) {
	contentType, err := RunProgram("blkid", "--probe", "--match-tag", "TYPE", "--output", "value", f.DevicePath)
	if GetExitStatus(err) == blkidUnrecognizedStatus {
		return "", nil
	}
	return contentType, err
}
