package exports

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// listNames returns the export names of the group's volumes and ready snapshots.
func listNames(group *replication.GroupView) (names []string) {
	for _, volume := range group.Record.Volumes {
		if group.Catalog.HasExport(volume.Id, 0) {
			names = append(names, volume.GetExportName())
		}
		for _, snapshot := range group.Record.Snapshots {
			isReady := snapshot.Sequence != 0 && snapshot.SizeBytesByVolume[volume.Id] != 0 && !snapshot.IsForClones
			if isReady && group.Catalog.HasExport(volume.Id, snapshot.Id) {
				names = append(names, volume.GetShortestExportName(snapshot))
			}
		}
	}
	return names
}

// resolveName requires that group has the volume to which name refers.
func resolveName(name string, group *replication.GroupView) (replication.Target, error) {
	record := group.Record
	volume := record.FindVolume(wire.GetVolumeName(name))
	target := replication.Target{GroupID: record.Id, Volume: volume}
	suffix, isPinned := strings.CutPrefix(name, volume.Name+"+")
	if !isPinned {
		return target, checkGeneration(name, volume, record.Owner.Node)
	}
	for drillID, drillRecord := range group.DrillRecords {
		if pinned := drillRecord.FindVolumeByID(volume.Id); pinned != nil && volume.GetDrillExportName(drillID) == name {
			target.DrillID, target.Volume = drillID, pinned
			return target, nil
		}
	}
	snapshotName, _, isQualified := strings.Cut(suffix, "@")
	snapshot := record.FindSnapshot(snapshotName)
	if !isQualified && snapshot.GetRequiresId() {
		return target, fmt.Errorf("%w: export name %q lacks the snapshot's ID; `epochvol snapshot uri` prints its URI",
			nbd.ErrUnknownExport, name)
	}
	if isQualified && snapshot.GetOriginalId() != 0 && suffix == wire.QualifySnapshotName(snapshotName, snapshot.OriginalId) {
		return target, fmt.Errorf("%w: snapshot %s of volume %s has a new ID, because its content may have changed in a failover; "+
			"`epochvol snapshot uri` prints its URI", nbd.ErrUnknownExport, snapshotName, volume.Name)
	}
	if isQualified && snapshot != nil && suffix != wire.QualifySnapshotName(snapshotName, snapshot.RequestId) {
		return target, fmt.Errorf("%w: snapshot %s of volume %s was deleted and created again; `epochvol snapshot uri` prints its URI",
			nbd.ErrUnknownExport, snapshotName, volume.Name)
	}
	if snapshot.GetSizeBytesByVolume()[volume.Id] == 0 || !slices.Contains(group.SnapshotIDs, snapshot.Id) {
		return target, fmt.Errorf("%w: volume %s has no snapshot or drill %q",
			nbd.ErrUnknownExport, volume.Name, suffix)
	}
	target.SnapshotID = snapshot.Id
	return target, nil
}

func checkGeneration(name string, volume *wire.VolumeRecord, ownerNode string) error {
	current := volume.GetExportName()
	if name == current || volume.Generation == 1 && name == volume.Name+"@1" {
		return nil
	}
	return fmt.Errorf("%w: export name %q is outdated: the volume was recreated or may have lost "+
		"writes in a failover, so remount or reboot whatever used it. The current name is %q, "+
		"on node %s; `epochvol failover show %s` prints the report",
		nbd.ErrExportRefused, name, current, ownerNode, volume.Name)
}
