package client

import (
	"cmp"
	"context"
	"fmt"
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

// findLineage returns the attachment that resumedID identifies, or nil.
func findLineage(volume *epochvolv1.Volume, resumedID uint64) *epochvolv1.Attachment {
	for _, listed := range volume.GetAttachments() {
		if resumedID&lineageMask != 0 && isInLineage(listed, resumedID) {
			return listed
		}
	}
	return nil
}

// keepHostName gives own the host name of the attachment resumedID, if that is from this boot. After a
// reboot, a renamed machine is indistinguishable from a clone.
func keepHostName(volume *epochvolv1.Volume, own *epochvolv1.Attachment, resumedID uint64) {
	if listed := findLineage(volume, resumedID); listed != nil && listed.GetBootId() == own.GetBootId() {
		own.Host = listed.GetHost()
	}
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
// or without options.ResumedID every one that options could replace. It also releases the
// reservation that a rebuild of the quorum has left for this host.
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
		keepHostName(volume, own, options.ResumedID)
		abandoned, err := listAbandoned(volume, own, options.ResumedID)
		if listed := findLineage(volume, options.ResumedID); err == nil && listed != nil && !slices.Contains(abandoned, listed) {
			err = fmt.Errorf("process %d on host %s may still use the attachment", listed.GetProcessId(), listed.GetHost())
		}
		return slices.DeleteFunc(abandoned, isKept), err
	})
	return convertReleaseError(name, err)
}
