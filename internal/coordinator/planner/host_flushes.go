package planner

import (
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/wire"
)

// planHostFlushes clears the marks of wire.VolumeRecord.MarkHostFlushes whose conditions the owner
// has met. It requires a status of the record's version.
func planHostFlushes(edit *clusterstate.RecordEdit, status *wire.GroupStatus) {
	for index, volume := range edit.Record.Volumes {
		if volume.HasUnconfirmedHostFlushes && status.AreHostFlushesConfirmed {
			edit.EditRecord().Volumes[index].HasUnconfirmedHostFlushes = false
		}
		if volume.FlushHolderId != 0 && status.AreFlushPermissionsReturned {
			edit.EditRecord().Volumes[index].FlushHolderId = 0
		}
	}
}
