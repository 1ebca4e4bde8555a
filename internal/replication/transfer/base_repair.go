package transfer

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Every block of a pending clone is one of its source, whose replicas may have the only good copy.
// The clone asks the source's owner, which repairs its own block first. A served clone does not need
// that: its standby has either read each block from the owner, or attached a base of its own from a
// source without known damage.

// requestSourceBlock returns no version and no error if the source of clone has no good copy of the block.
func (g *Group) requestSourceBlock(
	task *eventloop.Task, clone *wire.PendingClone, address store.Cursor,
) ([]store.Version, error) {
	m, changeCount := g.manager, g.getChangeCount()
	request := &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_SNAPSHOT_BLOCK, GroupId: clone.SourceGroupId,
		Epoch: clone.RepairEpoch, Through: clone.SnapshotSequence,
		CursorVolume: uint32(address.Volume), CursorBlock: address.Block,
	}
	result, err := &Result{SourceReply: &wire.SourceReply{}}, error(nil)
	switch {
	case clone.RepairNode == m.options.NodeName:
		err = m.readSource(task, nil, request, result)
	case m.node.GetSource(clone.RepairNode).peer.IsUnreachable(m.getTime()):
		err = fmt.Errorf("node %s is unreachable", clone.RepairNode)
	default:
		result, err = g.CallSource(task, clone.RepairNode, request)
	}
	if err != nil {
		return nil, fmt.Errorf("read the block from the clone's source: %w", err)
	}
	if g.getChangeCount() != changeCount {
		return nil, ErrReplicaChanged
	}
	return result.DecodedVersions, nil
}

// readSnapshotBlock serves requestSourceBlock. If the snapshot at sequence was deleted, it may return
// a later version, which the caller rejects by its checksum.
func (g *Group) readSnapshotBlock(
	task *eventloop.Task, address store.Cursor, sequence store.Sequence,
) ([]store.Version, error) {
	var data []byte
	mayHaveCopy, err := g.readWithRepair(task, func() (err error) {
		data, err = g.manager.store.ReadBlocks(g.id, address.Volume, address.Block, 1, sequence)
		return err
	})
	switch {
	case mayHaveCopy:
		return nil, err
	case errors.Is(err, store.ErrNotRetained) || store.ListCorruptions(err) != nil:
		return nil, nil
	case err != nil:
		return nil, err
	}
	return []store.Version{{
		Volume: address.Volume, Block: address.Block, BlockCount: 1, Sequence: sequence,
		Data: data, Checksums: store.ComputeBlockChecksums(data),
	}}, nil
}
