package csi

import (
	"context"
	"errors"
	"fmt"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

const (
	// restoringMaxIOPS is the max_iops of a volume from its creation until its copy is complete. It
	// lifts the limit for the copy, and tells a restarted controller that the content is partial.
	restoringMaxIOPS = 999_999_937
	restoreHostName  = "epochvol-csi-restore"

	copyChunkBytes = 1 << 20
	// maxCopyChunkCount bounds the chunks in memory, of all restores together.
	maxCopyChunkCount = 32
)

func isRestoring(volume *epochvolv1.Volume) bool {
	return volume.GetHasOwnMaxIops() && volume.GetMaxIops() == restoringMaxIOPS
}

// getSourceSnapshot returns the snapshot that request names, which must fit into sizeBytes.
func (c *Controller) getSourceSnapshot(
	ctx context.Context, request *spec.CreateVolumeRequest, sizeBytes uint64,
) (*epochvolv1.Snapshot, error) {
	handle := request.GetVolumeContentSource().GetSnapshot().GetSnapshotId()
	snapshots, err := c.findSnapshots(ctx, handle)
	switch {
	case err != nil:
		return nil, err
	case len(snapshots) == 0:
		return nil, status.Errorf(codes.NotFound, "snapshot %q does not exist", handle)
	case snapshots[0].SizeBytes > sizeBytes:
		return nil, status.Errorf(codes.OutOfRange,
			"snapshot %s has %d bytes, above the requested %d", handle, snapshots[0].SizeBytes, sizeBytes)
	}
	return snapshots[0], nil
}

// waitForRestore starts the copy unless it is running. The copy outlasts ctx, for the caller's next attempt.
func (c *Controller) waitForRestore(
	ctx context.Context, handle Handle, source *epochvolv1.Snapshot, creation *epochvolv1.CreateVolumesRequest,
) error {
	results := c.restores.DoChan(handle.String(), func() (any, error) {
		return nil, c.restoreVolume(context.WithoutCancel(ctx), handle, source, creation)
	})
	select {
	case result := <-results:
		if result.Err != nil { // This code tells the caller that the volume exists.
			return status.Errorf(codes.Unavailable, "restore volume %s: %v", handle.Name, result.Err)
		}
		return nil
	case <-ctx.Done():
		return status.Errorf(codes.Aborted, "volume %s is still being copied from its snapshot", handle.Name)
	}
}

func (c *Controller) restoreVolume(
	ctx context.Context, handle Handle, source *epochvolv1.Snapshot, creation *epochvolv1.CreateVolumesRequest,
) (err error) {
	// This fences an earlier controller's copy, and fails if a node has the volume.
	if _, err := c.cluster.ReleaseHost(ctx, handle.Name, restoreHostName); err != nil {
		return err
	}
	options := client.AttachOptions{Host: restoreHostName, VolumeID: handle.ID}
	target, err := c.cluster.AttachDevice(ctx, handle.Name, options)
	if err != nil {
		return err
	}
	// Another controller may have finished before the attachment, and a pod may have written since.
	volume, err := c.getVolume(ctx, handle.String())
	if err != nil || !isRestoring(volume) {
		return errors.Join(err, target.Close())
	}
	generation := target.GetGeneration()
	if err := errors.Join(c.copySnapshot(ctx, source, target), target.Close()); err != nil {
		return err
	}
	if err := c.waitUntilReplicated(ctx, handle, generation); err != nil {
		return err
	}
	_, err = c.cluster.UpdateVolume(ctx, &epochvolv1.UpdateVolumeRequest{
		Name: formatTarget(handle.Name), MaxIops: creation.MaxIops, ResetMaxIops: creation.MaxIops == nil,
	})
	return err
}

func (c *Controller) copySnapshot(ctx context.Context, source *epochvolv1.Snapshot, target *client.Device) error {
	reader, err := c.cluster.OpenSnapshot(ctx, source.Volume, source.Name, "")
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

// waitUntilReplicated returns nil once another region holds every write of generation, as a
// temporary snapshot proves in either mode.
func (c *Controller) waitUntilReplicated(ctx context.Context, handle Handle, generation uint64) error {
	target, name := formatTarget(handle.Name), getSnapshotName(restoreHostName, handle.Name)
	deletion := &epochvolv1.DeleteSnapshotRequest{Target: target, Name: name}
	if _, err := c.cluster.DeleteSnapshot(ctx, deletion); err != nil && !isNotFound(err) {
		return err
	}
	if _, err := c.cluster.CreateSnapshot(ctx, &epochvolv1.CreateSnapshotRequest{Target: target, Name: name}); err != nil {
		return err
	}
	if _, err := c.cluster.WaitUntilSnapshotReady(ctx, target, name, nil); err != nil {
		return err
	}
	if _, err := c.cluster.DeleteSnapshot(ctx, deletion); err != nil {
		return err
	}
	volume, err := c.getVolume(ctx, handle.String())
	if err == nil && volume.Generation != generation {
		return fmt.Errorf("the generation went from %d to %d during the copy", generation, volume.Generation)
	}
	return err
}
