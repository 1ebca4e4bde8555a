package hostsetup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

type filesystem struct {
	deviceID, sizeBytes uint64
}

// inspectFilesystem describes the filesystem that holds path, or that would hold it once created.
func inspectFilesystem(path string) (filesystem, error) {
	var status unix.Stat_t
	var usage unix.Statfs_t
	err := errors.Join(unix.Stat(path, &status), unix.Statfs(path, &usage))
	if errors.Is(err, fs.ErrNotExist) {
		return inspectFilesystem(filepath.Dir(path))
	} else if err != nil {
		return filesystem{}, fmt.Errorf("inspect the filesystem of %s: %w", path, err)
	}
	return filesystem{deviceID: status.Dev, sizeBytes: usage.Blocks * uint64(usage.Bsize)}, nil
}

// checkMountPoint requires that a disk is mounted at the node's mount_point, and holds its data directory.
func checkMountPoint(node Unit, found filesystem, inspect func(path string) (filesystem, error)) error {
	if node.mountPoint == "" {
		return nil
	}
	path, err := filepath.EvalSymlinks(node.mountPoint)
	if err != nil { // An absent path has its parent's filesystem, and inspect reports any other error.
		path = filepath.Clean(node.mountPoint)
	}
	disk, diskErr := inspect(path)
	parent, parentErr := inspect(filepath.Dir(path))
	switch err := errors.Join(diskErr, parentErr); {
	case err != nil:
		return err
	case disk.deviceID == parent.deviceID && path != "/":
		return fmt.Errorf("mount_point %s of node %s is on the same filesystem as its parent: mount its disk", node.mountPoint, node.Identity.Name)
	case disk.deviceID != found.deviceID:
		return fmt.Errorf("data_directory %s of node %s is not on the disk of its mount_point %s", node.DataDirectory, node.Identity.Name, node.mountPoint)
	}
	return nil
}

// checkDisks detects a disk that is not mounted. If the nodes have different parent directories,
// then each parent needs a filesystem of its own, other than the root's, even without a mount_point.
// In any case, a filesystem must be as large as the capacities of its nodes.
func checkDisks(units []Unit, inspect func(path string) (filesystem, error)) error {
	nodes := slices.DeleteFunc(slices.Clone(units), func(unit Unit) bool { return unit.capacityBytes == 0 })
	hasSeveralDisks := slices.ContainsFunc(nodes, func(node Unit) bool {
		return filepath.Dir(node.DataDirectory) != filepath.Dir(nodes[0].DataDirectory)
	})
	root, err := inspect("/")
	if err != nil {
		return err
	}
	pathsByDevice, capacitiesByDevice := map[uint64]string{root.deviceID: "/"}, map[uint64]uint64{}
	var failures []error
	for _, node := range nodes {
		found, err := inspect(node.DataDirectory)
		if err != nil {
			return err
		}
		diskPath := filepath.Dir(node.DataDirectory)
		if pathsByDevice[found.deviceID] == "" {
			pathsByDevice[found.deviceID] = diskPath
		}
		capacitiesByDevice[found.deviceID] += node.capacityBytes
		switch otherPath, capacityBytes := pathsByDevice[found.deviceID], capacitiesByDevice[found.deviceID]; {
		case hasSeveralDisks && otherPath != diskPath:
			failures = append(failures, fmt.Errorf("%s of node %s is on the same filesystem as %s: mount its disk",
				diskPath, node.Identity.Name, otherPath))
		case capacityBytes > found.sizeBytes:
			failures = append(failures, fmt.Errorf(
				"the filesystem of %s has %s, and its nodes need %s: mount its disk, or lower capacity",
				node.DataDirectory, humanize.IBytes(found.sizeBytes), humanize.IBytes(capacityBytes)))
		default:
			failures = append(failures, checkMountPoint(node, found, inspect))
		}
	}
	return errors.Join(failures...)
}

// checkMountPoints detects a disk that is mounted in place of another: the directory of a unit is
// absent, and the parent directory of another unit has an unused one of that name.
func checkMountPoints(units []Unit) error {
	var failures []error
	for _, unit := range units {
		if _, err := os.Stat(unit.DataDirectory); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		for _, other := range units {
			diskPath := filepath.Dir(other.DataDirectory)
			path := filepath.Join(diskPath, filepath.Base(unit.DataDirectory))
			isUsed := slices.ContainsFunc(units, func(user Unit) bool { return user.DataDirectory == path })
			if _, err := os.Stat(path); err == nil && !isUsed {
				failures = append(failures, fmt.Errorf(
					"data_directory %s of %s is absent, but %s exists: mount that disk at %s, or remove that directory",
					unit.DataDirectory, unit.Identity, path, filepath.Dir(unit.DataDirectory)))
				break
			}
		}
	}
	return errors.Join(failures...)
}
