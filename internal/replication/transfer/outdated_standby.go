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
	for _, state := range slices.Backward(c.states) {
		var err error
		if state.span.End == c.pin.Sequence {
			err = c.computeStateDigest(task, replicaIndex, state, c.runStep)
		} else {
			err = c.computeStateDigest(task, replicaIndex, state, c.runScanStep)
		}
		if err != nil && strings.Contains(err.Error(), "are not in the index") {
			follower := c.followers[replicaIndex-1]
			follower.SendCommand(&wire.StreamCommand{PinSequence: new(uint64(state.span.End))})
			err = c.computeStateDigest(task, replicaIndex, state, c.runStep)
			c.releaseFollowerPin(follower, state.span.End)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runScanStep is runStep for a snapshot at or below an outdated follower's horizon.
func (c *comparison) runScanStep(task *eventloop.Task, replicaIndex int, request digestRequest) (store.Digest, error) {
	node := c.followers[replicaIndex-1].GetNodeName()
	var reply *Result
	err := c.group.manager.node.GetSource(node).RunBackgroundFetch(task, func(task *eventloop.Task, queue *FetchQueue) (err error) {
		reply, err = c.group.CallSource(task, node, &wire.SourceRequest{
			Operation: wire.SourceOperation_SOURCE_OPERATION_SCAN, Through: uint64(request.span.End),
			CursorVolume: uint32(request.cursor.Volume), CursorBlock: request.cursor.Block, MaxBytes: uint32(queue.GetRequestBytes()),
		})
		return err
	})
	switch {
	case err != nil:
		return store.Digest{}, err
	case !slices.ContainsFunc(reply.Pins, func(pin *wire.SnapshotPin) bool { return store.Sequence(pin.Sequence) == request.span.End }):
		return store.Digest{}, fmt.Errorf("node %s has no snapshot at sequence %d", node, request.span.End)
	case request.readsData && len(listPlaceholders(reply.DecodedVersions)) > 0:
		return store.Digest{}, fmt.Errorf("node %s has a corrupt block", node)
	}
	digest := computeVersionDigest(reply.DecodedVersions, request.cursor.Volume)
	digest.Next = store.Cursor{Volume: store.VolumeID(reply.CursorVolume), Block: reply.CursorBlock}
	digest.IsDone = reply.IsDone || digest.Next.Volume != request.cursor.Volume
	return digest, nil
}

// computeVersionDigest hashes the newest version of each block of volume. One reply has all versions of its blocks.
func computeVersionDigest(versions []store.Version, volume store.VolumeID) (digest store.Digest) {
	newestVersions := map[uint64]*store.Version{}
	var zeroRuns []store.Version
	for _, version := range versions {
		if version.Volume != volume {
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
