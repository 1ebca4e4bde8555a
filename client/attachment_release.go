package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// ReleaseHost returns once the volume name has no attachment of host, and every removed attachment is
// fenced. It refuses a volume that only other hosts have attached. hadAttachment is false if the
// volume had no attachment at all, so the call can be repeated.
func (c *Client) ReleaseHost(ctx context.Context, name, host string) (hadAttachment bool, err error) {
	err = c.releaseSelected(ctx, name, func(volume *epochvolv1.Volume) ([]*epochvolv1.Attachment, error) {
		selected := slices.DeleteFunc(slices.Clone(volume.GetAttachments()), func(listed *epochvolv1.Attachment) bool {
			return listed.GetHost() != host
		})
		hadAttachment = hadAttachment || len(selected) > 0
		if !hadAttachment && len(volume.GetAttachments()) > 0 {
			return nil, fmt.Errorf("it is %s, and not by host %q", epochvolv1.DescribeAttachments(volume.GetAttachments()), host)
		}
		return selected, nil
	})
	return hadAttachment, err
}

// releaseSelected removes the result of selectAttachments until a listing has none, because a
// resumption can replace an ID between the listing and the removal.
func (c *Client) releaseSelected(
	ctx context.Context, name string, selectAttachments func(*epochvolv1.Volume) ([]*epochvolv1.Attachment, error),
) error {
	for volumeID := ""; ; {
		volume, err := c.getVolumeInBatch(ctx, name)
		if err != nil {
			return err
		}
		selected, err := selectAttachments(volume)
		if err != nil {
			return err
		}
		volumeID = cmp.Or(volumeID, volume.GetId())
		// A change without IDs waits for the fence of whichever change has removed them.
		change := &epochvolv1.AttachmentChange{Name: name, VolumeId: volumeID, RemovedIds: listAttachmentIDs(selected)}
		if _, err := c.ChangeAttachments(ctx, change); err != nil || len(selected) == 0 {
			return err
		}
	}
}
