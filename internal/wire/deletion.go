package wire

import "slices"

// IsDeleting reports whether the volume's deletion has begun. v may be nil.
func (v *VolumeRecord) IsDeleting() bool { return v.GetDeletionRequestId() != 0 }

// HasDeletions reports whether a volume or a snapshot of the group is being deleted.
func (r *GroupRecord) HasDeletions() bool {
	return slices.ContainsFunc(r.Volumes, (*VolumeRecord).IsDeleting) ||
		slices.ContainsFunc(r.Snapshots, (*SnapshotRecord).GetIsDeleting)
}

// CreateCatalog returns the volumes and snapshots of the record that are not being deleted.
func (r *GroupRecord) CreateCatalog() *ExportCatalog {
	catalog := &ExportCatalog{Version: r.Version}
	for _, volume := range r.Volumes {
		if !volume.IsDeleting() {
			catalog.VolumeIds = append(catalog.VolumeIds, volume.Id)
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
	return slices.Contains(c.VolumeIds, volumeID) &&
		(snapshotID == 0 || slices.Contains(c.SnapshotIds, snapshotID))
}
