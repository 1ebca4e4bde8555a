package wire

import (
	"hash/crc32"
	"slices"
	"strconv"
)

// QualifySnapshotName returns the form of a snapshot's name, or of its export name, that no later
// snapshot has. requestID is SnapshotRecord.RequestId, which the API calls the snapshot's ID.
func QualifySnapshotName(name string, requestID uint64) string {
	return name + "@" + strconv.FormatUint(requestID, 16)
}

// maxSnapshotNameCount bounds GroupRecord.SnapshotNameChecksums.
const maxSnapshotNameCount = 128

// RecordSnapshotNames makes the names of the present snapshots the most recent ones.
func (r *GroupRecord) RecordSnapshotNames() {
	checksums := r.SnapshotNameChecksums
	for _, snapshot := range r.Snapshots {
		checksum := crc32.ChecksumIEEE([]byte(snapshot.Name))
		checksums = append(slices.DeleteFunc(checksums, func(other uint32) bool { return other == checksum }), checksum)
	}
	r.SnapshotNameChecksums = checksums[max(len(checksums)-maxSnapshotNameCount, 0):]
}

// InheritSnapshotNames adds the checksums of a deleted volume as the oldest ones.
func (r *GroupRecord) InheritSnapshotNames(inherited []uint32) {
	isKnown := func(checksum uint32) bool { return slices.Contains(r.SnapshotNameChecksums, checksum) }
	checksums := append(slices.DeleteFunc(slices.Clone(inherited), isKnown), r.SnapshotNameChecksums...)
	r.SnapshotNameChecksums = checksums[max(len(checksums)-maxSnapshotNameCount, 0):]
}

// HasUsedSnapshotName reports whether name is among those that RecordSnapshotNames has kept.
func (r *GroupRecord) HasUsedSnapshotName(name string) bool {
	return slices.Contains(r.SnapshotNameChecksums, crc32.ChecksumIEEE([]byte(name)))
}

// GetShortestExportName returns the export name of the volume in snapshot, with the ID only if that is
// required. A reader that reconnects with a reused plain name would mix two snapshots.
func (v *VolumeRecord) GetShortestExportName(snapshot *SnapshotRecord) string {
	name := v.GetSnapshotExportName(snapshot.Name)
	if snapshot.IsNameReused {
		return QualifySnapshotName(name, snapshot.RequestId)
	}
	return name
}
