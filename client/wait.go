package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

// The interval between polls grows from initialPollInterval to maxPollInterval.
const (
	initialPollInterval = 10 * time.Millisecond
	maxPollInterval     = 250 * time.Millisecond
)

// Progress is the state of a wait after one poll.
type Progress struct {
	CompletedCount int
	TotalCount     int
	// TransferredBytes is the backfill that the pending volumes have received so far.
	TransferredBytes uint64
	// Detail names one pending item and, if the cluster reports it, why it is blocked.
	Detail string
}

// ProgressFunc receives the Progress of each poll, on the waiting goroutine. It may be nil.
type ProgressFunc func(Progress)

// WaitUntilServing waits until the owner of each named volume serves its present epoch and size,
// or ctx ends. It returns the volumes in the order of names.
func (c *Client) WaitUntilServing(ctx context.Context, names []string, reportProgress ProgressFunc) ([]*epochvolv1.Volume, error) {
	return c.waitForVolumes(ctx, names, reportProgress, c.listNamedVolumes, (*epochvolv1.Volume).GetIsServing)
}

// WaitUntilMoved waits until no named volume is moving and each is served, or ctx ends. It returns
// the volumes in the order of names, omitting any that has been deleted. A failover may
// supersede a move, so the caller should check each volume's region.
func (c *Client) WaitUntilMoved(ctx context.Context, names []string, reportProgress ProgressFunc) ([]*epochvolv1.Volume, error) {
	return c.waitForVolumes(ctx, names, reportProgress, c.ListExistingVolumes, func(volume *epochvolv1.Volume) bool {
		return volume.GetTargetRegion() == "" && volume.GetIsServing()
	})
}

func (c *Client) waitForVolumes(ctx context.Context, names []string, reportProgress ProgressFunc,
	listVolumes func(context.Context, []string) ([]*epochvolv1.Volume, error), isComplete func(*epochvolv1.Volume) bool,
) ([]*epochvolv1.Volume, error) {
	completedVolumes := make(map[string]*epochvolv1.Volume, len(names))
	pendingNames := names
	err := pollUntilComplete(ctx, reportProgress, func() (Progress, error) {
		volumes, err := listVolumes(ctx, pendingNames)
		if err != nil {
			return Progress{}, err
		}
		progress := Progress{TotalCount: len(names)}
		pendingNames = nil
		var exampleVolume *epochvolv1.Volume
		for _, volume := range volumes {
			if isComplete(volume) {
				completedVolumes[volume.GetName()] = volume
				continue
			}
			pendingNames = append(pendingNames, volume.GetName())
			progress.TransferredBytes += volume.GetBackfill().GetTransferredBytes()
			progress.TransferredBytes += volume.GetMirrorBackfill().GetTransferredBytes()
			progress.TransferredBytes += volume.GetWitnessBackfill().GetTransferredBytes()
			if exampleVolume == nil || (exampleVolume.GetBlockedReason() == "" && volume.GetBlockedReason() != "") {
				exampleVolume = volume
			}
		}
		progress.CompletedCount = len(names) - len(pendingNames)
		if exampleVolume != nil {
			progress.Detail = describePendingVolume(exampleVolume)
		}
		return progress, nil
	})
	if err != nil {
		return nil, err
	}
	var volumes []*epochvolv1.Volume
	for _, name := range names {
		if volume := completedVolumes[name]; volume != nil {
			volumes = append(volumes, volume)
		}
	}
	return volumes, nil
}

func describePendingVolume(volume *epochvolv1.Volume) string {
	switch {
	case volume.GetBlockedReason() != "":
		return fmt.Sprintf("%s is blocked: %s", volume.GetName(), volume.GetBlockedReason())
	case volume.GetIsCloning():
		return fmt.Sprintf("%s waits until another region holds its data", volume.GetName())
	case volume.GetTargetRegion() != "":
		return fmt.Sprintf("%s is moving to %s", volume.GetName(), volume.GetTargetRegion())
	case volume.GetIsServing() && isWitnessPending(volume):
		return fmt.Sprintf("%s waits for the copy on its witness %s", volume.GetName(), volume.GetWitnessNode())
	case volume.GetIsServing() && isMirrorPending(volume):
		return fmt.Sprintf("%s waits for its mirror %s", volume.GetName(), volume.GetMirrorNode())
	case volume.GetIsServing() && isStandbyPending(volume):
		return fmt.Sprintf("%s waits for its standby's copy", volume.GetName())
	}
	return fmt.Sprintf("%s is not yet served by %s", volume.GetName(), volume.GetNode())
}

