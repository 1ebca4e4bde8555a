package coordinator

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// repeatedDeletionRequestID replaces the ID of a deletion that a forced rebuild has forgotten.
const repeatedDeletionRequestID = 1

// repeatUndoneDeletions marks each volume and snapshot of next whose committed deletion a sealed replica has applied.
// It has not been served since, and that replica may be the new owner or its source.
func (r *recovery) repeatUndoneDeletions(next *wire.GroupRecord) {
	for _, replica := range r.listSealedReplicas() {
		// An empty replica is no source, so a fork above 0 comes from intact ones.
		isGroupLost := replica.UndoneDeletions.GetIsWholeGroup() && r.choice.fork == 0
		for _, volume := range next.Volumes {
			if isGroupLost || slices.Contains(replica.UndoneDeletions.GetVolumeIds(), volume.Id) {
				volume.DeletionRequestId = cmp.Or(volume.DeletionRequestId, repeatedDeletionRequestID)
			}
		}
		for _, snapshot := range next.Snapshots {
			if slices.Contains(replica.UndoneDeletions.GetSnapshotIds(), snapshot.Id) {
				snapshot.IsDeleting = true
			}
		}
	}
}
