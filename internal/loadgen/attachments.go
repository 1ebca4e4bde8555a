package loadgen

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// attachmentConcurrency lets the client merge that many changes into one request.
const attachmentConcurrency = client.MaxNamesPerRequest

// claimVolumes checks the reused volumes before it changes their attachments, since an attachment
// would fence the clients of another program's volume. Only a reservation, which a rebuild of the
// quorum leaves and which admits no reader, is replaced first.
func (r *Run) claimVolumes(ctx context.Context) error {
	isReserved := func(v *volume) bool { return v.findHolder() != nil && v.findHolder().GetId() == 0 }
	if err := r.attachVolumes(ctx, isReserved); err != nil {
		return err
	}
	if err := r.checkReusedVolumes(ctx); err != nil {
		return err
	}
	// A set without attachments needs one briefly, to replace that of a killed run.
	needsAttachment := func(v *volume) bool { return v.set.IsAttached || v.findHolder() != nil }
	if err := r.attachVolumes(ctx, needsAttachment); err != nil {
		return err
	}
	return r.releaseVolumes(func(v *volume) bool { return !v.set.IsAttached })
}

// findHolder returns the exclusive attachment in the volume's last listing, or nil.
func (v *volume) findHolder() *epochvolv1.Attachment {
	if attachments := v.getListing().GetAttachments(); len(attachments) > 0 && !attachments[0].GetIsShared() {
		return attachments[0]
	}
	return nil
}

// attachVolumes attaches each volume that isSelected accepts.
func (r *Run) attachVolumes(ctx context.Context, isSelected func(*volume) bool) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(attachmentConcurrency)
	for _, v := range r.volumes {
		if v.attachment.Load() == nil && isSelected(v) {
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
func (r *Run) releaseVolumes(isSelected func(*volume) bool) error {
	workers, ctx := errgroup.WithContext(context.Background())
	workers.SetLimit(attachmentConcurrency)
	for _, v := range r.volumes {
		if v.attachment.Load() != nil && isSelected(v) && ctx.Err() == nil {
			workers.Go(v.attachment.Swap(nil).Release)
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
