package csi

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/blockformat"
)

const defaultFilesystemType = "ext4"

// e2fsckUncorrectedStatus is the lowest exit status of e2fsck with errors that it did not correct.
const e2fsckUncorrectedStatus = 4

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
func growFilesystem(filesystemType, devicePath, mountPath string) (err error) {
	if filesystemType == "xfs" {
		_, err = blockformat.RunProgram("xfs_growfs", "-d", mountPath)
	} else {
		_, err = blockformat.RunProgram("resize2fs", devicePath)
	}
	return err
}
