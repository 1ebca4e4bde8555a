package coordinator

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A snapshot is pending until a remote follower has confirmed its marker, and then exposed until
// the remote followers also hold all the data before the marker.

func isSnapshotPending(snapshot *wire.SnapshotRecord) bool { return snapshot.Sequence == 0 }

func isSnapshotReady(snapshot *wire.SnapshotRecord) bool {
	return !isSnapshotPending(snapshot) && !snapshot.IsExposed && !snapshot.IsDeleting
}

// hasProvenRemoteCopy reports whether the remote followers hold all the data that status confirms.
func hasProvenRemoteCopy(status *wire.GroupStatus) bool {
	return status.GetProtection() == wire.Protection_PROTECTION_PROTECTED ||
		status.GetProtection() == wire.Protection_PROTECTION_DEGRADED && !status.GetIsRemoteCopyUnproven()
}

// planSnapshots requires a status of the record's version. floor covers the markers that status confirms.
func planSnapshots(edit *recordEdit, status *wire.GroupStatus, floor uint64) {
	for _, pin := range status.ConfirmedSnapshots {
		snapshot := edit.editRecord().FindSnapshotByID(pin.SnapshotId)
		snapshot.Sequence, snapshot.IsExposed, edit.record.Floor = pin.Sequence, true, floor
	}
	for index, snapshot := range edit.record.Snapshots {
		if snapshot.IsExposed && hasProvenRemoteCopy(status) {
			edit.editRecord().Snapshots[index].IsExposed = false
		}
	}
	edit.dropEmptySnapshots() // Records of format version 2 can have them.
}

// replaceSnapshotIDs ends the export name of each listed snapshot of record. Each new ID is a hash
// of the previous one, so it is as unlikely as a random one to be that of another snapshot.
func replaceSnapshotIDs(record *wire.GroupRecord) {
	for _, snapshot := range record.Snapshots {
		if !snapshot.IsForClones {
			digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, snapshot.RequestId))
			snapshot.OriginalId, snapshot.RequiresId = cmp.Or(snapshot.OriginalId, snapshot.RequestId), true
			snapshot.RequestId = binary.LittleEndian.Uint64(digest[:])
		}
	}
}

// dropEmptySnapshots removes each snapshot whose volumes have all been deleted.
func (e *recordEdit) dropEmptySnapshots() {
	isEmpty := func(snapshot *wire.SnapshotRecord) bool {
		return !slices.ContainsFunc(e.record.Volumes, func(volume *wire.VolumeRecord) bool {
			return snapshot.SizeBytesByVolume[volume.Id] != 0
		})
	}
	if slices.ContainsFunc(e.record.Snapshots, isEmpty) {
		record := e.editRecord()
		record.Snapshots = slices.DeleteFunc(record.Snapshots, isEmpty)
	}
}
