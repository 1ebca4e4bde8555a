package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

// attachmentBatchers merge the calls of the volumes that are attached or released together.
type attachmentBatchers struct {
	lookups batcher[string, *epochvolv1.ListVolumesResponse]
	changes batcher[*epochvolv1.AttachmentChange, []*epochvolv1.AttachmentResult]
}

// UpdateAttachments returns one result for each change. ChangeAttachments also waits for a slow fence.
func (c *Client) UpdateAttachments(
	ctx context.Context, request *epochvolv1.UpdateAttachmentsRequest,
) (*epochvolv1.UpdateAttachmentsResponse, error) {
	return callHedged(ctx, c, adminService.UpdateAttachments, request)
}

// ChangeAttachments returns the volume's attachment version once the clients that change excludes
// are fenced. Concurrent calls share requests.
func (c *Client) ChangeAttachments(ctx context.Context, change *epochvolv1.AttachmentChange) (uint64, error) {
	return c.changeAttachmentsUntil(ctx, change, getDeadline(ctx, c.retryTimeout))
}

// getDeadline returns the deadline of ctx or, if it has none, the end of defaultTimeout.
func getDeadline(ctx context.Context, defaultTimeout time.Duration) time.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return deadline
	}
	return time.Now().Add(defaultTimeout)
}

// changeAttachmentsUntil returns ErrFenced if another change removes the addition before its fence ends.
func (c *Client) changeAttachmentsUntil(
	ctx context.Context, change *epochvolv1.AttachmentChange, deadline time.Time,
) (uint64, error) {
	for isCommitted := false; ; {
		results, index, err := c.attachmentBatchers.changes.submitItem(ctx, change, c.sendAttachmentChanges)
		if err == nil {
			err = results[index].GetError()
			isCommitted = isCommitted || results[index].GetAttachmentVersion() != 0
		}
		switch code := connect.CodeOf(err); {
		case err == nil:
			return results[index].GetAttachmentVersion(), nil
		case code == connect.CodeAborted && isCommitted:
			return 0, fmt.Errorf("%w: the attachment was removed before it was ready", ErrFenced)
		case code != connect.CodeUnavailable || !time.Now().Before(deadline) || !clock.SleepFor(ctx, minimumRetryDelay):
			return 0, err
		}
	}
}

func (c *Client) sendAttachmentChanges(
	ctx context.Context, changes []*epochvolv1.AttachmentChange,
) ([]*epochvolv1.AttachmentResult, error) {
	response, err := c.UpdateAttachments(ctx, &epochvolv1.UpdateAttachmentsRequest{Changes: changes})
	if resultCount := len(response.GetResults()); err == nil && resultCount != len(changes) {
		err = fmt.Errorf("the controller returned %d results, expected %d", resultCount, len(changes))
	}
	return response.GetResults(), err
}

// getVolumeInBatch is GetVolume, with requests that concurrent calls share.
func (c *Client) getVolumeInBatch(ctx context.Context, name string) (*epochvolv1.Volume, error) {
	listing, _, err := c.attachmentBatchers.lookups.submitItem(ctx, name, c.listKnownVolumes)
	if err != nil {
		return nil, err
	}
	volumes := listing.GetVolumes()
	index := slices.IndexFunc(volumes, func(volume *epochvolv1.Volume) bool { return volume.GetName() == name })
	if index < 0 {
		return c.GetVolume(ctx, name) // The cluster words the error.
	}
	return volumes[index], nil
}
