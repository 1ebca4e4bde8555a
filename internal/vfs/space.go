package vfs

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// IsOutOfSpace reports whether err comes from a full filesystem or an exhausted quota.
func IsOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// GetAvailableBytes implements Filesystem. A filesystem that reports no size has no limit.
func (*OS) GetAvailableBytes(directory string) (uint64, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil || filesystem.Blocks == 0 {
		return math.MaxUint64, err
	}
	return filesystem.Bavail * uint64(filesystem.Frsize), nil
}

// GetAvailableBytes implements Filesystem. Memory has no limit.
func (*Memory) GetAvailableBytes(string) (uint64, error) { return math.MaxUint64, nil }
