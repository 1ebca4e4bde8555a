package csi

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/clock"
)

// The recovery controller does not fence a live node, so the node releases each device for which the
// kubelet sends no NodeUnpublishVolume: after a reboot, a killed NodePublishVolume or a failed release.
const (
	unusedSearchInterval = 5 * time.Second
	// unusedTimeout lets the kubelet mount the devices that `attachment serve` has created after a reboot.
	unusedTimeout             = 30 * time.Second
	maxConcurrentReleaseCount = 32
)

// ReleaseUnusedAttachments runs until ctx ends.
func (n *Node) ReleaseUnusedAttachments(ctx context.Context) {
	var unusedTimes map[string]time.Time
	for clock.SleepFor(ctx, unusedSearchInterval) {
		var err error
		if unusedTimes, err = n.releaseExpiredAttachments(ctx, unusedTimes, time.Now()); err != nil {
			n.logger.Warn("the search for unused attachments failed", "error", err)
		}
	}
}

// releaseExpiredAttachments returns, by name, since when each device has had no mount. previousTimes is
// the result of the last call.
func (n *Node) releaseExpiredAttachments(
	ctx context.Context, previousTimes map[string]time.Time, now time.Time,
) (map[string]time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	attachments, err := attach.ListAttachments(ctx, n.attachmentDirectory)
	if err != nil {
		return nil, err
	}
	mounts, err := listMounts(func(listed mount) bool { return listed.devicePath != "" })
	if err != nil {
		return nil, err
	}
	isMounted := map[string]bool{}
	for _, listed := range mounts {
		isMounted[listed.devicePath] = true
	}
	unusedTimes := map[string]time.Time{}
	var releases errgroup.Group
	releases.SetLimit(maxConcurrentReleaseCount)
	for _, attachment := range attachments {
		if !attachment.IsDevice || attachment.IsShared || attachment.IsReadOnly || isMounted[attachment.Device] {
			continue
		}
		unusedTime, wasUnused := previousTimes[attachment.Name]
		if !wasUnused {
			unusedTime = now
		}
		unusedTimes[attachment.Name] = unusedTime
		if now.Sub(unusedTime) >= unusedTimeout {
			releases.Go(func() error { return n.releaseIdleVolume(ctx, Handle{attachment.Name, attachment.VolumeID}) })
		}
	}
	return unusedTimes, releases.Wait()
}

// releaseIdleVolume skips a volume with a call in progress, which may be checking or unmounting it.
// `attachment serve` also refuses while the unmount of a killed plugin has the device open.
func (n *Node) releaseIdleVolume(ctx context.Context, handle Handle) error {
	unlockVolume, _ := n.locks.tryLockVolume(handle.Name)
	if unlockVolume == nil {
		return nil
	}
	defer unlockVolume()
	n.logger.Info("releasing a volume that has no mount", "volume", handle.Name)
	return n.detachUnusedVolume(ctx, handle)
}
