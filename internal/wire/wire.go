// Package wire defines the stored records and the messages between processes.
package wire

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
)

// MarshalMessage encodes message deterministically.
func MarshalMessage(message proto.Message) []byte { return MarshalAppend(nil, message) }

// MarshalAppend appends the encoding of message to buffer. Encoding fails only for a string that
// is not UTF-8, and every name is validated before it enters a message.
func MarshalAppend(buffer []byte, message proto.Message) []byte {
	buffer, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}

// FindFollower returns the entry that names node, or nil.
func (r *GroupRecord) FindFollower(node string) *Follower {
	return findItem(r.GetFollowers(), func(f *Follower) bool { return f.Member.Node == node })
}

// FindCountedFollower returns the counted follower that has role, or nil.
func (r *GroupRecord) FindCountedFollower(role Role) *Follower {
	return findItem(r.GetFollowers(), func(f *Follower) bool { return f.Role == role && f.State == FollowerState_FOLLOWER_STATE_COUNTED })
}

// FindLearner returns the follower that is being built to replace the counted one of role, or nil.
func (r *GroupRecord) FindLearner(role Role) *Follower {
	return findItem(r.GetFollowers(), func(f *Follower) bool {
		return f.Role == role && f.State == FollowerState_FOLLOWER_STATE_LEARNER
	})
}

// GetBaseRole returns the follower's role, with a spare as a witness. It accepts a nil follower.
func (f *Follower) GetBaseRole() Role {
	if f.GetRole() == Role_ROLE_SPARE {
		return Role_ROLE_WITNESS
	}
	return f.GetRole()
}

// DefaultLocalCopies is the number of full copies in the owner's region: its own and the mirror's.
const DefaultLocalCopies = 2

// CountLocalCopies returns LocalCopies, with its default.
func (r *GroupRecord) CountLocalCopies() uint32 {
	return cmp.Or(r.GetLocalCopies(), DefaultLocalCopies)
}

// NeedsMirrorCopy reports whether the group's mirror is to get a full copy where there is room.
func (r *GroupRecord) NeedsMirrorCopy() bool { return r.CountLocalCopies() > 1 }

// GetTargetStandbyRegion returns the region in which the standby belongs now: the chosen one, or
// the home region while the owner is in the chosen one. The result is empty if no region is chosen,
// or if a pending move decides where the standby is.
func (r *GroupRecord) GetTargetStandbyRegion() string {
	switch {
	case r.TargetRegion != "" || r.ReturnRegion != "":
		return ""
	case r.ChosenStandbyRegion == r.Owner.Region:
		return r.HomeRegion
	}
	return r.ChosenStandbyRegion
}

// GetEpochIncarnation returns the incarnation of the owner that began the epoch, even after a rebuild.
func (r *GroupRecord) GetEpochIncarnation() uint64 {
	return cmp.Or(r.OwnerIncarnation, r.EndedOwnerIncarnation)
}

// FindVolume returns the volume called name, or nil.
func (r *GroupRecord) FindVolume(name string) *VolumeRecord {
	return findItem(r.GetVolumes(), func(v *VolumeRecord) bool { return v.Name == name })
}

// FindVolumeByID returns the volume with id, or nil.
func (r *GroupRecord) FindVolumeByID(id uint32) *VolumeRecord {
	return findItem(r.GetVolumes(), func(v *VolumeRecord) bool { return v.Id == id })
}

// FindSnapshot returns the snapshot called name, or nil.
func (r *GroupRecord) FindSnapshot(name string) *SnapshotRecord {
	return findItem(r.GetSnapshots(), func(s *SnapshotRecord) bool { return s.Name == name })
}

// FindSnapshotByID returns the snapshot with id, or nil.
func (r *GroupRecord) FindSnapshotByID(id uint64) *SnapshotRecord {
	return findItem(r.GetSnapshots(), func(s *SnapshotRecord) bool { return s.Id == id })
}

// FindReport returns the report of the failover that began newEpoch, or nil.
func (r *GroupRecord) FindReport(newEpoch uint64) *FailoverReport {
	return findItem(r.GetReports(), func(report *FailoverReport) bool { return report.NewEpoch == newEpoch })
}

// GetMirrorMaxEnd returns a sequence that the copy of a mirror outside the owner's region does not
// exceed, or 0 if none is known. 77829a80 stores no max_end. The reports then give the fork with which
// the group left the mirror's region, unless that epoch or a later one has no report.
func (r *GroupRecord) GetMirrorMaxEnd(follower *Follower) uint64 {
	region := follower.Member.GetRegion()
	if follower.MaxEnd > 0 || follower.Role != Role_ROLE_MIRROR || region == r.Owner.GetRegion() {
		return follower.MaxEnd
	}
	for report := r.FindReport(r.Epoch); report.GetOldOwner().GetRegion() != ""; report = r.FindReport(report.NewEpoch - 1) {
		if report.OldOwner.Region == region {
			return report.Fork
		}
	}
	return 0
}

// GetFork returns the last sequence that the record's epoch inherited.
func (r *GroupRecord) GetFork() uint64 { return r.History[len(r.History)-1].Fork }

// ListNodes returns each node that the record names: the owner, the followers, and the nodes that keep lost writes.
func (r *GroupRecord) ListNodes() []string {
	nodes := []string{r.Owner.Node}
	for _, follower := range r.Followers {
		nodes = append(nodes, follower.Member.Node)
	}
	for _, report := range r.Reports {
		if !report.IsLossPossible {
			continue
		}
		for _, holder := range append(report.ListArchiveSources(), report.ListRetainingMirrors()...) {
			if !slices.Contains(nodes, holder.Node) {
				nodes = append(nodes, holder.Node)
			}
		}
	}
	return nodes
}

func findItem[T any](items []*T, isMatch func(*T) bool) *T {
	if index := slices.IndexFunc(items, isMatch); index >= 0 {
		return items[index]
	}
	return nil
}

// GetChainEnd returns the end of the longest chain of ranges that starts at 0, in which
// each range starts at or before the end of those before it.
func GetChainEnd(ranges []*SequenceRange) uint64 {
	var end uint64
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, r := range ranges {
			if r.Start <= end && r.End > end {
				end, hasGrown = r.End, true
			}
		}
	}
	return end
}

// DrillPrefix begins the suffix of a drill's export name. No snapshot's name begins with it.
const DrillPrefix = "drill."

// GetExportName returns the NBD export name of the volume's present generation.
func (v *VolumeRecord) GetExportName() string {
	if v.Generation == 1 {
		return v.Name
	}
	return v.Name + "@" + strconv.FormatUint(v.Generation, 10)
}

// GetSnapshotExportName returns the NBD export name of the volume in a snapshot.
func (v *VolumeRecord) GetSnapshotExportName(snapshot string) string { return v.Name + "+" + snapshot }

// GetDrillExportName returns the NBD export name of the volume in a drill.
func (v *VolumeRecord) GetDrillExportName(drillID uint64) string {
	return v.GetSnapshotExportName(DrillPrefix + strconv.FormatUint(drillID, 16))
}

// GetVolumeName returns the volume that an export name refers to.
func GetVolumeName(exportName string) string {
	if index := strings.IndexAny(exportName, "@+"); index >= 0 {
		return exportName[:index]
	}
	return exportName
}
