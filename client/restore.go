package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

// A restore fills a volume that was created with CreateVolumesRequest.Restore. The cluster refuses
// every other use of that volume until CompleteRestore.

const completionRetryInterval = 200 * time.Millisecond

// FillRestoringVolume attaches volume as host, which fences any earlier copy, and calls fill. It
// returns the request for CompleteRestore. If fill keeps the writes of an earlier attachment, it
// must write at least once, so that the completion waits for their replication too.
func (c *Client) FillRestoringVolume(
	ctx context.Context, volume *epochvolv1.Volume, host string, fill func(*Device) error,
) (*epochvolv1.UpdateVolumeRequest, error) {
	options := AttachOptions{Host: host, VolumeID: volume.GetId(), IsRestore: true, IsTakeover: true}
	device, err := c.AttachDevice(ctx, volume.GetName(), options)
	if err != nil {
		return nil, err
	}
	fillError := fill(device)
	request := &epochvolv1.UpdateVolumeRequest{
		Name: epochvolv1.VolumeTargetPrefix + volume.GetName(),
		RestoreCompletion: &epochvolv1.RestoreCompletion{
			VolumeId: volume.GetId(), Generation: device.GetGeneration(),
			LastSequence: device.GetNewestWrite().Sequence,
		},
	}
	return request, errors.Join(fillError, device.Close())
}

// CompleteRestore repeats request until another region holds the copy, or ctx ends. The error is
// connect.CodeFailedPrecondition if a failover may have lost a part of the copy.
func (c *Client) CompleteRestore(ctx context.Context, request *epochvolv1.UpdateVolumeRequest) error {
	for {
		_, err := c.UpdateVolume(ctx, request)
		if connect.CodeOf(err) != connect.CodeUnavailable || !clock.SleepFor(ctx, completionRetryInterval) {
			return err
		}
	}
}