// listNamedVolumes returns no volume for no names. An unknown name is an error.
func (c *Client) listNamedVolumes(ctx context.Context, names []string) ([]*epochvolv1.Volume, error) {
	if len(names) == 0 {
		return nil, nil
	}
	response, err := c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: names})
	return response.GetVolumes(), err
}

// ListExistingVolumes returns those of the named volumes that exist. The error is
// connect.CodeUnavailable if the cluster cannot tell that for one of them.
func (c *Client) ListExistingVolumes(ctx context.Context, names []string) ([]*epochvolv1.Volume, error) {
	listing, err := c.listKnownVolumes(ctx, names)
	if err != nil {
		return nil, err
	}
	for _, name := range listing.GetUnavailableNames() {
		// This call is repeated until the cluster can tell.
		if volume, err := c.GetVolume(ctx, name); err == nil {
			listing.Volumes = append(listing.Volumes, volume)
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			return nil, err
		}
	}
	return listing.GetVolumes(), nil
}

// listKnownVolumes lists names, of which none fails the others.
func (c *Client) listKnownVolumes(ctx context.Context, names []string) (*epochvolv1.ListVolumesResponse, error) {
	if len(names) == 0 {
		return &epochvolv1.ListVolumesResponse{}, nil
	}
	return c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: names, OmitsUnknownNames: true})
}

// WaitUntilSnapshotReady waits until a remote follower holds the snapshot name of the volume or
// group target, or ctx ends. It returns one Snapshot for each volume.
func (c *Client) WaitUntilSnapshotReady(ctx context.Context, target, name string, reportProgress ProgressFunc) ([]*epochvolv1.Snapshot, error) {
	var snapshots []*epochvolv1.Snapshot
	err := pollUntilComplete(ctx, reportProgress, func() (progress Progress, err error) {
		if snapshots, err = c.GetSnapshot(ctx, target, name); err != nil {
			return Progress{}, err
		}
		progress.TotalCount = len(snapshots)
		var pendingNames []string
		for _, snapshot := range snapshots {
			if snapshot.GetIsReady() {
				progress.CompletedCount++
			} else {
				progress.Detail = fmt.Sprintf("no remote follower holds snapshot %s of %s yet", name, snapshot.GetVolume())
				pendingNames = append(pendingNames, snapshot.GetVolume())
			}
		}
		volumes, _ := c.ListExistingVolumes(ctx, pendingNames) // A failure only hides this poll's progress.
		for _, volume := range volumes {
			progress.TransferredBytes += volume.GetBackfill().GetTransferredBytes()
		}
		return progress, nil
	})
	if err != nil {
		return nil, err
	}
	return snapshots, nil
}

// GetSnapshot returns the snapshot name of the volume or group target, as one Snapshot for each
// volume. An unknown snapshot is an error with connect.CodeNotFound.
func (c *Client) GetSnapshot(ctx context.Context, target, name string) ([]*epochvolv1.Snapshot, error) {
	response, err := c.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{Target: target})
	if err != nil {
		return nil, err
	}
	snapshots := slices.DeleteFunc(response.GetSnapshots(), func(snapshot *epochvolv1.Snapshot) bool { return snapshot.GetName() != name })
	if len(snapshots) == 0 {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q has no snapshot %q", target, name))
	}
	return snapshots, nil
}

// GetNode returns one storage node. An unknown name is an error with connect.CodeNotFound.
func (c *Client) GetNode(ctx context.Context, name string) (*epochvolv1.Node, error) {
	status, err := c.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	return findNode(status, name)
}

