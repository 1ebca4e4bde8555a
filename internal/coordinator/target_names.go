package coordinator

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A target names a volume or a consistency group. A new name never selects two groups. Records of
// format version 2 can have such a name, which a prefix resolves.

// findTarget returns the group of the volume called target, or the consistency group called target.
func (c *Coordinator) findTarget(target string) (*group, error) {
	if err := cmp.Or(c.checkReady(), c.checkVolumesKnown()); err != nil {
		return nil, err
	}
	volumeName, groupName := strings.TrimPrefix(target, epochvolv1.VolumeTargetPrefix), strings.TrimPrefix(target, epochvolv1.GroupTargetPrefix)
	byVolume, byGroup := c.findByName(quorum.TableVolumeNames, volumeName), c.findByName(quorum.TableGroupNames, groupName)
	switch {
	case byVolume == nil && byGroup == nil:
		return nil, cmp.Or(c.checkNameAbsent(volumeName, ""), c.checkNameAbsent(groupName, ""),
			createError(connect.CodeNotFound, "no volume or group is called %q", target))
	case byVolume != nil && byGroup != nil && byVolume != byGroup:
		return nil, createError(connect.CodeFailedPrecondition, "%q names both a volume and another group: write %q or %q",
			target, epochvolv1.VolumeTargetPrefix+target, epochvolv1.GroupTargetPrefix+target)
	}
	return cmp.Or(byVolume, byGroup), nil
}

// selectTargetVolumes returns the volume that target names, or every volume if it names the group of record.
func selectTargetVolumes(record *wire.GroupRecord, target string) []*wire.VolumeRecord {
	if volume := findTargetVolume(record, target); volume != nil {
		return []*wire.VolumeRecord{volume}
	}
	return record.Volumes
}

// findTargetVolume returns nil if target names the group of record.
func findTargetVolume(record *wire.GroupRecord, target string) *wire.VolumeRecord {
	return record.FindVolume(strings.TrimPrefix(target, epochvolv1.VolumeTargetPrefix))
}

// createNameGuard returns a transaction that commits only while name in table selects no other group than groupID.
// kind describes the table's entries.
func (c *Coordinator) createNameGuard(table quorum.Table, kind, name string, groupID uint64) (quorum.Transaction, error) {
	key := table.GetKey(name)
	if id := c.names[key].record.GetGroupId(); id != 0 && id != groupID {
		return quorum.Transaction{}, createError(connect.CodeAlreadyExists,
			"%s %q already exists, and a volume cannot share its name with another group", kind, name)
	}
	return quorum.Transaction{Conditions: []quorum.Condition{{Key: key, Revision: c.names[key].revision}}}, nil
}
