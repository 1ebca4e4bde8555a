package rebuild

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A node that was away holds records that are no longer valid. This file selects those that a rebuild uses.

// findNewestDirectory returns the dump with the last list of nodes of an earlier quorum, or nil.
func findNewestDirectory(cluster *wire.ClusterRecord, dumps []Dump) (newest *wire.DumpResult) {
	for _, dump := range dumps {
		hasDirectory := HoldsForeignRecords(cluster, dump.Status) && len(dump.Directory.GetNodeNames()) > 0
		if hasDirectory && (newest == nil || compareHolders(dump.Node, newest.Node) > 0) {
			newest = dump.DumpResult
		}
	}
	return newest
}

// discardRemovedNodeReplicas removes the replicas of each node that newest, which may be nil, shows to
// have been removed. Such a node had no role left, and no tombstone was kept for it.
func discardRemovedNodeReplicas(dumps []Dump, newest *wire.DumpResult) {
	for _, dump := range dumps {
		isEarlier := dump.Node.QuorumId == newest.GetNode().GetQuorumId() && dump.Node.QuorumRevision < newest.GetNode().GetQuorumRevision()
		if isEarlier && !slices.Contains(newest.Directory.NodeNames, dump.Node.NodeName) {
			dump.Replicas = nil
		}
	}
}

// omitRemovedNodes returns nodes without the silent ones that the lost quorum had removed, and a warning for each of those.
func omitRemovedNodes(nodes []*wire.NodeRecord, dumps []Dump, newest *wire.DumpResult) (members []*wire.NodeRecord, warnings []string) {
	isRemoved := map[string]bool{}
	for _, dump := range dumps {
		if dump.Directory.GetQuorumId() == newest.GetDirectory().GetQuorumId() {
			for _, name := range dump.Directory.GetRemovedNodeNames() {
				isRemoved[name] = !slices.Contains(newest.GetDirectory().GetNodeNames(), name)
			}
		}
	}
	for _, dump := range dumps {
		delete(isRemoved, dump.Node.NodeName)
	}
	for _, n := range nodes {
		if isRemoved[n.Name] {
			warnings = append(warnings, fmt.Sprintf("node %s had been removed, and the configuration has added it again: run `epochvol node remove %[1]s`", n.Name))
		} else {
			members = append(members, n)
		}
	}
	return members, warnings
}

// listTombstones returns the sorted IDs of the groups for which any node has a tombstone,
// unless a rebuild has restored the group: a later quorum than that node's lists it, or a node has
// adopted it after its tombstone. Format version 2 kept the tombstone then.
func listTombstones(dumps []Dump) (groupIDs []uint64) {
	listedGenerations, isRestored := map[uint64]uint64{}, map[uint64]bool{}
	isLive := func(volume *wire.VolumeRecord) bool { return !volume.IsDeleting() }
	for _, dump := range dumps {
		deletedIDs := slices.Sorted(slices.Values(dump.Node.DeletedGroupIds))
		for _, replica := range dump.Replicas {
			id := replica.Record.GetId()
			if _, hasTombstone := slices.BinarySearch(deletedIDs, id); hasTombstone && slices.ContainsFunc(replica.Record.GetVolumes(), isLive) {
				isRestored[id] = true
			}
			listedGenerations[id] = max(listedGenerations[id], dump.Node.QuorumGeneration)
		}
	}
	for _, dump := range dumps {
		for _, id := range dump.Node.DeletedGroupIds {
			if listedGenerations[id] <= dump.Node.QuorumGeneration && !isRestored[id] {
				groupIDs = append(groupIDs, id)
			}
		}
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// discardDeletedGroups removes from dumps each replica for whose group any node has a tombstone.
func discardDeletedGroups(dumps []Dump) {
	deletedIDs := listTombstones(dumps)
	for _, dump := range dumps {
		dump.Replicas = slices.DeleteFunc(dump.Replicas, func(replica *wire.ReplicaMetadata) bool {
			_, isDeleted := slices.BinarySearch(deletedIDs, cmp.Or(replica.Record, replica.UnlistedRecord).GetId())
			return isDeleted
		})
	}
}

// unlistOutdatedRecords treats a record as unlisted if a later quorum has given one of its names to another
// group. That quorum may have lacked the record, so the clash does not show that the volume was deleted.
func unlistOutdatedRecords(dumps []Dump) {
	type nameHolder struct{ groupID, quorumGeneration uint64 }
	holders := map[string]nameHolder{}
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			for _, name := range replica.Record.ListTargetNames() {
				if dump.Node.QuorumGeneration > holders[name].quorumGeneration {
					holders[name] = nameHolder{replica.Record.Id, dump.Node.QuorumGeneration}
				}
			}
		}
	}
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			isTaken := func(name string) bool {
				return holders[name].quorumGeneration > dump.Node.QuorumGeneration && holders[name].groupID != replica.Record.Id
			}
			if slices.ContainsFunc(replica.Record.ListTargetNames(), isTaken) {
				replica.UnlistedRecord, replica.Record = replica.Record, nil
			}
		}
	}
}

// relistGroups gives each unlisted replica of dumps its record again, unless another group has one of
// its names: the rebuild would delete one of the two volumes, or take the name from one of the groups.
func relistGroups(dumps []Dump) (warnings []string) {
	unlistOutdatedRecords(dumps)
	groupIDsByName := map[string]uint64{}
	reserveNames := func(record *wire.GroupRecord) {
		for _, name := range record.ListTargetNames() {
			groupIDsByName[name] = record.Id
		}
	}
	var unlisted []*wire.ReplicaMetadata
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			reserveNames(replica.Record)
			if replica.UnlistedRecord != nil {
				unlisted = append(unlisted, replica)
			}
		}
	}
	clashes := map[string]bool{}
	for _, replica := range unlisted {
		record := replica.UnlistedRecord
		names := record.ListTargetNames()
		index := slices.IndexFunc(names, func(name string) bool { return cmp.Or(groupIDsByName[name], record.Id) != record.Id })
		if index >= 0 {
			clashes[names[index]] = true
			continue
		}
		replica.Record = record
		reserveNames(record)
	}
	for _, name := range slices.Sorted(maps.Keys(clashes)) {
		warnings = append(warnings, fmt.Sprintf("the unlisted group of %s was not restored, since another volume or group has that name", name))
	}
	return warnings
}
