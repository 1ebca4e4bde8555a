package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/nbd"
)

const ownerPollInterval = 2 * time.Second

// LocateSnapshot returns the snapshot name of one volume, and the name of the node in its URI.
func (c *Client) LocateSnapshot(ctx context.Context, volumeName, name string) (*epochvolv1.Snapshot, string, error) {
	for {
		volume, err := c.GetVolume(ctx, volumeName)
		if err != nil {
			return nil, "", err
		}
		snapshots, err := c.GetSnapshot(ctx, epochvolv1.VolumeTargetPrefix+volumeName, name)
		if err != nil {
			return nil, "", err
		}
		index := slices.IndexFunc(snapshots, func(s *epochvolv1.Snapshot) bool { return s.GetVolume() == volumeName })
		if index < 0 {
			return nil, "", connect.NewError(connect.CodeNotFound, fmt.Errorf("snapshot %q has no volume %q", name, volumeName))
		}
		// The addresses differ if the volume has moved between the two calls.
		if getAddress(snapshots[index].GetUri()) == getAddress(volume.GetUri()) {
			return snapshots[index], volume.GetNode(), nil
		}
	}
}

// WaitUntilOwnerChanged returns true once the volume is deleted or its owner is not at the address
// of uri, or false once ctx ends.
func (c *Client) WaitUntilOwnerChanged(ctx context.Context, volumeName, uri string) bool {
	// All calls poll at the same times, and so share their requests.
	for clock.SleepFor(ctx, time.Until(time.Now().Truncate(ownerPollInterval).Add(ownerPollInterval))) {
		volume, err := c.getVolumeInBatch(ctx, volumeName)
		if connect.CodeOf(err) == connect.CodeNotFound || err == nil && getAddress(volume.GetUri()) != getAddress(uri) {
			return true
		}
	}
	return false
}

// getAddress returns an empty string for an invalid URI, which the dial then reports.
func getAddress(uri string) string {
	parsed, _ := nbd.ParseURI(uri)
	return parsed.Address
}
