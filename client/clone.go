package client

import (
	"context"
	"slices"
	"strings"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// listSourceGenerations returns Clone.source_generations for the volume or group target. It is empty
// if target does not exist, which the clone's request then reports.
func (c *Client) listSourceGenerations(ctx context.Context, target string) (map[string]uint64, error) {
	var volumes []*epochvolv1.Volume
	var err error
	groupName, isGroup := strings.CutPrefix(target, epochvolv1.GroupTargetPrefix)
	volumeName, isVolume := strings.CutPrefix(target, epochvolv1.VolumeTargetPrefix)
	if !isGroup {
		volumes, err = c.ListExistingVolumes(ctx, []string{volumeName})
	}
	if err == nil && !isVolume && len(volumes) == 0 {
		var listing *epochvolv1.ListVolumesResponse
		listing, err = c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
		volumes = slices.DeleteFunc(listing.GetVolumes(), func(volume *epochvolv1.Volume) bool {
			return volume.GetGroup() != groupName
		})
	}
	generations := map[string]uint64{}
	for _, volume := range volumes {
		generations[volume.GetId()] = volume.GetGeneration()
	}
	return generations, err
}
