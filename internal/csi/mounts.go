package csi

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/blockformat"
)

// mount is a filesystem on a device, or a bind mount of the device's file.
type mount struct {
	path string
	// sourcePath is devicePath, or the LUKS mapping above it.
	sourcePath, devicePath string
	// filesystemType is empty for a bind mount of the device's file.
	filesystemType string
	isReadOnly     bool
}

func (m mount) isWritable() bool { return !m.isReadOnly }

// listMounts reads only the mount table, because stat(2) fails or blocks on a failed filesystem.
func listMounts(isSelected func(mount) bool) (mounts []mount, _ error) {
	entries, err := mountinfo.GetMounts(nil)
	for _, entry := range entries {
		if listed := convertMount(entry); isSelected(listed) {
			mounts = append(mounts, listed)
		}
	}
	return mounts, err
}

func convertMount(entry *mountinfo.Info) mount {
	converted := mount{
		path: entry.Mountpoint, sourcePath: entry.Source, filesystemType: entry.FSType,
		isReadOnly: hasReadOnlyOption(entry.Options),
	}
	if entry.FSType == "devtmpfs" {
		// The host's udev can unlink the file of a mapping after the bind mount, which still works.
		converted.sourcePath, converted.filesystemType = filepath.Join("/dev", strings.TrimSuffix(entry.Root, "//deleted")), ""
	}
	converted.devicePath = cmp.Or(blockformat.FindBackingDevice(converted.sourcePath), converted.sourcePath)
	return converted
}

func hasReadOnlyOption(options ...string) bool {
	return slices.Contains(strings.Split(strings.Join(options, ","), ","), "ro")
}

func listDeviceMounts(devicePath string) ([]mount, error) {
	return listMounts(func(listed mount) bool { return devicePath != "" && listed.devicePath == devicePath })
}

// findMount returns nil if nothing is mounted at path.
func findMount(path string) (*mount, error) {
	directory, err := filepath.EvalSymlinks(filepath.Dir(filepath.Clean(path)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	path = filepath.Join(directory, filepath.Base(path))
	mounts, err := listMounts(func(listed mount) bool { return listed.path == path })
	if len(mounts) == 0 {
		return nil, err
	}
	return &mounts[len(mounts)-1], err
}

func mountDeviceFile(devicePath, path string) error {
	if err := unix.Mknod(path, unix.S_IFREG|0o600, 0); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create %s: %w", path, err)
	}
	if err := unix.Mount(devicePath, path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("bind %s to %s: %w", devicePath, path, err)
	}
	return nil
}

func mountFilesystem(filesystemType, devicePath, path string, options []string) error {
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	defaultOption := "defaults"
	if filesystemType == "xfs" {
		defaultOption = "nouuid" // A failed device of the same volume may still be mounted.
	}
	optionList := strings.Join(append([]string{defaultOption}, options...), ",")
	_, err := blockformat.RunProgram("mount", "--no-mtab", "-t", filesystemType, "-o", optionList, devicePath, path)
	return err
}

// setReadOnly affects only the mount at path. Other pods may write to the same filesystem.
func setReadOnly(path string) error {
	_, err := blockformat.RunProgram("mount", "--no-mtab", "-o", "remount,bind,ro", path)
	return err
}

// removeMount also succeeds if path is absent or not mounted. It never removes a directory's content.
func removeMount(path string) error {
	err := unix.Unmount(path, unix.UMOUNT_NOFOLLOW)
	if err == nil || errors.Is(err, unix.EINVAL) {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("unmount %s: %w", path, err)
	}
	return nil
}
