package wire

import "slices"

// HasAttachment reports whether the volume has the attachment id. v may be nil.
func (v *VolumeRecord) HasAttachment(id uint64) bool {
	return slices.ContainsFunc(v.GetAttachments(), func(a *AttachmentRecord) bool { return a.Id == id })
}

// IsHeld reports whether the volume has an exclusive attachment, which is then its only one.
// v may be nil.
func (v *VolumeRecord) IsHeld() bool {
	return len(v.GetAttachments()) > 0 && !v.Attachments[0].IsShared
}

// IsRestoring reports whether the volume's content is partial. v may be nil.
func (v *VolumeRecord) IsRestoring() bool { return v.GetRestoreSource() != "" }

// AdmitsClient reports whether a client may use the live volume. attachmentID is 0 for a client
// without an attachment. A removed attachment stays refused, even if the volume has no other.
func (v *VolumeRecord) AdmitsClient(attachmentID uint64) bool {
	if attachmentID == 0 {
		return !v.IsHeld() && !v.IsRestoring()
	}
	return v.HasAttachment(attachmentID)
}

// GetAttachmentVersion returns the version of the last change of any of the volumes' attachments.
func GetAttachmentVersion(volumes []*VolumeRecord) (version uint64) {
	for _, volume := range volumes {
		version = max(version, volume.AttachmentVersion)
	}
	return version
}
