package wire

import "slices"

// IsDeleting reports whether the volume's deletion has begun. v may be nil.
func (v *VolumeRecord) IsDeleting() bool { return v.GetDeletionRequestId() != 0 }

// NeedsFence reports whether the owner may still serve something that the record has ended.
func (r *GroupRecord) NeedsFence() bool {
	return r.NeedsReaderFence() || GetAttachmentVersion(r.Volumes) > r.FencedAttachmentVersion
}

// NeedsReaderFence reports whether an update, or the deletion of a volume or a snapshot, is in
// progress. Unlike a change of attachments, these also concern the readers of snapshots and drills.
func (r *GroupRecord) NeedsReaderFence() bool {
	return r.PendingUpdateVersion != 0 || r.HasPendingDeletion()
}

// HasPendingDeletion reports whether the deletion of a volume or a snapshot is in progress.
func (r *GroupRecord) HasPendingDeletion() bool {
	return slices.ContainsFunc(r.Volumes, (*VolumeRecord).IsDeleting) ||
		slices.ContainsFunc(r.Snapshots, (*SnapshotRecord).GetIsDeleting)
}

// CreateCatalog returns the volumes and snapshots of the record that are not being deleted.
func (r *GroupRecord) CreateCatalog() *ExportCatalog {
	catalog := &ExportCatalog{Version: r.Version, Tenant: r.Tenant}
	for _, volume := range r.Volumes {
		if !volume.IsDeleting() {
			catalog.Volumes = append(catalog.Volumes, volume)
		}
	}
	for _, snapshot := range r.Snapshots {
		if !snapshot.IsDeleting {
			catalog.SnapshotIds = append(catalog.SnapshotIds, snapshot.Id)
		}
	}
	return catalog
}

// HasExport reports whether the volume may be served as of the snapshot, or live if snapshotID is 0.
func (c *ExportCatalog) HasExport(volumeID uint32, snapshotID uint64) bool {
	return c.FindVolume(volumeID) != nil &&
		(snapshotID == 0 || slices.Contains(c.SnapshotIds, snapshotID))
}

// FindVolume returns the volume with id, or nil.
func (c *ExportCatalog) FindVolume(id uint32) *VolumeRecord {
	return findItem(c.Volumes, func(v *VolumeRecord) bool { return v.Id == id })
}
