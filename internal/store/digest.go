package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
)

const (
	// stepBlockCount and stepReadBlockCount bound the blocks with data in one step.
	stepBlockCount     = 8192
	stepReadBlockCount = 1024
	// denseStepLeafCount full leaves hold stepBlockCount blocks.
	denseStepLeafCount = stepBlockCount / index.DefaultLeafVersionCount
)

// ComputeDigest hashes the next blocks of cursor.Volume that have data at the sequence at, which
// must be pinned or stay at or above the horizon. The sums of all steps add up to the same value
// on every replica. If readsData is true, it also reads the blocks and verifies their checksums.
// Otherwise it reads only the leaves that have buffered changes, or changes after at.
func (s *Store) ComputeDigest(group GroupID, at Sequence, cursor Cursor, readsData bool) (Digest, error) {
	return s.ComputeDigestAfter(group, 0, at, cursor, readsData)
}

// ComputeDigestAfter is ComputeDigest for a caller that has read the state at the earlier sequence
// after. It gives the same digest, and does not read the blocks that both states share.
func (s *Store) ComputeDigestAfter(group GroupID, after, at Sequence, cursor Cursor, readsData bool) (digest Digest, err error) {
	query := visibleQuery{
		volume: cursor.Volume, blocks: index.MakeRange(cursor.Block, maxBlockCount), at: at, maxCount: stepReadBlockCount,
	}
	if !readsData {
		query.maxCount = math.MaxInt
		query.visitSummary = func(summary index.Summary) {
			digest.Sum += summary.Digest
			digest.BlockCount += summary.VisibleCount
		}
	}
	err = s.readReplica(group, requireState(at), func(view *replicaView, plan *readPlan) error {
		digest = Digest{}
		visible, end, err := listVisibleBlocks(view, query)
		digest.BlockCount += uint64(len(visible))
		digest.Next, digest.IsDone = Cursor{cursor.Volume, end}, end == maxBlockCount
		for _, found := range visible {
			digest.Sum += index.HashBlock(cursor.Volume, found.block, found.sequence, found.Checksum)
			if readsData && found.data == nil && found.sequence > after {
				plan.addBlock(log.BlockIdentity{Group: group, Volume: cursor.Volume, Block: found.block, Sequence: found.sequence}, found.blockSource, len(plan.reads))
			}
		}
		plan.allocateBuffer(len(plan.reads))
		plan.queueBytes = scanQueueBytes
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	return digest, nil
}

// ComputeDigests is one step of ComputeDigest, without reading data, for all of states in one walk of
// the index. states must be sorted and pinned, and must not exceed the horizon. The replica must have no base.
func (s *Store) ComputeDigests(group GroupID, states []Sequence, cursor Cursor) (digests []Digest, err error) {
	requirement := requireState(states[len(states)-1])
	requirement.foldedThrough = requirement.stateAt
	err = s.readReplica(group, requirement, func(view *replicaView, _ *readPlan) (err error) {
		if requirement.stateAt > view.horizon {
			return fmt.Errorf("compute digests: group=%d state=%d exceeds horizon=%d", group, requirement.stateAt, view.horizon)
		}
		if len(view.applied.listLayers(cursor.Volume)) > 0 {
			return fmt.Errorf("compute digests: group=%d has a base", group)
		}
		digests, err = sumIndexedStates(view, states, cursor)
		return err
	})
	return digests, err
}

func sumIndexedStates(view *replicaView, states []Sequence, cursor Cursor) ([]Digest, error) {
	limits := make([]Sequence, len(states))
	for stateIndex, at := range states {
		limits[stateIndex] = view.getIndexLimit(at)
	}
	// Each element is a state's difference from the previous one, so each version is hashed once.
	changes := make([]Digest, len(states)+1)
	addBlocks := func(firstIndex, endIndex int, sum, blockCount uint64) {
		changes[firstIndex].Sum += sum
		changes[firstIndex].BlockCount += blockCount
		changes[endIndex].Sum -= sum
		changes[endIndex].BlockCount -= blockCount
	}
	walk := index.Walk{Blocks: index.MakeRange(cursor.Block, maxBlockCount), MaxLeafCount: denseStepLeafCount}
	walk.IncludesSubtree = func(summary index.Summary, bounds index.Range) bool {
		return summary.DataCount > 0 && (!isSummaryCurrent(summary, limits[0]) || bounds.Start < cursor.Block)
	}
	walk.VisitSkipped = func(summary index.Summary) { addBlocks(0, len(states), summary.Digest, summary.VisibleCount) }
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for len(versions) > 0 {
			extent, endIndex := index.GetFirstExtent(versions), len(states)
			versions = versions[len(extent):]
			for _, version := range extent { // The newest is first.
				firstIndex, _ := slices.BinarySearch(limits[:endIndex], version.Sequence)
				if version.HasData() {
					sum := index.HashBlock(cursor.Volume, version.Block, version.Sequence, version.GetReference().Checksum)
					addBlocks(firstIndex, endIndex, sum, 1)
				}
				endIndex = firstIndex
			}
		}
		return bounds.End
	}
	if containsVolume(view.deletedVolumes, cursor.Volume) {
		walk.Blocks.Start = maxBlockCount
	} else if err := view.reader.WalkTree(view.applied.findTree(cursor.Volume), &walk); err != nil {
		return nil, err
	}
	digests := make([]Digest, len(states))
	total := Digest{Next: Cursor{cursor.Volume, walk.Blocks.Start}, IsDone: walk.Blocks.Start >= maxBlockCount}
	for stateIndex := range digests {
		total.Sum += changes[stateIndex].Sum
		total.BlockCount += changes[stateIndex].BlockCount
		digests[stateIndex] = total
	}
	return digests, nil
}
