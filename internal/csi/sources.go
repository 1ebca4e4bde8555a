package csi

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A volume with a content source is a clone. A clone cannot join an existing consistency group, so
// restore.go copies the snapshot for such a volume.

// getSourceHandle returns the handle of the snapshot or volume that request copies, or "".
func getSourceHandle(request *spec.CreateVolumeRequest) string {
	source := request.GetVolumeContentSource()
	return cmp.Or(source.GetSnapshot().GetSnapshotId(), source.GetVolume().GetVolumeId())
}

// getContentSource returns the source volume, and a nil snapshot for its present state.
func (c *Controller) getContentSource(
	ctx context.Context, source *spec.VolumeContentSource,
) (*epochvolv1.Volume, *epochvolv1.Snapshot, error) {
	if source.GetSnapshot() == nil {
		volume, err := c.getVolume(ctx, source.GetVolume().GetVolumeId())
		return volume, nil, err
	}
	snapshot, err := c.getSourceSnapshot(ctx, source.GetSnapshot().GetSnapshotId())
	if err != nil {
		return nil, nil, err
	}
	volume, err := c.cluster.GetVolume(ctx, snapshot.Volume)
	return volume, snapshot, err
}

func (c *Controller) getSourceSnapshot(ctx context.Context, handle string) (*epochvolv1.Snapshot, error) {
	snapshots, err := c.findSnapshots(ctx, handle)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, status.Errorf(codes.NotFound, "snapshot %q does not exist", handle)
	}
	if snapshots[0].IsUncompared {
		// This code tells the caller to repeat the call.
		return nil, status.Errorf(codes.Unavailable, "snapshot %q cannot be copied until the copies of volume %s have been "+
			"compared after its failover; `epochvol failover show %[2]s` prints the report", handle, snapshots[0].Volume)
	}
	return snapshots[0], nil
}

// createFromSource modifies creation, and sends it as a clone or a restore of the content source of request.
func (c *Controller) createFromSource(
	ctx context.Context, request *spec.CreateVolumeRequest, creation *epochvolv1.CreateVolumesRequest,
) error {
	name, handle := creation.Names[0], getSourceHandle(request)
	source, snapshot, err := c.getContentSource(ctx, request.VolumeContentSource)
	if err != nil {
		return err
	}
	if source.Tenant != creation.Tenant {
		return status.Errorf(codes.InvalidArgument, "source %s has the tenant %q, and the StorageClass has %q",
			handle, source.Tenant, creation.Tenant)
	}
	if err := c.checkSourceEncryption(ctx, request, source, snapshot); err != nil {
		return err
	}
	// A volume can be larger than its claim's request, which is all that Kubernetes compares.
	sourceBytes := cmp.Or(snapshot.GetSizeBytes(), source.SizeBytes)
	if limitBytes := request.GetCapacityRange().GetLimitBytes(); limitBytes != 0 && sourceBytes > uint64(limitBytes) {
		return status.Errorf(codes.OutOfRange,
			"source %s has %d bytes, above limit_bytes=%d", handle, sourceBytes, limitBytes)
	}
	creation.Names, creation.SizeBytes = nil, max(creation.SizeBytes, sourceBytes)
	creation.Clone = &epochvolv1.Clone{
		Names: []string{name}, Source: formatTarget(source.Name), Origin: handle,
		Snapshot: snapshot.GetName(), SnapshotId: snapshot.GetId(), OmitsSourceSettings: true,
		SourceGenerations: map[string]uint64{source.Id: source.Generation},
	}
	_, err = c.cluster.CreateVolumes(ctx, creation)
	if creation.Group == "" || connect.CodeOf(err) != connect.CodeAlreadyExists {
		return err
	}
	if _, err := c.cluster.GetVolume(ctx, name); !isNotFound(err) {
		return err // The volume's name is in use, and not only the group's.
	}
	if snapshot == nil {
		return status.Errorf(codes.InvalidArgument, "the clone of a claim cannot join the existing group %s: "+
			"use a VolumeSnapshot as its source, or another %s", creation.Group, GroupAnnotation)
	}
	creation.Clone, creation.Restore = nil, &epochvolv1.Restore{Name: name, Source: handle}
	_, err = c.cluster.CreateVolumes(ctx, creation)
	return err
}

// waitForContent returns once volume has its source's content in two regions.
func (c *Controller) waitForContent(ctx context.Context, volume *epochvolv1.Volume) error {
	if volume.GetRestoreSource() != "" {
		return c.waitForRestore(ctx, volume)
	}
	// A clone starts in its source's region. A pod that was placed there would be evicted by the move.
	volumes, err := c.cluster.WaitUntilMoved(ctx, []string{volume.Name}, nil)
	// These codes tell the caller to repeat the call.
	if err != nil {
		return status.Errorf(codes.Unavailable, "wait for clone %s: %v", volume.Name, err)
	}
	if len(volumes) == 0 || volumes[0].Id != volume.Id {
		return status.Errorf(codes.Aborted, "clone %s was deleted before it was served", volume.Name)
	}
	return nil
}
