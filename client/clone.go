package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// listSourceGenerations returns Clone.source_generations for clone. It is empty if the source does
// not exist, which the clone's request then reports.
func (c *Client) listSourceGenerations(ctx context.Context, clone *epochvolv1.Clone) (map[string]uint64, error) {
	startTime := time.Now()
	volumes, err := c.listTargetVolumes(ctx, clone.Source)
	if err != nil {
		return nil, err
	}
	generations := map[string]uint64{}
	isLossy := func(fork *epochvolv1.Fork) bool { return !fork.GetIsLossless() }
	for _, volume := range volumes {
		generations[volume.GetId()] = volume.GetGeneration()
		if clone.Snapshot == "" && slices.ContainsFunc(volume.GetForks(), isLossy) {
			if err := c.checkNoLossSince(ctx, volume.GetName(), startTime); err != nil {
				return nil, err
			}
		}
	}
	return generations, nil
}

// checkNoLossSince returns an error if a failover after startTime may have lost writes of the volume
// name. A listing that was retried meanwhile already has the generation of that failover.
// It compares ages, so the clocks of client and controller may differ.
func (c *Client) checkNoLossSince(ctx context.Context, name string, startTime time.Time) error {
	listing, err := c.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{Name: name})
	if err != nil {
		return err
	}
	for _, failover := range listing.GetFailovers() {
		// The age is negative if list_time is absent, or the controller's clock was set back.
		commitTime := cmp.Or(failover.GetCommittedBeforeTime(), failover.GetFetchedTime())
		age := listing.GetListTime().AsTime().Sub(commitTime.AsTime())
		if failover.GetIsLossPossible() && commitTime != nil && age >= 0 && age < time.Since(startTime) {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"a failover may have lost acknowledged writes of %s (epoch %d may have begun during the command): "+
					"see `epochvol failover show %s`, and repeat the command to clone the present state",
				name, failover.GetNewEpoch(), name))
		}
	}
	return nil
}

// listTargetVolumes returns the volumes of the volume or group target.
func (c *Client) listTargetVolumes(ctx context.Context, target string) ([]*epochvolv1.Volume, error) {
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
	return volumes, err
}
