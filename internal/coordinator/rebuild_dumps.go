package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A node that was away holds records that are no longer valid. This file selects those that a rebuild uses.

// findNewestDirectory returns the dump with the last list of nodes of an earlier quorum, or nil.
func (c *Coordinator) findNewestDirectory(dumps []nodeDump) (newest *wire.DumpResult) {
	for _, dump := range dumps {
		hasDirectory := c.holdsForeignRecords(dump.status) && len(dump.Directory.GetNodeNames()) > 0
		if hasDirectory && (newest == nil || compareHolders(dump.Node, newest.Node) > 0) {
			newest = dump.DumpResult
		}
	}
	return newest
}

// discardRemovedNodeReplicas removes the replicas of each node that newest, which may be nil, shows to
// have been removed. Such a node had no role left, and no tombstone was kept for it.
func discardRemovedNodeReplicas(dumps []nodeDump, newest *wire.DumpResult) {
	for _, dump := range dumps {
		isEarlier := dump.Node.QuorumId == newest.GetNode().GetQuorumId() && dump.Node.QuorumRevision < newest.GetNode().GetQuorumRevision()
		if isEarlier && !slices.Contains(newest.Directory.NodeNames, dump.Node.NodeName) {
			dump.Replicas = nil
		}
	}
}

// listTombstones returns the sorted IDs of the groups for which any node has a tombstone,
// unless a later quorum than that node's has restored the group.
func listTombstones(dumps []nodeDump) (groupIDs []uint64) {
	listedGenerations := map[uint64]uint64{}
	for _, dump := range dumps {
		for _, replica := range dump.Replicas {
			id := replica.Record.GetId()
			listedGenerations[id] = max(listedGenerations[id], dump.Node.QuorumGeneration)
		}
	}
	for _, dump := range dumps {
		for _, id := range dump.Node.DeletedGroupIds {
			if listedGenerations[id] <= dump.Node.QuorumGeneration {
				groupIDs = append(groupIDs, id)
			}
		}
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// discardDeletedGroups removes from dumps each replica for whose group any node has a tombstone.
func discardDeletedGroups(dumps []nodeDump) {
	deletedIDs := listTombstones(dumps)
	for _, dump := range dumps {
		dump.Replicas = slices.DeleteFunc(dump.Replicas, func(replica *wire.ReplicaMetadata) bool {
			_, isDeleted := slices.BinarySearch(deletedIDs, cmp.Or(replica.Record, replica.UnlistedRecord).GetId())
			return isDeleted
		})
	}
}

// relistGroups gives each unlisted replica of dumps its record again, unless another group has one of
// its volumes' names: the rebuild would delete one of the two volumes.
func relistGroups(dumps []nodeDump) (warnings []string) {
	groupIDsByName := map[string]uint64{}
	reserveNames := func(record *wire.GroupRecord) {
		for _, volume := range record.GetVolumes() {
			groupIDsByName[volume.Name] = record.Id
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
		index := slices.IndexFunc(record.Volumes, func(volume *wire.VolumeRecord) bool {
			return cmp.Or(groupIDsByName[volume.Name], record.Id) != record.Id
		})
		if index >= 0 {
			clashes[record.Volumes[index].Name] = true
			continue
		}
		replica.Record = record
		reserveNames(record)
	}
	for _, name := range slices.Sorted(maps.Keys(clashes)) {
		warnings = append(warnings, fmt.Sprintf("the unlisted group of volume %s was not restored, since another volume has that name", name))
	}
	return warnings
}
