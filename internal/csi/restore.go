package csi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

// A restore copies a snapshot into a new volume of an existing group, which a clone cannot join. That
// volume has the snapshot's handle as restore_source, and the cluster refuses every other use of it
// until the copy is complete. If the snapshot is deleted first, the volume is deleted too: Kubernetes
// has no PersistentVolume for it, and so would never delete it.

const (
	restoreHostName = "epochvol-csi-restore"
	// abandonedRestoreInterval is the time between searches for restores whose snapshot is deleted.
	abandonedRestoreInterval = time.Minute

	copyChunkBytes = 1 << 20
	// maxCopyChunkCount bounds the chunks in memory, of all restores together.
	maxCopyChunkCount = 32
)

// waitForRestore starts the copy unless it is running. The copy outlasts ctx, for the caller's next attempt.
func (c *Controller) waitForRestore(ctx context.Context, volume *epochvolv1.Volume) error {
	results := c.restores.DoChan(GetHandle(volume).String(), func() (any, error) {
		ctx := context.WithoutCancel(ctx)
		copyErr := c.restoreVolume(ctx, volume)
		if copyErr == nil {
			return nil, nil
		}
		isDeleted, err := c.deleteIfAbandoned(ctx, volume)
		if isDeleted {
			return nil, status.Errorf(codes.NotFound,
				"snapshot %s was deleted during its restore, and so was volume %s", volume.RestoreSource, volume.Name)
		}
		// This code tells the caller that the volume may exist.
		return nil, status.Errorf(codes.Unavailable, "restore volume %s: %v", volume.Name, errors.Join(copyErr, err))
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return status.Errorf(codes.Aborted, "volume %s is still being copied from its snapshot", volume.Name)
	}
}

func (c *Controller) restoreVolume(ctx context.Context, volume *epochvolv1.Volume) error {
	source, err := c.getSourceSnapshot(ctx, volume.RestoreSource)
	if err != nil {
		return err
	}
	completion, err := c.cluster.FillRestoringVolume(ctx, volume, restoreHostName, func(target *client.Device) error {
		return c.copySnapshot(ctx, source, target)
	})
	if err != nil {
		return err
	}
	return c.cluster.CompleteRestore(ctx, completion)
}

// deleteIfAbandoned deletes a volume whose restore is incomplete and whose snapshot no longer exists.
func (c *Controller) deleteIfAbandoned(ctx context.Context, volume *epochvolv1.Volume) (isDeleted bool, _ error) {
	if !snapshotHandlePattern.MatchString(volume.GetRestoreSource()) {
		return false, nil // The volume is complete, or another program restores it.
	}
	if snapshots, err := c.findSnapshots(ctx, volume.RestoreSource); err != nil || len(snapshots) > 0 {
		return false, err
	}
	_, err := c.cluster.DeleteVolumes(ctx, &epochvolv1.DeleteVolumesRequest{
		Names: []string{volume.Name}, Ids: map[string]string{volume.Name: volume.Id},
		Force: true, RequiresIncompleteRestore: true,
	})
	switch {
	case err == nil || isNotFound(err):
		return true, nil
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		return false, nil // The restore has been completed since the listing.
	}
	return false, fmt.Errorf("delete the partial volume %s: %w", volume.Name, err)
}

// DeleteAbandonedRestores runs until ctx ends. It finds the volumes for which Kubernetes no longer
// calls CreateVolume, as after the deletion of their claim.
func (c *Controller) DeleteAbandonedRestores(ctx context.Context, logger *slog.Logger) {
	for isRunning := true; isRunning; isRunning = clock.SleepFor(ctx, abandonedRestoreInterval) {
		listing, err := c.cluster.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
		for _, volume := range listing.GetVolumes() {
			isDeleted, deletionErr := c.deleteIfAbandoned(ctx, volume)
			if err = errors.Join(err, deletionErr); isDeleted {
				logger.Info("deleted a partial volume whose snapshot no longer exists", "volume", volume.Name)
			}
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("the search for abandoned restores failed", "error", err)
		}
	}
}

func (c *Controller) copySnapshot(ctx context.Context, source *epochvolv1.Snapshot, target *client.Device) error {
	reader, err := c.cluster.OpenListedSnapshot(ctx, source, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxCopyChunkCount / 2) // One stalled restore does not stop the others.
	err = reader.VisitChanges(ctx, func(start, length int64) error {
		for offset := start; offset < start+length; offset += copyChunkBytes {
			if err := c.copyChunks.Acquire(ctx, 1); err != nil {
				return err
			}
			copies.Go(func() error {
				defer c.copyChunks.Release(1)
				chunk := make([]byte, min(copyChunkBytes, start+length-offset))
				if _, err := reader.ReadAt(chunk, offset); err != nil {
					return err
				}
				_, err := target.WriteAt(chunk, offset)
				return err
			})
		}
		return nil
	})
	return errors.Join(copies.Wait(), err)
}
