package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// UpdateVolume returns once the new mode, tenant and limits hold. WaitUntilMoved waits for a new
// home region, WaitUntilStandbyMoved for a new standby region, and WaitUntilMirrored for a change
// of the local copies.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) UpdateVolume(
	ctx context.Context, request *epochvolv1.UpdateVolumeRequest,
) (*epochvolv1.UpdateVolumeResponse, error) {
	response, err := callHedged(ctx, c, adminService.UpdateVolume, assignRequestID(request))
	for _, volume := range response.GetVolumes() {
		if expected := request.GetStandbyRegion(); expected != "" && volume.GetChosenStandbyRegion() != expected {
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"the chosen standby region of volume %s is %q, expected %q: another update has replaced it, "+
					"or the active controller runs an earlier release and has applied only the other settings",
				volume.GetName(), volume.GetChosenStandbyRegion(), expected))
		}
	}
	if err := checkRemoteCopiesApplied(request.GetRemoteCopies(), response.GetVolumes()); err != nil {
		return nil, err
	}
	return response, err
}

// WaitUntilStandbyMoved waits until each named volume is protected by a complete standby in the
// region where it belongs, or ctx ends. Volume.ChosenStandbyRegion defines that region.
func (c *Client) WaitUntilStandbyMoved(
	ctx context.Context, names []string, reportProgress ProgressFunc,
) ([]*epochvolv1.Volume, error) {
	return c.waitForVolumes(ctx, names, reportProgress, c.ListExistingVolumes, func(volume *epochvolv1.Volume) bool {
		return !isStandbyPending(volume)
	})
}

func isStandbyPending(volume *epochvolv1.Volume) bool {
	region := volume.GetChosenStandbyRegion()
	if region == volume.GetRegion() {
		region = volume.GetHomeRegion()
	}
	isComplete := volume.GetProtection() == "protected" && volume.GetIsStandbyComplete()
	return region != "" && (region != volume.GetStandbyRegion() || !isComplete)
}

// WaitUntilMirrored waits until each named volume has its number of local copies, or ctx ends.
// It does not wait for a volume that has no mirror or is away from home, which gets no second copy.
func (c *Client) WaitUntilMirrored(
	ctx context.Context, names []string, reportProgress ProgressFunc,
) ([]*epochvolv1.Volume, error) {
	return c.waitForVolumes(ctx, names, reportProgress, c.ListExistingVolumes, func(volume *epochvolv1.Volume) bool {
		return volume.GetIsServing() && !isMirrorPending(volume)
	})
}

func isMirrorPending(volume *epochvolv1.Volume) bool {
	canHaveCopy := volume.GetMirrorNode() != "" && volume.GetRegion() == volume.GetHomeRegion()
	return canHaveCopy && volume.GetIsMirrorComplete() != (volume.GetLocalCopies() > 1)
}
