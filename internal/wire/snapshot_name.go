package wire

import "strconv"

// QualifySnapshotName returns the form of a snapshot's name, or of its export name, that no later
// snapshot has. requestID is SnapshotRecord.RequestId, which the API calls the snapshot's ID.
func QualifySnapshotName(name string, requestID uint64) string {
	return name + "@" + strconv.FormatUint(requestID, 16)
}

// GetShortestExportName returns the export name of the volume in snapshot, with the ID only if
// snapshot.RequiresId is set.
func (v *VolumeRecord) GetShortestExportName(snapshot *SnapshotRecord) string {
	name := v.GetSnapshotExportName(snapshot.Name)
	if snapshot.RequiresId {
		return QualifySnapshotName(name, snapshot.RequestId)
	}
	return name
}
