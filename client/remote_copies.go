package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// WaitUntilWitnessComplete waits until the witness of each named volume with two remote copies holds
// its copy, or ctx ends. It does not wait for a volume that has no witness, as while a region is down.
func (c *Client) WaitUntilWitnessComplete(
	ctx context.Context, names []string, reportProgress ProgressFunc,
) ([]*epochvolv1.Volume, error) {
	return c.waitForVolumes(ctx, names, reportProgress, c.ListExistingVolumes, func(volume *epochvolv1.Volume) bool {
		return volume.GetIsServing() && !isWitnessPending(volume)
	})
}

func isWitnessPending(volume *epochvolv1.Volume) bool {
	return volume.GetRemoteCopies() > 1 && volume.GetWitnessNode() != "" && !volume.GetIsWitnessComplete()
}

// checkRemoteCopiesApplied detects a controller that has ignored remoteCopies. It lists the value 0.
func checkRemoteCopiesApplied(remoteCopies uint32, volumes []*epochvolv1.Volume) error {
	if remoteCopies == 0 || len(volumes) == 0 || volumes[0].GetRemoteCopies() != 0 {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		"the active controller runs an earlier release, and has applied the request for volume %s without "+
			"remote_copies=%d: upgrade the controllers, and run `epochvol volume update %[1]s --remote-copies %d`",
		volumes[0].GetName(), remoteCopies))
}
