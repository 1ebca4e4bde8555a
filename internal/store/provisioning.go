package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// A provisioned block reads as zeros and takes no segment, but has a claim to the space of one block.
// It is a zeroed run with a flag, so the log, the index and the scans treat it like any other version.
// Only a block's newest version has the claim. The store counts the claims, and its callers enforce them.

// makeZeroRun requires that layout, which is that of e, zeroes a block.
func (e *entry) makeZeroRun(layout entryLayout) index.Version {
	if e.kind == KindProvision {
		return index.MakeProvisionedRun(layout.zeroStart, layout.zeroEnd, e.sequence)
	}
	return index.MakeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence)
}

// HasProvisionedBlocks reports whether the index of any replica has provisioned blocks. It omits the tails.
func (s *Store) HasProvisionedBlocks() bool { return s.space.hasProvisionedBlocks.Load() }

// ProvisionedBytes bounds the size of a replica's provisioned blocks. The bounds differ by the zeroed runs
// that have not reached the leaves. Both include the blocks that such a pending write has filled, as the
// live bytes include overwritten blocks.
type ProvisionedBytes struct{ MinBytes, MaxBytes uint64 }

// MeasureProvisionedBytes also returns the MaxBytes of each volume that has any. It reads no index page.
func (s *Store) MeasureProvisionedBytes(group GroupID) (total ProvisionedBytes, volumeBytes map[VolumeID]uint64, err error) {
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) error {
		total, volumeBytes = ProvisionedBytes{}, nil
		var trimmedCount uint64
		addBlocks := func(volume VolumeID, blockCount uint64) {
			if blockCount == 0 || containsVolume(view.deletedVolumes, volume) {
				return
			}
			if volumeBytes == nil {
				volumeBytes = map[VolumeID]uint64{}
			}
			volumeBytes[volume] += blockCount * BlockSizeBytes
			total.MaxBytes += blockCount * BlockSizeBytes
		}
		for _, e := range view.tail {
			if layout := e.getLayout(); e.kind == KindProvision {
				addBlocks(e.volume, layout.zeroEnd-layout.zeroStart)
			} else {
				trimmedCount += layout.zeroEnd - layout.zeroStart
			}
		}
		for _, t := range view.applied.listTrees() {
			summary := t.GetSummary()
			addBlocks(t.Volume, summary.ProvisionedCount+summary.PendingProvisionedCount)
			total.MinBytes += summary.ProvisionedCount * BlockSizeBytes
			if summary.HasPendingZeroRun { // Each buffered write is one update and one pending block.
				otherCount := summary.PendingProvisionedCount + summary.UpdateCount
				trimmedCount += summary.PendingBlockCount - min(summary.PendingBlockCount, otherCount)
			}
		}
		total.MinBytes = min(total.MinBytes-min(total.MinBytes, trimmedCount*BlockSizeBytes), total.MaxBytes)
		return nil
	})
	return total, volumeBytes, err
}

// listTrees accepts a nil replica.
func (r *replica) listTrees() []*index.Tree {
	if r == nil {
		return nil
	}
	return r.trees
}

func (v *replicaView) mayHaveProvisionedBlocks(volume VolumeID) bool {
	if t := v.applied.findTree(volume); t != nil {
		if summary := t.GetSummary(); summary.HasProvisionedBlocks() || summary.IsStale {
			return true
		}
	}
	return slices.ContainsFunc(v.tail, func(e *entry) bool { return e.kind == KindProvision && e.volume == volume })
}

// listProvisionedRuns returns, sorted, the provisioned runs at the sequence at, from blocks.Start up to
// the returned end. It may omit those that only a pin retains. A base has none.
func listProvisionedRuns(
	view *replicaView, volume VolumeID, blocks index.Range, at Sequence,
) (runs []index.Version, end uint64, err error) {
	if blocks.Start >= blocks.End || !view.mayHaveProvisionedBlocks(volume) {
		return nil, blocks.End, nil
	}
	runs, end, err = listChanges(view, Range{End: at}, volume, blocks)
	return slices.DeleteFunc(runs, func(run index.Version) bool { return !run.IsProvisioned() }), min(end, blocks.End), err
}

// countProvisionedBlocks also returns the lowest sequence that has provisioned one of them, or maxSequence.
func (s *Store) countProvisionedBlocks(
	group GroupID, volume VolumeID, blocks BlockRange, at Sequence,
) (count uint64, oldest Sequence, err error) {
	for oldest = maxSequence; blocks.Start < blocks.End && err == nil; {
		var runs []index.Version
		remaining := blocks
		err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, _ *readPlan) (err error) {
			runs, blocks.Start, err = listProvisionedRuns(view, volume, remaining, at)
			return err
		})
		for _, run := range runs {
			count, oldest = count+run.GetEnd()-run.Block, min(oldest, run.Sequence)
		}
	}
	return count, oldest, err
}

// CountProvisioningBytes returns the size of those of blocks whose provisioning adds a claim to space: all
// but the provisioned ones, and the data that no pin retains. isProvisioned means that all are provisioned.
func (s *Store) CountProvisioningBytes(
	group GroupID, volume VolumeID, blocks BlockRange, pins []Sequence, at Sequence,
) (addedBytes uint64, isProvisioned bool, err error) {
	coveredCount, _, err := s.countProvisionedBlocks(group, volume, blocks, at)
	if err != nil || coveredCount == blocks.End-blocks.Start {
		return 0, err == nil, err
	}
	lastPin := slices.Max(append(slices.Clip(pins), s.getLastBasePin(group)))
	err = s.visitVisibleBlocks(group, volume, blocks, at, func(found visibleBlock) bool {
		if found.sequence > lastPin {
			coveredCount++
		}
		return true
	})
	return (blocks.End - blocks.Start - min(blocks.End-blocks.Start, coveredCount)) * BlockSizeBytes, false, err
}

// countInsertedClaims returns by how much inserted changes the number of provisioned blocks in the extent held.
func countInsertedClaims(held []index.Version, inserted insertedPart) (count int64) {
	blockCount := int64(held[0].GetEnd() - held[0].Block)
	switch {
	case inserted.nextSequence != maxSequence:
	case held[0].Sequence < inserted.Sequence && held[0].IsProvisioned(), held[0].Sequence >= inserted.Sequence && inserted.IsProvisioned:
		count = -blockCount
	}
	return count
}
