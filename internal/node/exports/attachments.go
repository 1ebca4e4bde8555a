package exports

import (
	"fmt"
	"strings"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// checkAttachment refuses a client that the attachments of a live volume exclude.
func checkAttachment(client Client, target replication.Target, catalog *wire.ExportCatalog) error {
	volume := catalog.FindVolume(target.Volume.Id)
	if target.SnapshotID != 0 || target.DrillID != 0 || client.IsQuery {
		return nil
	}
	if volume.AdmitsClient(client.AttachmentID) {
		if client.MinExcludingVersion != 0 && volume.ExclusiveVersion >= client.MinExcludingVersion {
			return fmt.Errorf("%w: volume %s has been attached exclusively since this client opened it", nbd.ErrHeld, volume.Name)
		}
		return nil
	}
	cause := nbd.ErrHeld
	if client.AttachmentID != 0 {
		cause = nbd.ErrFenced
	} else if volume.IsRestoring() {
		return fmt.Errorf("%w: the restore of volume %s is incomplete", cause, volume.Name)
	}
	return fmt.Errorf("%w: volume %s is %s",
		cause, volume.Name, epochvolv1.DescribeAttachments(volume.Attachments))
}

// hasFencedWrite reports whether name is a live volume that a fenced client's write has yet to change.
func hasFencedWrite(name string, group *replication.GroupView) bool {
	volumeID := store.VolumeID(group.Record.FindVolume(wire.GetVolumeName(name)).GetId())
	hasWrite := group.FencedSequences[volumeID] != 0 || group.DrainingCounts[volumeID] != 0
	return hasWrite && !strings.Contains(name, "+")
}
