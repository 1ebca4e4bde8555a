package replication

import (
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A quorum that was restored, corrupted or rebuilt can lack a group that still exists. A node therefore
// removes a replica only for a tombstone, or for a record that no longer names the node. Until then the
// group is unlisted: the node keeps its data, reports it, and has no role in it.

func (e *Engine) unlistGroup(g *group) {
	e.applySeal(g.id, g.getEpoch()) // An owner does not resume its epoch.
	g.metadata.UnlistedRecord, g.metadata.Holes = g.metadata.Record, nil
	g.dropRecord()
	g.saveMetadata()
	g.applyPins()
}

// relistGroup restores the record of an unlisted group as a start loads it, unless next is older.
// The caller then adopts next. g may be nil.
func (g *group) relistGroup(next *wire.GroupRecord) {
	if !g.isUnlisted() || next.Epoch < g.metadata.UnlistedRecord.Epoch || next.Version < g.metadata.UnlistedRecord.Version {
		return
	}
	record := proto.CloneOf(g.metadata.UnlistedRecord)
	record.Revision, g.metadata.UnlistedRecord = 0, nil
	g.setRecord(record)
	g.engine.scheduler.PostCallback(g.requestStreamStart) // The caller may be handling a message of that session.
}

// requestStreamStart closes the owner's log session unless it has started the group's stream. An owner that
// never saw the group unlisted would otherwise keep sending records that the node ignores.
func (g *group) requestStreamStart() {
	if owner := g.engine.peers[g.metadata.Record.GetOwner().GetNode()]; owner != nil && g.inbound.receiver == nil {
		g.engine.closeLink(owner.accepted[LaneLog])
	}
}

// isUnlisted accepts a nil group.
func (g *group) isUnlisted() bool { return g != nil && g.metadata.UnlistedRecord != nil }

func describeUnlistedGroup(record *wire.GroupRecord) *wire.UnlistedGroup {
	unlisted := &wire.UnlistedGroup{
		Id: record.Id, Epoch: record.Epoch, Version: record.Version, FirstVolumeName: record.Volumes[0].Name,
		TargetNames: record.ListTargetNames(), Tenant: record.Tenant,
	}
	for _, volume := range record.Volumes {
		unlisted.MaxGeneration = max(unlisted.MaxGeneration, volume.Generation)
	}
	return unlisted
}

// removeObsoleteGroups ignores a group that has had another record since the node reported it.
func (e *Engine) removeObsoleteGroups(obsoleteGroups []*wire.UnlistedGroup) {
	var removed []*group
	var deletedIDs []uint64
	for _, obsolete := range obsoleteGroups {
		g := e.groups[store.GroupID(obsolete.Id)]
		if !g.isUnlisted() || g.metadata.UnlistedRecord.Version != obsolete.Version {
			continue
		}
		removed = append(removed, g)
		if obsolete.IsDeleted {
			deletedIDs = append(deletedIDs, obsolete.Id)
		}
	}
	e.addTombstones(deletedIDs)
	for _, g := range removed {
		e.removeGroup(g)
	}
	if len(removed) > 0 {
		e.callWhenDurable(e.stateChanged.NotifyWaiters)
	}
}

// dropOmittedGroups removes or unlists the groups that assignment no longer gives to the node.
func (e *Engine) dropOmittedGroups(assignment *wire.Assignment, isNamed map[store.GroupID]bool) {
	// A record that arrived with a stream or a seal can be newer than the assignment.
	isOmitted := func(g *group) bool {
		return g != nil && g.metadata.Record != nil && !isNamed[g.id] && g.metadata.Record.Revision <= assignment.Revision
	}
	for _, id := range assignment.RemovedGroupIds {
		if g := e.groups[store.GroupID(id)]; isOmitted(g) {
			e.removeGroup(g)
		}
	}
	var candidates []*group
	if assignment.BaseRevision == 0 {
		candidates = e.listGroups()
	}
	for _, id := range assignment.UnlistedGroupIds {
		candidates = append(candidates, e.groups[store.GroupID(id)])
	}
	for _, g := range candidates {
		switch {
		case !isOmitted(g):
		case assignment.KeepsUnlistedGroups:
			e.unlistGroup(g)
		default:
			e.removeGroup(g)
		}
	}
}
