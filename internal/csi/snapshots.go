package csi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
)

// formatTarget selects a volume even if a group has the same name.
func formatTarget(volumeName string) string { return epochvolv1.VolumeTargetPrefix + volumeName }

// listSnapshots returns the snapshots that Kubernetes may have: those of volumeName, or all if that is empty.
func (c *Controller) listSnapshots(ctx context.Context, volumeName string) ([]*epochvolv1.Snapshot, error) {
	request := &epochvolv1.ListSnapshotsRequest{}
	if volumeName != "" {
		request.Target = formatTarget(volumeName)
	}
	response, err := c.cluster.ListSnapshots(ctx, request)
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	return slices.DeleteFunc(response.GetSnapshots(), isForOtherVolume), nil
}

// findSnapshots returns the snapshot that has handle, or none.
func (c *Controller) findSnapshots(ctx context.Context, handle string) (snapshots []*epochvolv1.Snapshot, err error) {
	if volumeName, _, _ := strings.Cut(handle, "+"); config.ValidateName("volume", volumeName) == nil {
		snapshots, err = c.listSnapshots(ctx, volumeName)
	}
	return slices.DeleteFunc(snapshots, func(snapshot *epochvolv1.Snapshot) bool {
		return formatSnapshotHandle(snapshot) != handle
	}), err
}

// CreateSnapshot returns once another region has the snapshot. Until then its point in the write
// order may be open, and a failover could remove it.
func (c *Controller) CreateSnapshot(
	ctx context.Context, request *spec.CreateSnapshotRequest,
) (*spec.CreateSnapshotResponse, error) {
	if err := requireField("name", request.GetName()); err != nil {
		return nil, err
	}
	for key := range request.GetParameters() {
		if !strings.HasPrefix(key, reservedParameterPrefix) {
			return nil, status.Errorf(codes.InvalidArgument, "VolumeSnapshotClass has the parameter %s, expected none", key)
		}
	}
	volume, err := c.getVolume(ctx, request.GetSourceVolumeId())
	if err != nil {
		return nil, err
	}
	if err := c.checkSnapshotSource(ctx, request.Name, volume.Name); err != nil {
		return nil, err
	}
	target, name := formatTarget(volume.Name), getSnapshotName(request.Name, volume.Name)
	_, err = c.cluster.CreateSnapshot(ctx, &epochvolv1.CreateSnapshotRequest{Target: target, VolumeId: volume.Id, Name: name})
	if err != nil && connect.CodeOf(err) != connect.CodeAlreadyExists {
		return nil, err
	}
	snapshots, err := c.cluster.WaitUntilSnapshotReady(ctx, target, name, nil)
	if err != nil {
		// This code tells the caller that the snapshot may exist.
		return nil, status.Errorf(codes.Unavailable, "wait for snapshot %s of volume %s: %v", name, volume.Name, err)
	}
	return &spec.CreateSnapshotResponse{Snapshot: convertSnapshot(snapshots[0], GetHandle(volume))}, nil
}

// checkSnapshotSource refuses a requestName that was used for another volume than volumeName.
func (c *Controller) checkSnapshotSource(ctx context.Context, requestName, volumeName string) error {
	snapshots, err := c.listSnapshots(ctx, "")
	for _, snapshot := range snapshots {
		if snapshot.Volume != volumeName && snapshot.Name == getSnapshotName(requestName, snapshot.Volume) {
			return status.Errorf(codes.AlreadyExists, "snapshot %s already exists for volume %s", requestName, snapshot.Volume)
		}
	}
	return err
}

func convertSnapshot(snapshot *epochvolv1.Snapshot, source Handle) *spec.Snapshot {
	return &spec.Snapshot{
		SnapshotId: formatSnapshotHandle(snapshot), SourceVolumeId: source.String(),
		SizeBytes: int64(snapshot.SizeBytes), CreationTime: snapshot.CreateTime, ReadyToUse: snapshot.IsReady,
	}
}

