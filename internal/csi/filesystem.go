package csi

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/blockformat"
)

const defaultFilesystemType = "ext4"

// e2fsckUncorrectedStatus is the lowest exit status of e2fsck with errors that it did not correct.
const e2fsckUncorrectedStatus = 4

// ext4ResizeRequest is the ioctl EXT4_IOC_RESIZE_FS, whose argument is the new number of blocks.
const ext4ResizeRequest = 0x40086610

var filesystems = map[string]struct {
	minBytes uint64
	// formatCommand must not discard, which would erase the format marker.
	formatCommand []string
}{
	"ext4": {minVolumeBytes, []string{"mkfs.ext4", "-q", "-F", "-b", "4096", "-m", "0", "-E", "nodiscard"}},
	"xfs":  {300 << 20, []string{"mkfs.xfs", "-q", "-f", "-K", "-s", "size=4096"}},
}

// prepareFilesystem returns the type of the filesystem on a device that is not mounted, after
// creating or checking it. An empty requestedType accepts each supported type.
func prepareFilesystem(f blockformat.Formatter, requestedType string) (string, error) {
	err := f.FormatIfBlank(func(path string) error {
		command := filesystems[cmp.Or(requestedType, defaultFilesystemType)].formatCommand
		_, err := blockformat.RunProgram(append(slices.Clone(command), path)...)
		return err
	})
	if err != nil {
		return "", err
	}
	actualType, err := f.ReadContentType()
	if err != nil {
		return "", err
	}
	if err := checkFilesystemType(actualType, requestedType); err != nil {
		return "", err
	}
	if actualType == "ext4" { // XFS has no check before a mount.
		_, err := blockformat.RunProgram("e2fsck", "-p", f.DevicePath)
		if exitStatus := blockformat.GetExitStatus(err); err != nil && (exitStatus < 0 || exitStatus >= e2fsckUncorrectedStatus) {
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
func growFilesystem(filesystemType, devicePath, mountPath string) error {
	if filesystemType == "xfs" {
		_, err := blockformat.RunProgram("xfs_growfs", "-d", mountPath)
		return err
	}
	if err := growExt4(devicePath, mountPath); err != nil {
		return fmt.Errorf("grow the ext4 of %s at %s: %w", devicePath, mountPath, err)
	}
	return nil
}

// growExt4 does not run resize2fs, which uses the device's first mount even if that is read-only.
func growExt4(devicePath, mountPath string) error {
	sizeBytes, err := blockformat.ReadDeviceSize(devicePath)
	if err != nil {
		return err
	}
	directory, err := os.Open(mountPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	var counts unix.Statfs_t
	if err := unix.Fstatfs(int(directory.Fd()), &counts); err != nil {
		return err
	}
	blockCount := uint64(sizeBytes / counts.Bsize)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, directory.Fd(), ext4ResizeRequest, uintptr(unsafe.Pointer(&blockCount))); errno != 0 {
		return errno
	}
	return nil
}
