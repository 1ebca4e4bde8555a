package transfer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/wire"
)

// A standby of format version 1 computes a digest only at a new pin, which cannot be below its horizon.
// For an older snapshot, the owner reads that standby's versions and computes the digest itself.
// Messages between nodes name no release, so that release's error texts identify both cases.

// isOutdatedRefusal reports whether a follower has ignored pin_sequence. A later release names the pin's sequence instead.
func (c *comparison) isOutdatedRefusal(state comparedState, err error) bool {
	return err != nil && state.span.End != c.pin.Sequence &&
		strings.HasSuffix(err.Error(), fmt.Sprintf("does not hold the state at sequence %d", state.span.End))
}

// computeOutdatedDigests begins with the last state, since only its digest renews the follower's pin.
func (c *comparison) computeOutdatedDigests(task *eventloop.Task, replicaIndex int) error {
	for stateIndex, state := range slices.Backward(c.states) {
		follower, isSnapshot := c.followers[replicaIndex-1], state.span.End != c.pin.Sequence
		if isSnapshot {
			err := c.scanSnapshots(task, replicaIndex, c.states[:stateIndex+1])
			if err == nil || !strings.Contains(err.Error(), "are not in the index") {
				return err
			}
			follower.SendCommand(&wire.StreamCommand{PinSequence: new(uint64(state.span.End))})
		}
		err := c.computeStateDigest(task, replicaIndex, state)
		if isSnapshot {
			c.releaseFollowerPin(follower, state.span.End)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scanSnapshots sets an outdated follower's digests of states, which must be at or below its horizon.
// A scan through the last state also returns the versions of the earlier ones.
func (c *comparison) scanSnapshots(task *eventloop.Task, replicaIndex int, states []comparedState) error {
	node, lastState := c.followers[replicaIndex-1].GetNodeName(), states[len(states)-1]
	for _, state := range states {
		state.digests[replicaIndex] = store.Digest{}
	}
	states = slices.Clone(states)
	for _, volume := range lastState.volumes {
		for cursor, isDone := (store.Cursor{Volume: volume}), false; !isDone && cursor.Volume == volume && c.err == nil; {
			reply, err := c.fetchVersions(task, node, lastState.span.End, cursor)
			states = slices.DeleteFunc(states, c.canOmitState)
			if len(states) == 0 {
				return nil
			} else if err != nil {
				return fmt.Errorf("snapshot %s: %w", lastState.snapshot.GetName(), err)
			}
			for _, state := range states {
				if !slices.ContainsFunc(reply.Pins, func(pin *wire.SnapshotPin) bool { return store.Sequence(pin.Sequence) == state.span.End }) {
					return fmt.Errorf("node %s has no snapshot at sequence %d", node, state.span.End)
				}
				digest := computeVersionDigest(reply.DecodedVersions, volume, state.span.End)
				state.digests[replicaIndex].Sum += digest.Sum
				state.digests[replicaIndex].BlockCount += digest.BlockCount
			}
			cursor, isDone = store.Cursor{Volume: store.VolumeID(reply.CursorVolume), Block: reply.CursorBlock}, reply.IsDone
		}
	}
	return nil
}

func (c *comparison) fetchVersions(task *eventloop.Task, node string, through store.Sequence, cursor store.Cursor) (reply *Result, err error) {
	err = c.group.manager.node.GetSource(node).RunBackgroundFetch(task, func(task *eventloop.Task, queue *FetchQueue) (err error) {
		reply, err = c.group.CallSource(task, node, &wire.SourceRequest{
			Operation: wire.SourceOperation_SOURCE_OPERATION_SCAN, Through: uint64(through),
			CursorVolume: uint32(cursor.Volume), CursorBlock: cursor.Block, MaxBytes: uint32(queue.GetRequestBytes()),
		})
		return err
	})
	if err == nil && c.readsData && len(listPlaceholders(reply.DecodedVersions)) > 0 {
		return nil, fmt.Errorf("node %s has a corrupt block", node)
	}
	return reply, err
}

// computeVersionDigest hashes each block of volume at sequence. One reply has all versions of its blocks.
func computeVersionDigest(versions []store.Version, volume store.VolumeID, sequence store.Sequence) (digest store.Digest) {
	newestVersions := map[uint64]*store.Version{}
	var zeroRuns []store.Version
	for _, version := range versions {
		if version.Volume != volume || version.Sequence > sequence {
			continue
		}
		if len(version.Checksums) == 0 {
			zeroRuns = append(zeroRuns, version)
		}
		for offset := range uint64(len(version.Checksums)) {
			if newest := newestVersions[version.Block+offset]; newest == nil || newest.Sequence < version.Sequence {
				newestVersions[version.Block+offset] = &version
			}
		}
	}
	blocks := slices.Sorted(maps.Keys(newestVersions))
	for _, run := range zeroRuns {
		startIndex, _ := slices.BinarySearch(blocks, run.Block)
		endIndex, _ := slices.BinarySearch(blocks, run.Block+run.BlockCount)
		for _, block := range blocks[startIndex:endIndex] {
			if newest := newestVersions[block]; newest != nil && newest.Sequence < run.Sequence {
				delete(newestVersions, block)
			}
		}
	}
	for block, version := range newestVersions {
		digest.Sum += index.HashBlock(volume, block, version.Sequence, version.Checksums[block-version.Block])
	}
	digest.BlockCount = uint64(len(newestVersions))
	return digest
}
