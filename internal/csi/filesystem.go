package csi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A device is formatted only if its first and last probeBytes were read and are zero, or if it has
// the format marker. The marker is the first block of the last probeBytes. It is synced before mkfs
// starts and erased before the first mount, and a failover keeps a prefix of the writes. So a device
// with the marker has an interrupted mkfs and no user data. The marker names the volume's ID, so
// that a stored image of another volume cannot be mistaken for it.
const (
	probeBytes         = 1 << 20
	formatMarkerPrefix = "epochvol-csi is formatting "
)

const defaultFilesystemType = "ext4"

// The exit statuses of blkid without a signature, and of e2fsck with errors that it did not correct.
const (
	blkidUnrecognizedStatus = 2
	e2fsckUncorrectedStatus = 4
)

var filesystems = map[string]struct {
	minBytes uint64
	// formatCommand must not discard, which would erase the format marker.
	formatCommand []string
}{
	"ext4": {minVolumeBytes, []string{"mkfs.ext4", "-q", "-F", "-b", "4096", "-m", "0", "-E", "nodiscard"}},
	"xfs":  {300 << 20, []string{"mkfs.xfs", "-q", "-f", "-K", "-s", "size=4096"}},
}

// runProgram returns the trimmed output. It has no timeout: the I/O of a device waits for a
// failover, and the caller's next attempt waits for the volume's lock.
func runProgram(command ...string) (string, error) {
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	text := strings.TrimSpace(string(output))
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, text)
	}
	return text, nil
}

// getExitStatus returns -1 unless err is the exit of a program.
func getExitStatus(err error) int {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exit.ExitCode()
	}
	return -1
}

// formatter creates the first filesystem of one volume.
type formatter struct {
	devicePath string
	sizeBytes  int64
	volumeID   string
}

func (f formatter) getMarkerOffset() int64 {
	return (f.sizeBytes - probeBytes) / blockBytes * blockBytes
}

func (f formatter) createMarker() []byte {
	marker := make([]byte, blockBytes)
	copy(marker, formatMarkerPrefix+f.volumeID)
	return marker
}

// probeDevice reads the device itself, because blkid reports a read error as an absent signature.
func (f formatter) probeDevice() (isBlank, hasMarker bool, _ error) {
	file, err := os.Open(f.devicePath)
	if err != nil {
		return false, false, err
	}
	defer file.Close()
	content, zeros := make([]byte, probeBytes), make([]byte, probeBytes)
	isBlank = true
	for _, offset := range []int64{0, f.getMarkerOffset()} {
		if _, err := file.ReadAt(content, offset); err != nil {
			return false, false, fmt.Errorf("read %d bytes of %s at offset %d: %w", probeBytes, f.devicePath, offset, err)
		}
		isBlank = isBlank && bytes.Equal(content, zeros)
	}
	return isBlank, bytes.HasPrefix(content, f.createMarker()), nil
}

func (f formatter) writeMarkerBlock(content []byte) error {
	file, err := os.OpenFile(f.devicePath, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, f.getMarkerOffset())
	return errors.Join(err, file.Close())
}

// formatIfBlank leaves a device with any other content as it is.
func (f formatter) formatIfBlank(filesystemType string) error {
	isBlank, hasMarker, err := f.probeDevice()
	if err != nil || !isBlank && !hasMarker {
		return err
	}
	if err := f.writeMarkerBlock(f.createMarker()); err != nil {
		return err
	}
	if _, err := runProgram(append(slices.Clone(filesystems[filesystemType].formatCommand), f.devicePath)...); err != nil {
		return err
	}
	// At some sizes, mkfs stores metadata in the marker's block.
	if _, hasMarker, err = f.probeDevice(); err != nil || !hasMarker {
		return err
	}
	return f.writeMarkerBlock(make([]byte, blockBytes))
}

// prepareFilesystem returns the type of the filesystem on a device that is not mounted, after
// creating or checking it. An empty requestedType accepts each supported type.
func (f formatter) prepareFilesystem(requestedType string) (string, error) {
	if err := f.formatIfBlank(cmp.Or(requestedType, defaultFilesystemType)); err != nil {
		return "", err
	}
	actualType, err := runProgram("blkid", "--probe", "--match-tag", "TYPE", "--output", "value", f.devicePath)
	if err != nil && getExitStatus(err) != blkidUnrecognizedStatus {
		return "", err
	}
	if err := checkFilesystemType(actualType, requestedType); err != nil {
		return "", err
	}
	if actualType == "ext4" { // XFS has no check before a mount.
		_, err := runProgram("e2fsck", "-p", f.devicePath)
		if exitStatus := getExitStatus(err); err != nil && (exitStatus < 0 || exitStatus >= e2fsckUncorrectedStatus) {
			return "", err
		}
	}
	return actualType, nil
}

func checkFilesystemType(actualType, requestedType string) error {
	if _, isSupported := filesystems[actualType]; isSupported && cmp.Or(requestedType, actualType) == actualType {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the volume holds %s, expected %s; only a blank volume is formatted",
		cmp.Or(actualType, "data without a filesystem signature"), cmp.Or(requestedType, "ext4 or xfs"))
}

// growFilesystem extends the filesystem that is mounted for writing at mountPath to its device's size.
func growFilesystem(filesystemType, devicePath, mountPath string) (err error) {
	if filesystemType == "xfs" {
		_, err = runProgram("xfs_growfs", "-d", mountPath)
	} else {
		_, err = runProgram("resize2fs", devicePath)
	}
	return err
}
