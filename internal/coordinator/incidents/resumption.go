package incidents

import "github.com/epochvol/epochvol/internal/wire"

// A group that cannot fail over waits for its node, and has no failover report. If the node returns,
// the group gets an entry with HasWaited.

func isStillWaiting(g *wire.IncidentGroup) bool {
	return g.HasWaited && g.WritableUnixNanoseconds == 0 && !g.IsWritableTimeLost
}

// AddWaitingGroup records that the node called owner has returned, and still owns the group.
func (i *Incident) AddWaitingGroup(owner string, groupID uint64, tenant string, volumeCount uint32) {
	p := i.ensurePart(i.formatKey(owner))
	p.groups[groupKey{groupID: groupID}] = &wire.IncidentGroup{
		GroupId: groupID, Tenant: tenant, VolumeCount: volumeCount, HasWaited: true,
	}
	p.isChanged, i.mayHaveWaitingGroups = true, true
}

// HasWaitingGroup reports whether the summary counts the group as waiting for the node called owner.
func (i *Incident) HasWaitingGroup(owner string, groupID uint64) bool {
	p, key := i.parts[i.formatKey(owner)], groupKey{groupID: groupID}
	return p != nil && p.groups[key] != nil && isStillWaiting(p.groups[key])
}

// ResumeGroups calls getWritableTime for each waiting group. That returns 0 while the group is not
// served, and isVoid if the group is deleted, or has failed over in this incident after all.
func (i *Incident) ResumeGroups(getWritableTime func(groupID uint64) (unixNanoseconds int64, isVoid bool)) {
	if !i.mayHaveWaitingGroups {
		return
	}
	i.mayHaveWaitingGroups = false
	for _, p := range i.parts {
		for _, g := range p.groups {
			if !isStillWaiting(g) {
				continue
			}
			if g.WritableUnixNanoseconds, g.IsWritableTimeLost = getWritableTime(g.GroupId); isStillWaiting(g) {
				i.mayHaveWaitingGroups = true
			} else {
				p.isChanged = true
			}
		}
	}
}
