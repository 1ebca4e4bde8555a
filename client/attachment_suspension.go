package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

const (
	// lineageMask selects the bits of an attachment's ID that a resumption keeps.
	lineageMask uint64 = math.MaxUint32 << 32
	// UnknownAttachmentID is the AttachOptions.ResumedID of an attachment that a release without
	// Device.GetAttachmentID has made. It matches any suspended attachment of this host.
	UnknownAttachmentID uint64 = 1
	// unrecordedAttachmentID stands for a shared attachment that the cluster could not record before its upgrade.
	unrecordedAttachmentID uint64 = 2
)

// GetAttachmentID returns the AttachOptions.ResumedID of a device from AttachDevice. A resumption
// keeps it, except the first one after an upgrade.
func (d *Device) GetAttachmentID() uint64 {
	return cmp.Or(d.attachment.id&lineageMask, unrecordedAttachmentID)
}

// SuspendAttachment is Close, except that the volume stays attached to this host, as after a crash.
// AttachOptions.IsResuming continues the attachment, and Close still releases it.
func (d *Device) SuspendAttachment() {
	d.stopRequests()
	if d.attachment.id != 0 {
		_ = d.attachment.lock.Close() // This fails only if it is already closed.
	}
}

func isInLineage(listed *epochvolv1.Attachment, resumedID uint64) bool {
	return listed.GetId() != reservationID &&
		(resumedID == UnknownAttachmentID || listed.GetId()&lineageMask == resumedID&lineageMask)
}

// resumeAttachment gives own the lineage of resumedID, and returns those of abandoned that own replaces.
func resumeAttachment(
	volume *epochvolv1.Volume, abandoned []*epochvolv1.Attachment, own *epochvolv1.Attachment, resumedID uint64,
) ([]*epochvolv1.Attachment, error) {
	isShared := slices.ContainsFunc(volume.GetAttachments(), (*epochvolv1.Attachment).GetIsShared)
	if resumedID == unrecordedAttachmentID && (volume.GetAttachmentVersion() == 0 || isShared) {
		return abandoned, nil
	}
	for _, listed := range abandoned {
		if isInLineage(listed, resumedID) {
			own.Id = listed.GetId()&lineageMask | own.GetId()&^lineageMask
			return []*epochvolv1.Attachment{listed}, nil
		}
	}
	return nil, createFencedError(volume)
}

// ReleaseSuspendedAttachments releases the attachment of the volume name that options could resume,
// or without options.ResumedID every suspended one of this host. It also releases the reservation
// that a rebuild of the quorum has left for this host.
func (c *Client) ReleaseSuspendedAttachments(name string, options AttachOptions) error {
	own, err := createAttachment(options)
	if err != nil {
		return err
	}
	isKept := func(listed *epochvolv1.Attachment) bool {
		return listed.GetId() != reservationID && !isInLineage(listed, cmp.Or(options.ResumedID, UnknownAttachmentID))
	}
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	err = c.releaseSelected(ctx, name, func(volume *epochvolv1.Volume) ([]*epochvolv1.Attachment, error) {
		if volume.AttachmentVersion == nil {
			return nil, errNotUpgraded
		}
		abandoned, err := listAbandoned(volume, own)
		return slices.DeleteFunc(abandoned, isKept), err
	})
	if errors.Is(err, errNotUpgraded) {
		return nil // The cluster records no attachment yet.
	}
	return convertReleaseError(name, err)
}
