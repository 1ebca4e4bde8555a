package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// The transaction that deletes a group stores its tombstone. A node removes its replica only for that
// tombstone, or for a record that no longer names the node. It keeps and reports any other group.

const (
	// The last retainedDeletionCount records stay after every node has applied them, for a node that
	// was removed and is added again, or whose disk is restored.
	retainedDeletionCount = 32768
	// Older ones are deleted once there are deletionEvictionCount of them.
	deletionEvictionCount = 512
)

// deletionTable is the cache of quorum.TableDeletedGroups.
type deletionTable struct {
	groupIDsByKey map[string][]uint64
	// recordCounts is keyed by group ID. A repeated rebuild can move a tombstone to another record.
	recordCounts map[uint64]int
	// lastRevision is that of the newest record.
	lastRevision int64
}

func newDeletionTable() deletionTable {
	return deletionTable{groupIDsByKey: map[string][]uint64{}, recordCounts: map[uint64]int{}}
}

func (t *deletionTable) applyEvent(event quorum.Event) error {
	for _, id := range t.groupIDsByKey[event.Key] {
		t.recordCounts[id]--
		if t.recordCounts[id] == 0 {
			delete(t.recordCounts, id)
		}
	}
	if event.IsDelete {
		delete(t.groupIDsByKey, event.Key)
		return nil
	}
	record := &wire.DeletionRecord{}
	err := proto.Unmarshal(event.Value, record)
	t.groupIDsByKey[event.Key], t.lastRevision = record.GroupIds, max(t.lastRevision, event.Revision)
	for _, id := range record.GroupIds {
		t.recordCounts[id]++
	}
	return err
}

func (t *deletionTable) hasTombstone(groupID uint64) bool { return t.recordCounts[groupID] > 0 }

// createGroupDelete returns a transaction that replaces record with its tombstone.
func createGroupDelete(record *wire.GroupRecord) quorum.Transaction {
	return joinTransactions(createDelete(quorum.GetGroupKey(record.Id), record.Revision),
		createPut(quorum.GetDeletionKey(record.Id), 0, &wire.DeletionRecord{GroupIds: []uint64{record.Id}}))
}

// addOmittedGroup tells a node why the group with id is no longer assigned to it.
func (c *Coordinator) addOmittedGroup(assignment *wire.Assignment, id uint64) {
	switch {
	case c.groups[id] != nil:
		assignment.RemovedGroupIds = append(assignment.RemovedGroupIds, id)
	case c.deletions.hasTombstone(id) || !assignment.KeepsUnlistedGroups:
		assignment.RemovedGroupIds = append(assignment.RemovedGroupIds, id)
		assignment.DeletedGroupIds = append(assignment.DeletedGroupIds, id)
	default:
		assignment.UnlistedGroupIds = append(assignment.UnlistedGroupIds, id)
	}
}

// isObsolete reports whether the quorum proves that n need not keep its replica.
func (c *Coordinator) isObsolete(n *node, unlisted *wire.UnlistedGroup) bool {
	g := c.groups[unlisted.Id]
	if g == nil {
		return c.deletions.hasTombstone(unlisted.Id)
	}
	return n.groups[unlisted.Id] == nil && g.record.Epoch >= unlisted.Epoch && g.record.Version >= unlisted.Version
}

// listObsoleteGroups returns the unlisted groups that n may remove.
func (c *Coordinator) listObsoleteGroups(n *node) (obsoleteGroups []*wire.UnlistedGroup) {
	if len(n.status.GetUnlistedGroups()) == 0 || !c.hasApplied(n, c.snapshotRevision) || c.checkQuorum() != nil {
		return nil
	}
	for _, unlisted := range n.status.UnlistedGroups {
		if c.isObsolete(n, unlisted) {
			obsolete := &wire.UnlistedGroup{Id: unlisted.Id, Version: unlisted.Version, IsDeleted: c.groups[unlisted.Id] == nil}
			obsoleteGroups = append(obsoleteGroups, obsolete)
		}
	}
	return obsoleteGroups
}

// areDeletionsApplied reports whether no registered node holds a deleted group.
func (c *Coordinator) areDeletionsApplied() bool {
	isDeleted := func(unlisted *wire.UnlistedGroup) bool { return c.deletions.hasTombstone(unlisted.Id) }
	return !slices.ContainsFunc(c.nodeList, func(n *node) bool {
		revision := c.snapshotRevision
		if len(n.changedGroups) > 0 {
			revision = max(revision, c.deletions.lastRevision)
		}
		return n.record.StoreId != 0 && (!c.hasApplied(n, revision) || slices.ContainsFunc(n.status.GetUnlistedGroups(), isDeleted))
	})
}

// planDeletionEvictions returns the transactions that delete the oldest tombstones, or none if none is due.
func (c *Coordinator) planDeletionEvictions() (transactions []quorum.Transaction) {
	excessCount := len(c.deletions.groupIDsByKey) - retainedDeletionCount
	if excessCount < deletionEvictionCount || !c.areDeletionsApplied() {
		return nil
	}
	keys := slices.Sorted(maps.Keys(c.deletions.groupIDsByKey))
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(c.keyRevisions[a], c.keyRevisions[b]) })
	for _, key := range keys[:excessCount] {
		transactions = append(transactions, createDelete(key, c.keyRevisions[key]))
	}
	return transactions
}

func (c *Coordinator) listUnlistedGroupWarnings(n *node) []string {
	kept := slices.DeleteFunc(slices.Clone(n.status.GetUnlistedGroups()), func(unlisted *wire.UnlistedGroup) bool {
		return c.isObsolete(n, unlisted)
	})
	if len(kept) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("node %s keeps and does not serve groups whose record the quorum lacks: %d, including "+
		"volume %s. Rebuild the quorum to restore them, or drain the node and empty its data directory to discard them",
		n.record.Name, len(kept), kept[0].FirstVolumeName)}
}
