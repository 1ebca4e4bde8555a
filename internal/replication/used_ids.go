package replication

import "github.com/epochvol/epochvol/internal/wire"

// A rebuild of the quorum skips volume and snapshot IDs, which then look deleted. A later rebuild can list one of them.
// A replica that ended before that ID's first record has freed nothing, so it remembers which IDs it may have held.

// getUsedIDs returns the highest IDs whose data the replica can have held or omitted.
func (g *group) getUsedIDs() *wire.UsedIds {
	end := uint64(g.end)
	if saved := g.metadata.UsedIds; saved != nil && end <= saved.End {
		return &wire.UsedIds{LastVolumeId: saved.LastVolumeId, LastSnapshotId: saved.LastSnapshotId, End: end}
	}
	record := g.metadata.Record
	return &wire.UsedIds{LastVolumeId: record.GetLastVolumeId(), LastSnapshotId: record.GetLastSnapshotId(), End: end}
}

// updateUsedIDs precedes the adoption of next.
func (g *group) updateUsedIDs(next *wire.GroupRecord) {
	previous, used := g.metadata.Record, g.getUsedIDs()
	if next.MinNextEpoch <= previous.GetMinNextEpoch() {
		if next.Epoch > previous.GetEpoch() {
			g.metadata.UsedIds = nil
		}
		return
	}
	// The log may have outrun the records.
	for _, pin := range g.metadata.Pins {
		used.LastSnapshotId = max(used.LastSnapshotId, pin.SnapshotId)
	}
	if next.LastVolumeId > used.LastVolumeId {
		used.LastVolumeId = max(used.LastVolumeId, uint32(g.engine.store.FindMaxVolumeID(g.id)))
	}
	g.metadata.UsedIds = used
}
