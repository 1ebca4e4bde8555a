package csi

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/clock"
)

// A filesystem that has shut down after an I/O error works again only after its last unmount, and writes
// nothing until then. The node therefore removes its attachment, for which the recovery controller
// replaces its pods. That would discard the cache of a working filesystem, so hasShutDown needs a proof.

// probeAttributeName is an extended attribute that no file has.
const probeAttributeName = "user.epochvol-probe"

// ReleaseShutDownVolumes runs until ctx ends.
func (n *Node) ReleaseShutDownVolumes(ctx context.Context) {
	for clock.SleepFor(ctx, unusedSearchInterval) {
		attachments, listingErr := attach.ListAttachments(ctx, n.attachmentDirectory)
		mounts, err := listMounts(func(listed mount) bool { return listed.devicePath != "" })
		if err := errors.Join(listingErr, err); err != nil {
			n.logger.Warn("the search for filesystems that have shut down failed", "error", err)
			continue
		}
		mountsByDevice := map[string][]mount{}
		for _, listed := range mounts {
			mountsByDevice[listed.devicePath] = append(mountsByDevice[listed.devicePath], listed)
		}
		for _, attachment := range attachments {
			// A probe can wait for its device.
			go n.probeIdleVolume(ctx, attachment.Name, mountsByDevice[attachment.Device])
		}
	}
}

// probeIdleVolume skips a volume with a call in progress, whose unmount would fail during a probe.
// mounts may be outdated.
func (n *Node) probeIdleVolume(ctx context.Context, name string, mounts []mount) {
	if len(mounts) == 0 {
		return // The lock would make releaseIdleVolume skip the volume.
	}
	unlockVolume, _ := n.locks.tryLockVolume(name)
	if unlockVolume == nil {
		return
	}
	defer unlockVolume()
	if !slices.ContainsFunc(mounts, mount.hasShutDown) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	if err := n.releaseIfShutDown(ctx, name); err != nil {
		n.logger.Warn("releasing the volume failed", "volume", name, "error", err)
	}
}

// releaseIfShutDown requires the lock of the volume.
func (n *Node) releaseIfShutDown(ctx context.Context, name string) error {
	attachment, err := n.getAttachment(ctx, name)
	if err != nil || attachment.State != stateServing {
		return nil // Nothing is known about the device, and a later search repeats this.
	}
	mounts, err := listDeviceMounts(attachment.Device)
	isRaw := func(listed mount) bool { return listed.filesystemType == "" }
	if err != nil || slices.ContainsFunc(mounts, isRaw) || !slices.ContainsFunc(mounts, mount.hasShutDown) {
		return err
	}
	n.logger.Warn("releasing a volume whose filesystem has shut down", "volume", name, "device", attachment.Device)
	n.shutDownMounts.Store(name, mounts)
	_, err = attach.RemoveAttachment(ctx, n.attachmentDirectory, attach.RemoveRequest{Name: name, IsForced: true})
	return err
}

// checkShutDownMountsRemoved returns an error while a mount that releaseIfShutDown has ended remains.
// A new attachment of this node would hide from the recovery controller that its pod needs a replacement.
// It requires the lock of the volume.
func (n *Node) checkShutDownMountsRemoved(name string) error {
	value, _ := n.shutDownMounts.Load(name)
	ended, _ := value.([]mount)
	for _, previous := range ended {
		present, err := findMount(previous.path)
		if err != nil {
			return err
		}
		if present != nil && present.devicePath == previous.devicePath {
			return status.Errorf(codes.Unavailable, "the filesystem of volume %s has shut down after an I/O error, "+
				"and is mounted again once the pod with the mount %s is deleted", name, previous.path)
		}
	}
	n.shutDownMounts.Delete(name)
	return nil
}

// hasShutDown changes no file, and returns false if it cannot tell.
func (m mount) hasShutDown() bool {
	switch m.filesystemType {
	case "xfs":
		return errors.Is(unix.Stat(m.path, new(unix.Stat_t)), unix.EIO) // It reads nothing from the device.
	case "ext4":
		if refusesExt4Attributes(m.path) {
			return true
		}
		// In some kernels, only the start of a transaction shows an aborted journal. The count of errors
		// spares a healthy filesystem that transaction.
		return m.isWritable() && hasExt4Errors(m.path) && m.refusesExt4Transactions()
	}
	return false
}

// refusesExt4Transactions rules out an administrator's read-only remount through another mount. The mount
// table cannot, because older kernels also make the superblock read-only at an abort.
func (m mount) refusesExt4Transactions() bool {
	isRefused := func() bool {
		return !isExt4JournalClosed(m.sourcePath) && errors.Is(unix.Removexattr(m.path, probeAttributeName), unix.EROFS)
	}
	if !isRefused() {
		return false
	}
	// A remount refuses transactions before it has written the cache, and syncfs(2) waits for its end.
	directory, err := os.Open(m.path)
	if err != nil {
		return false
	}
	defer directory.Close()
	_ = unix.Syncfs(int(directory.Fd())) // It may fail after an abort.
	return isRefused()
}

// isExt4JournalClosed reports a journal without the feature needs_recovery, which a read-only remount or a
// freeze clears and an abort leaves set. It also returns true if the superblock is unreadable.
func isExt4JournalClosed(devicePath string) bool {
	// s_feature_compat and s_feature_incompat are adjacent little-endian fields of the superblock.
	const featuresOffset, hasJournalFlag, needsRecoveryFlag = 1024 + 0x5c, 0x4, 0x4
	const readBytes = 4096
	// After a failed write, a read through the page cache could overwrite the filesystem's own superblock.
	file, err := os.OpenFile(devicePath, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return true
	}
	defer file.Close()
	buffer, err := unix.Mmap(-1, 0, readBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Munmap(buffer) }()
	_, err = file.ReadAt(buffer, 0)
	features := buffer[featuresOffset:]
	return err != nil || features[0]&hasJournalFlag != 0 && features[4]&needsRecoveryFlag == 0
}

func hasExt4Errors(path string) bool {
	var attributes unix.Stat_t
	if unix.Stat(path, &attributes) != nil {
		return false
	}
	link, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(attributes.Dev), unix.Minor(attributes.Dev)))
	if err != nil {
		return false
	}
	count, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(link), "errors_count"))
	return err == nil && strings.TrimSpace(string(count)) != "0"
}

// refusesExt4Attributes rules out a failed read of the attributes' blocks: listxattr(2) reads the same
// blocks, and only getxattr(2) checks for a shutdown.
func refusesExt4Attributes(path string) bool {
	isRefused := func() bool {
		_, err := unix.Getxattr(path, probeAttributeName, nil)
		return errors.Is(err, unix.EIO)
	}
	if !isRefused() {
		return false
	}
	_, err := unix.Listxattr(path, nil)
	return err == nil && isRefused()
}