func findNode(status *epochvolv1.GetStatusResponse, name string) (*epochvolv1.Node, error) {
	for _, node := range status.GetNodes() {
		if node.GetName() == name {
			return node, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("node %q does not exist", name))
}

// WaitUntilDrained waits until the node name has no role in any group and other nodes serve its volumes, or ctx ends.
func (c *Client) WaitUntilDrained(ctx context.Context, name string, reportProgress ProgressFunc) error {
	return c.WaitUntilNodesDrained(ctx, []string{name}, reportProgress)
}

// WaitUntilNodesDrained is WaitUntilDrained for several nodes.
func (c *Client) WaitUntilNodesDrained(ctx context.Context, names []string, reportProgress ProgressFunc) error {
	response, err := c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
	if err != nil {
		return err
	}
	var movingNames []string
	for _, volume := range response.GetVolumes() {
		if slices.Contains(names, volume.GetNode()) {
			movingNames = append(movingNames, volume.GetName())
		}
	}
	if err := c.waitUntilRolesRemoved(ctx, names, reportProgress); err != nil {
		return err
	}
	_, err = c.waitForVolumes(ctx, movingNames, reportProgress, c.ListExistingVolumes, (*epochvolv1.Volume).GetIsServing)
	return err
}

func (c *Client) waitUntilRolesRemoved(ctx context.Context, names []string, reportProgress ProgressFunc) error {
	maxRoleCount, wasDraining := 0, map[string]bool{}
	return pollUntilComplete(ctx, reportProgress, func() (Progress, error) {
		status, err := c.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		if err != nil {
			return Progress{}, err
		}
		progress, roleCount := Progress{TransferredBytes: status.GetBackfill().GetTransferredBytes()}, 0
		for _, name := range names {
			node, err := findNode(status, name)
			if err != nil {
				return Progress{}, err
			}
			if wasDraining[name] && node.GetState() == "up" {
				return Progress{}, connect.NewError(connect.CodeAborted, fmt.Errorf("the drain of node %s was cancelled", name))
			}
			wasDraining[name] = wasDraining[name] || node.GetState() == "draining"
			if roleCount == 0 || node.GetBlockedReason() != "" {
				progress.Detail = describeDrainingNode(node)
			}
			roleCount += int(node.GetOwnerCount() + node.GetStandbyCount() + node.GetWitnessCount() + node.GetMirrorCount())
			roleCount += int(node.GetLostWriteListCount())
		}
		maxRoleCount = max(maxRoleCount, roleCount)
		progress.CompletedCount, progress.TotalCount = maxRoleCount-roleCount, maxRoleCount
		return progress, nil
	})
}

func describeDrainingNode(node *epochvolv1.Node) string {
	detail := fmt.Sprintf("%s has %d owner, %d standby, %d witness and %d mirror roles",
		node.GetName(), node.GetOwnerCount(), node.GetStandbyCount(), node.GetWitnessCount(), node.GetMirrorCount())
	if listCount := node.GetLostWriteListCount(); listCount > 0 {
		detail += fmt.Sprintf(", and the lost writes of %d groups", listCount)
	}
	if node.GetBlockedReason() != "" {
		detail += ", and " + node.GetBlockedReason()
	}
	return detail
}

// pollUntilComplete calls pollOnce until it reports every item complete or fails, or ctx ends.
func pollUntilComplete(ctx context.Context, reportProgress ProgressFunc, pollOnce func() (Progress, error)) error {
	var lastProgress Progress
	for interval := initialPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		progress, err := pollOnce()
		if err == nil {
			lastProgress = progress
			if reportProgress != nil {
				reportProgress(progress)
			}
			if progress.CompletedCount == progress.TotalCount {
				return nil
			}
			if clock.SleepFor(ctx, interval) {
				continue
			}
			err = context.Cause(ctx)
		} else if errors.Is(ctx.Err(), context.Canceled) {
			err = context.Cause(ctx)
		}
		if lastProgress.TotalCount == 0 {
			return err
		}
		return fmt.Errorf("%d of %d complete (%s): %w", lastProgress.CompletedCount, lastProgress.TotalCount, lastProgress.Detail, err)
	}
}