func (c *Controller) DeleteSnapshot(
	ctx context.Context, request *spec.DeleteSnapshotRequest,
) (*spec.DeleteSnapshotResponse, error) {
	snapshots, err := c.findSnapshots(ctx, request.GetSnapshotId())
	if err := cmp.Or(requireField("snapshot_id", request.GetSnapshotId()), err); err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		if err := c.checkSnapshotUnshared(ctx, snapshot); err != nil {
			return nil, err
		}
		_, err := c.cluster.DeleteSnapshot(ctx, &epochvolv1.DeleteSnapshotRequest{
			Target: formatTarget(snapshot.Volume), Name: snapshot.Name, Id: snapshot.Id,
		})
		if err != nil && !isNotFound(err) {
			return nil, err
		}
	}
	return &spec.DeleteSnapshotResponse{}, nil
}

// checkSnapshotUnshared refuses a snapshot that also has a handle for another volume of its group,
// because the cluster deletes a snapshot for all of its volumes. Those of the driver have one handle.
func (c *Controller) checkSnapshotUnshared(ctx context.Context, snapshot *epochvolv1.Snapshot) error {
	if snapshot.Group == "" {
		return nil
	}
	listing, err := c.cluster.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{Target: epochvolv1.GroupTargetPrefix + snapshot.Group})
	if err != nil && !isNotFound(err) {
		return err
	}
	for _, other := range listing.GetSnapshots() {
		if other.Id == snapshot.Id && other.Volume != snapshot.Volume && !isForOtherVolume(other) {
			return status.Errorf(codes.FailedPrecondition, "snapshot %s also covers volume %s: "+
				"`epochvol snapshot delete` deletes it for the whole group %s", snapshot.Name, other.Volume, snapshot.Group)
		}
	}
	return nil
}

// ListSnapshots orders the snapshots by handle. A token is the handle of a page's first entry.
func (c *Controller) ListSnapshots(
	ctx context.Context, request *spec.ListSnapshotsRequest,
) (*spec.ListSnapshotsResponse, error) {
	token, maxEntryCount := request.GetStartingToken(), int(request.GetMaxEntries())
	if maxEntryCount < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "max_entries=%d is negative", maxEntryCount)
	}
	if token != "" && !strings.Contains(token, "+") {
		return nil, status.Errorf(codes.Aborted, "starting_token %q is not a next_token of this driver", token)
	}
	snapshots, err := c.selectSnapshots(ctx, request.GetSnapshotId(), request.GetSourceVolumeId())
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *spec.Snapshot) bool { return snapshot.SnapshotId < token })
	slices.SortFunc(snapshots, func(a, b *spec.Snapshot) int { return cmp.Compare(a.SnapshotId, b.SnapshotId) })
	response := &spec.ListSnapshotsResponse{}
	if maxEntryCount > 0 && len(snapshots) > maxEntryCount {
		snapshots, response.NextToken = snapshots[:maxEntryCount], snapshots[maxEntryCount].SnapshotId
	}
	for _, snapshot := range snapshots {
		response.Entries = append(response.Entries, &spec.ListSnapshotsResponse_Entry{Snapshot: snapshot})
	}
	return response, nil
}

// selectSnapshots returns the snapshots that match both handles. An empty handle matches all.
func (c *Controller) selectSnapshots(
	ctx context.Context, snapshotHandle, sourceHandle string,
) (selected []*spec.Snapshot, err error) {
	var snapshots []*epochvolv1.Snapshot
	if snapshotHandle != "" {
		snapshots, err = c.findSnapshots(ctx, snapshotHandle)
	} else {
		source, _ := ParseHandle(sourceHandle) // An invalid handle matches no volume below.
		snapshots, err = c.listSnapshots(ctx, source.Name)
	}
	if err != nil {
		return nil, err
	}
	snapshotsByVolume := map[string][]*epochvolv1.Snapshot{}
	for _, snapshot := range snapshots {
		snapshotsByVolume[snapshot.Volume] = append(snapshotsByVolume[snapshot.Volume], snapshot)
	}
	volumes, err := c.cluster.ListExistingVolumes(ctx, slices.Collect(maps.Keys(snapshotsByVolume)))
	for _, volume := range volumes {
		if source := GetHandle(volume); sourceHandle == "" || sourceHandle == source.String() {
			for _, snapshot := range snapshotsByVolume[volume.Name] {
				selected = append(selected, convertSnapshot(snapshot, source))
			}
		}
	}
	return selected, err
}
