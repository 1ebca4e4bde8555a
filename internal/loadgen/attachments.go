package loadgen

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/client"
)

// attachmentConcurrency lets the client merge that many changes into one request.
const attachmentConcurrency = client.MaxNamesPerRequest

// attachVolumes attaches each volume of an attached set that isSelected accepts.
func (r *Run) attachVolumes(ctx context.Context, isSelected func(*volume) bool) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(attachmentConcurrency)
	for _, v := range r.volumes {
		if v.set.IsAttached && v.attachment.Load() == nil && isSelected(v) {
			workers.Go(func() error { return v.attachVolume(ctx) })
		}
	}
	return workers.Wait()
}

// attachVolume fails if another client holds the volume. It replaces the attachment of a killed
// run, and one that a rebuild of the quorum has fenced.
func (v *volume) attachVolume(ctx context.Context) error {
	options := client.AttachOptions{VolumeID: v.getListing().GetId()}
	attachment, err := v.run.client.AttachVolume(ctx, v.name, options)
	if err != nil {
		return err
	}
	if fenced := v.attachment.Swap(attachment); fenced != nil {
		return fenced.Release()
	}
	return nil
}

// getAttachmentID returns 0 for a volume without an attachment.
func (v *volume) getAttachmentID() uint64 {
	if attachment := v.attachment.Load(); attachment != nil {
		return attachment.GetID()
	}
	return 0
}

// releaseVolumes returns the first error. It gives up on the remaining volumes then, since each
// release would wait for its own timeout.
func (r *Run) releaseVolumes() error {
	workers, ctx := errgroup.WithContext(context.Background())
	workers.SetLimit(attachmentConcurrency)
	for _, v := range r.volumes {
		if attachment := v.attachment.Load(); attachment != nil && ctx.Err() == nil {
			workers.Go(attachment.Release)
		}
	}
	return workers.Wait()
}

// replaceFencedAttachment returns dialError, joined with the error of a new attachment if it needs one.
func (v *volume) replaceFencedAttachment(ctx context.Context, dialError error) error {
	if !errors.Is(dialError, client.ErrFenced) {
		return dialError
	}
	return errors.Join(dialError, v.attachVolume(ctx))
}
