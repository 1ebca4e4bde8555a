package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A forced rebuild of the quorum can list a volume or snapshot whose data this replica has freed. The replica reports
// that in its seal, and the next epoch repeats the deletion. An epoch that keeps it has begun from intact replicas,
// and may have new writes, so this replica is copied again.

// applyUndoneDeletions precedes the adoption of next.
func (g *group) applyUndoneDeletions(next *wire.GroupRecord) {
	if g.metadata.Record == nil {
		if next.MinNextEpoch != 0 && g.engine.hasTombstone(next.Id) {
			g.metadata.UndoneDeletions = &wire.UndoneDeletions{IsWholeGroup: true}
		}
		return
	}
	undone := g.findUndoneDeletions(next)
	// A rebuilt record awaits a recovery, which may have no other source, and deletes the snapshots again.
	canAwaitRecovery := next.MinNextEpoch != 0 && len(undone.GetVolumeIds()) == 0 && !undone.GetIsWholeGroup()
	if undone != nil && next.Epoch > g.metadata.Record.Epoch && !canAwaitRecovery {
		// Only a controller of format version 2 makes such a replica the owner. Its other volumes must survive.
		if !undone.IsWholeGroup && next.Owner.Node != g.engine.options.NodeName {
			g.cutAfter(0, 0)
		}
		undone = nil
	}
	g.metadata.UndoneDeletions = undone
}

// findUndoneDeletions returns what the replica has freed and next would serve, or nil.
func (g *group) findUndoneDeletions(next *wire.GroupRecord) *wire.UndoneDeletions {
	previous, known := g.metadata.Record, g.metadata.UndoneDeletions
	if known.GetIsWholeGroup() {
		return known
	}
	used := g.getUsedIDs()
	var volumeIDs []uint32
	for _, volume := range next.Volumes {
		isDeleted := volume.Id <= min(used.LastVolumeId, previous.LastVolumeId) && previous.FindVolumeByID(volume.Id) == nil
		if !volume.IsDeleting() && (isDeleted || slices.Contains(known.GetVolumeIds(), volume.Id)) {
			volumeIDs = append(volumeIDs, volume.Id)
		}
	}
	var snapshotIDs []uint64
	for _, snapshot := range next.Snapshots {
		isDeleted := snapshot.Id <= used.LastSnapshotId && g.isSnapshotDeleted(snapshot.Id)
		if !snapshot.IsDeleting && (isDeleted || slices.Contains(known.GetSnapshotIds(), snapshot.Id)) {
			snapshotIDs = append(snapshotIDs, snapshot.Id)
		}
	}
	if len(volumeIDs)+len(snapshotIDs) == 0 {
		return nil
	}
	return &wire.UndoneDeletions{VolumeIds: volumeIDs, SnapshotIds: snapshotIDs}
}

func (e *Engine) hasTombstone(groupID uint64) bool {
	groupIDs, _ := e.listTombstones() // The assignment of the rebuilt quorum reports the error.
	return slices.Contains(groupIDs, groupID)
}
