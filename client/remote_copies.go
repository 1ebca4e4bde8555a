package client

import (
	"context"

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
