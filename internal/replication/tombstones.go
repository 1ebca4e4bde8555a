package replication

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A rebuild of the quorum must know which groups were deleted, or it would restore them from a node
// that missed the deletion, and which nodes exist, or it would omit their groups. Each node stores both.

const (
	// maxTombstoneCount bounds the tombstones to 16 KiB of the node's metadata. A page has half as many.
	maxTombstoneCount = 2048
	// directoryKey is the store key of a wire.NodeDirectory. The next maxTombstonePageCount keys are those
	// of the pages, each a wire.DeletionRecord. Group IDs are random, so a collision is negligible.
	directoryKey          store.GroupID = 1 << 63
	maxTombstonePageCount               = 1024
)

func isRebuildStateKey(key store.GroupID) bool {
	return key >= directoryKey && key <= directoryKey+maxTombstonePageCount
}

// listTombstonePageKeys returns the keys of the stored pages, oldest first.
func (e *Engine) listTombstonePageKeys() (keys []store.GroupID) {
	for key := directoryKey + 1; len(e.store.GetReplica(key).Metadata) > 0; key++ {
		keys = append(keys, key)
	}
	return keys
}

// addTombstones stores deleted groups in the identity, before their removal. The oldest ones move to
// pages, and are dropped if there are maxTombstonePageCount pages already.
func (e *Engine) addTombstones(groupIDs []uint64) {
	if len(groupIDs) == 0 {
		return
	}
	ids := slices.Concat(e.identity.DeletedGroupIds, groupIDs)
	for ; len(ids) > maxTombstoneCount; ids = ids[maxTombstoneCount/2:] {
		if key := directoryKey + 1 + store.GroupID(len(e.listTombstonePageKeys())); isRebuildStateKey(key) {
			e.store.SetMetadata(key, wire.MarshalMessage(&wire.DeletionRecord{GroupIds: ids[:maxTombstoneCount/2]}))
		}
	}
	e.identity.DeletedGroupIds = ids
	e.saveIdentity()
}

// inheritTombstones adds those of groupIDs that the node lacks. They count as older than its own.
func (e *Engine) inheritTombstones(groupIDs []uint64) {
	if len(groupIDs) == 0 {
		return
	}
	storedIDs, _ := e.listTombstones() // An unreadable page only causes duplicates.
	slices.Sort(storedIDs)
	missingIDs := slices.DeleteFunc(slices.Clone(groupIDs), func(id uint64) bool {
		_, isStored := slices.BinarySearch(storedIDs, id)
		return isStored
	})
	ownIDs := e.identity.DeletedGroupIds
	e.identity.DeletedGroupIds = nil
	e.addTombstones(append(missingIDs, ownIDs...))
}

// deleteTombstonePages begins with the last page, so that a crash leaves consecutive keys.
func (e *Engine) deleteTombstonePages() {
	for _, key := range slices.Backward(e.listTombstonePageKeys()) {
		e.store.DeleteReplica(key)
	}
}

// maxRemovedNodeCount bounds the stored directory. A rebuild takes an earlier removed node for an absent one.
const maxRemovedNodeCount = 64

// saveDirectory stores the names of the registered, the draining and the removed nodes, if they have changed.
func (e *Engine) saveDirectory(quorumID uint64, nodes []*wire.NodeRecord) {
	directory, previous := &wire.NodeDirectory{QuorumId: quorumID}, &wire.NodeDirectory{}
	stored := e.store.GetReplica(directoryKey).Metadata
	// A rebuilt quorum can omit a node that was never removed.
	if err := proto.Unmarshal(stored, previous); err == nil && previous.QuorumId == quorumID {
		removed := slices.DeleteFunc(append(previous.RemovedNodeNames, previous.NodeNames...), func(name string) bool {
			_, isListed := slices.BinarySearchFunc(nodes, name, func(node *wire.NodeRecord, name string) int { return cmp.Compare(node.Name, name) })
			return isListed
		})
		directory.RemovedNodeNames = removed[max(0, len(removed)-maxRemovedNodeCount):]
	}
	for _, node := range nodes {
		if node.StoreId == 0 {
			continue
		}
		directory.NodeNames = append(directory.NodeNames, node.Name)
		if node.IsDraining {
			directory.DrainingNodeNames = append(directory.DrainingNodeNames, node.Name)
		}
	}
	if encoded := wire.MarshalMessage(directory); !bytes.Equal(encoded, stored) {
		e.store.SetMetadata(directoryKey, encoded)
	}
}

// listTombstones returns those of the pages and of the identity, oldest first.
func (e *Engine) listTombstones() (groupIDs []uint64, err error) {
	for _, key := range e.listTombstonePageKeys() {
		page := &wire.DeletionRecord{}
		err = errors.Join(err, proto.Unmarshal(e.store.GetReplica(key).Metadata, page))
		groupIDs = append(groupIDs, page.GroupIds...)
	}
	return append(groupIDs, e.identity.DeletedGroupIds...), err
}

// removeTombstones forgets the deletions that a forced rebuild has undone. existingIDs is sorted.
func (e *Engine) removeTombstones(existingIDs []uint64) error {
	isRestored := func(id uint64) bool {
		_, exists := slices.BinarySearch(existingIDs, id)
		return exists
	}
	groupIDs, err := e.listTombstones()
	if err == nil && slices.ContainsFunc(groupIDs, isRestored) {
		e.deleteTombstonePages()
		e.identity.DeletedGroupIds = nil
		e.addTombstones(slices.DeleteFunc(groupIDs, isRestored))
	}
	return err
}

// addRebuildState adds the stored directory and the pages' tombstones to dump.
func (e *Engine) addRebuildState(dump *wire.DumpResult) (err error) {
	dump.Directory = &wire.NodeDirectory{}
	dump.Node.DeletedGroupIds, err = e.listTombstones()
	return errors.Join(err, proto.Unmarshal(e.store.GetReplica(directoryKey).Metadata, dump.Directory))
}
